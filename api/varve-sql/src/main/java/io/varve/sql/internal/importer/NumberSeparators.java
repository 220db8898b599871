package io.varve.sql.internal.importer;

/** The bits that say what the points and commas of a number can mean. */
final class NumberSeparators {
    /** The point is the decimal separator, as in 3.5, 0.500 or 1,234.50. */
    static final int DECIMAL_POINT = 1;
    /** The comma is the decimal separator, as in 3,5, 0,500 or 1.234,50. */
    static final int DECIMAL_COMMA = 1 << 1;
    /** The point separates either decimals or thousands, as in 1.500. */
    static final int AMBIGUOUS_POINT = 1 << 2;

    private NumberSeparators() {}

    /** Returns the bit for the text from {@code start} to {@code end}, or 0 if none applies. */
    static int classifyText(char[] text, int start, int end) {
        while (start < end && (text[start] == ' ' || text[start] == '-')) {
            start++;
        }
        while (start < end && text[end - 1] == ' ') {
            end--;
        }
        int first = -1;
        int last = -1;
        for (int index = start; index < end; index++) {
            char character = text[index];
            if (character < '0' || character > '9') {
                boolean followsGroup = last < 0 || (index - last == 4 && text[last] == text[first]);
                if ((character != '.' && character != ',') || !followsGroup) {
                    return 0;
                }
                first = first < 0 ? index : first;
                last = index;
            }
        }
        if (first <= start || last == end - 1 || (first != last && text[first] == text[last])) {
            return 0;
        }
        if (first == last && end - last == 4 && first - start <= 3 && text[start] != '0') {
            return text[last] == '.' ? AMBIGUOUS_POINT : 0;
        }
        return text[last] == '.' ? DECIMAL_POINT : DECIMAL_COMMA;
    }

    /** Returns an SQL expression for {@code text} without its thousands separators, if they separate groups of three digits. */
    static String formatUngrouped(String text, char decimalSeparator) {
        return "if(contains(%1$s, '%2$s') AND regexp_full_match(%1$s, ' *-?[1-9]\\d{0,2}([%2$s]\\d{3})+([%3$s]\\d+)? *'), replace(%1$s, '%2$s', ''), %1$s)"
                .formatted(text, decimalSeparator == ',' ? '.' : ',', decimalSeparator);
    }
}
