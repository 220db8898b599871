package io.varve.sql.internal.query;

import java.nio.CharBuffer;
import java.util.regex.Pattern;

/**
 * Prefixes an apostrophe to text that a spreadsheet would evaluate. Text that already looks escaped gets one more, so that
 * removing one apostrophe restores every value.
 */
public final class FormulaEscape {
    /** Includes the full-width operators, which spreadsheets in East Asian locales evaluate. */
    private static final String FORMULA_PREFIX = "'* *[-=+@\\t\\r\\n\\x{FF1D}\\x{FF0B}\\x{FF0D}\\x{FF20}]";

    private static final Pattern ESCAPED_PREFIX = Pattern.compile("'" + FORMULA_PREFIX);

    private FormulaEscape() {}

    /** Returns an SQL expression for the escaped value of the expression {@code text}. */
    static String formatEscape(String text) {
        return "if(%s, '''' || %2$s, %2$s)".formatted(formatNeedsEscape(text), text);
    }

    static String formatNeedsEscape(String text) {
        return "regexp_matches(%s, %s)".formatted(text, SqlText.quoteString("^" + FORMULA_PREFIX));
    }

    static boolean needsEscape(String text) {
        return ESCAPED_PREFIX.matcher("'" + text).lookingAt();
    }

    /** Returns how many characters to remove from the start of a field to restore its value: 0 or 1. */
    public static int getEscapeLength(char[] buffer, int offset, int length) {
        boolean isEscaped = length > 1
                && buffer[offset] == '\''
                && ESCAPED_PREFIX
                        .matcher(CharBuffer.wrap(buffer, offset, length))
                        .lookingAt();
        return isEscaped ? 1 : 0;
    }
}
