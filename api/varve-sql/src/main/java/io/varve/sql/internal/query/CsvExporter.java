package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import io.varve.table.Column;
import io.varve.table.TableException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes RFC 4180 CSV. DuckDB's writer quotes a field only for its own delimiter, but a reader that detects the delimiter, or
 * splits at several, also needs quotes around semicolons, tabs and vertical bars.
 */
final class CsvExporter {
    private static final String UNQUOTED_HEADER_ERROR = "varve_unquoted_header";
    private static final String DECIMAL_COMMA_ERROR = "varve_decimal_comma";
    private static final String DECIMAL_COMMA_FIELD = "\"'?[ -]*[\\d.]+,\\d+ *\"";
    private static final String NEEDS_QUOTES = "[,;|\"\\t\\r\\n]|^$";
    private static final Pattern NAME_NEEDS_QUOTES =
            Pattern.compile(NEEDS_QUOTES + "|^(\\p{javaWhitespace}|\\x{FEFF}|sep=)|\\p{javaWhitespace}$");
    /** The text of these types has no delimiter and is no formula. */
    private static final Pattern PLAIN_TYPE = Pattern.compile(
            "BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|BIGNUM|FLOAT|DOUBLE|DECIMAL\\(\\d+,\\d+\\)|DATE|TIME[A-Z_ ]*|UUID");

    private CsvExporter() {}

    /**
     * Writes a header and the rows of {@code relation}, which may be read twice.
     *
     * @param columns the columns of {@code relation}, by position
     * @param keepsExactText whether to omit the {@link FormulaEscape}
     */
    static void exportRows(
            SqlSession session, String relation, List<Column> columns, Path file, boolean keepsExactText) {
        boolean quotesHeader = columns.stream()
                .map(Column::name)
                .anyMatch(
                        NAME_NEEDS_QUOTES.asPredicate().or(name -> !keepsExactText && FormulaEscape.needsEscape(name)));
        boolean padsNumbers = false;
        // The export starts again at the first row that an import would misread or refuse in the current form.
        while (true) {
            try {
                writeLines(
                        session,
                        formatHeader(session, columns, quotesHeader, keepsExactText),
                        formatLines(relation, columns, quotesHeader, padsNumbers, keepsExactText),
                        file);
                return;
            } catch (TableException e) {
                String message = String.valueOf(e.getMessage());
                if (!padsNumbers && message.contains(DECIMAL_COMMA_ERROR)) {
                    padsNumbers = true;
                } else if (quotesHeader || !message.contains(UNQUOTED_HEADER_ERROR)) {
                    throw e;
                }
                quotesHeader = true;
            }
        }
    }

    /**
     * A quoted header marks lines of only commas as rows of nulls, and apostrophes as escapes. Beside text such as "3,5", the
     * number 1.200 is ambiguous unless it is padded.
     */
    private static String formatLines(
            String relation, List<Column> columns, boolean quotesHeader, boolean padsNumbers, boolean keepsExactText) {
        String line = IntStream.range(0, columns.size())
                .mapToObj(index ->
                        formatField("#" + (index + 1), columns.get(index), quotesHeader, padsNumbers, keepsExactText))
                .collect(Collectors.joining(", ',', ", "concat(", ")"));
        return "SELECT CASE WHEN %s THEN error('%s') WHEN %s THEN error('%s') ELSE line END FROM (SELECT %s AS line FROM %s)"
                .formatted(
                        padsNumbers
                                ? "false"
                                : "contains(line, '\"') AND regexp_matches(line, "
                                        + SqlText.quoteString(DECIMAL_COMMA_FIELD) + ")",
                        DECIMAL_COMMA_ERROR,
                        quotesHeader ? "false" : "strlen(line) < " + columns.size(),
                        UNQUOTED_HEADER_ERROR,
                        line,
                        relation);
    }

    private static String formatField(
            String value, Column column, boolean quotesHeader, boolean padsNumbers, boolean keepsExactText) {
        String text = NestedText.formatForImport(new ValueSql(value, column.type()));
        if (PLAIN_TYPE.matcher(column.type().name()).matches()) {
            return padsNumbers ? "regexp_replace(" + text + ", '^(-?\\d+[.]\\d{3})$', '\\10')" : text;
        }
        String escaped = text;
        if (!keepsExactText) {
            escaped = quotesHeader
                    ? FormulaEscape.formatEscape(text)
                    : "if(%s, error('%s'), %s)"
                            .formatted(FormulaEscape.formatNeedsEscape(text), UNQUOTED_HEADER_ERROR, text);
        }
        return "if(regexp_matches(%s, '%s'), %s, %s)".formatted(text, NEEDS_QUOTES, formatQuoted(escaped), escaped);
    }

    private static String formatQuoted(String text) {
        return "'\"' || replace(" + text + ", '\"', '\"\"') || '\"'";
    }

    private static String formatHeader(
            SqlSession session, List<Column> columns, boolean isQuoted, boolean keepsExactText) {
        String query = columns.stream()
                .map(column -> SqlText.quoteString(column.name()))
                .map(name -> keepsExactText ? name : FormulaEscape.formatEscape(name))
                .map(name -> isQuoted ? formatQuoted(name) : name)
                .collect(Collectors.joining(", ", "SELECT concat_ws(',', ", ")"));
        // A reader would take such a header for the declaration of the delimiter, unless one precedes it.
        String declaration = columns.size() == 1 && columns.get(0).name().matches("(?s)sep=.") ? "sep=,\n" : "";
        return declaration
                + session.query(query, result -> {
                    checkState(result.next(), "The query of the header returned no row");
                    return result.getString(1);
                });
    }

    private static void writeLines(SqlSession session, String header, String query, Path file) {
        session.execute(
                "COPY (FROM (%s) AS lines(%s)) TO %s (FORMAT csv, HEADER, QUOTE '', ESCAPE '', USE_TMP_FILE false)"
                        .formatted(query, SqlText.quoteName(header), SqlText.quoteString(file)));
    }
}
