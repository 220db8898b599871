package io.varve.sql.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says how to read the files of an import, and which rows they replace. The defaults are those of {@code varve import}. */
public final class ImportOptions {
    private @Nullable FileFormat format;
    private Map<String, String> types = Map.of();
    private @Nullable String dateFormat;
    private @Nullable Character delimiter;
    private @Nullable Character decimalSeparator;
    private List<String> nullValues = List.of();
    private Map<Integer, String> columnNames = Map.of();
    private boolean keepsExactText;
    private boolean unescapesFormulas;
    private int skippedLineCount;
    private Charset encoding = UTF_8;
    private List<String> upsertKey = List.of();
    private @Nullable String orderColumn;
    private @Nullable String replaceCondition;

    /** Overrides the format that each file's extension names. */
    public ImportOptions format(@Nullable FileFormat value) {
        format = value;
        return this;
    }

    /** Sets the SQL types of a new table's columns by name. The others are inferred. */
    public ImportOptions columnTypes(Map<String, String> value) {
        types = ImmutableMap.copyOf(value);
        return this;
    }

    /** Also reads dates and timestamps in this strptime format. */
    public ImportOptions dateFormat(@Nullable String value) {
        dateFormat = value;
        return this;
    }

    /** CSV: overrides the delimiter that the header shows. */
    public ImportOptions delimiter(@Nullable Character value) {
        delimiter = value;
        return this;
    }

    /** CSV: sets a point or a comma. */
    public ImportOptions decimalSeparator(@Nullable Character value) {
        decimalSeparator = value;
        return this;
    }

    /** CSV: sets the unquoted fields that mean null, besides the empty one. */
    public ImportOptions nullValues(List<String> value) {
        nullValues = List.copyOf(value);
        return this;
    }

    /** CSV: replaces the header's names at these positions, counted from 1. */
    public ImportOptions columnNames(Map<Integer, String> value) {
        columnNames = ImmutableMap.copyOf(value);
        return this;
    }

    /** CSV: keeps the apostrophe that an export puts before a formula. */
    public ImportOptions exactText(boolean value) {
        keepsExactText = value;
        return this;
    }

    /** CSV: removes that apostrophe even if the file is not recognizably an export. */
    public ImportOptions unescapeFormulas(boolean value) {
        unescapesFormulas = value;
        return this;
    }

    /** CSV: sets the number of lines above the header. */
    public ImportOptions skippedLineCount(int value) {
        skippedLineCount = value;
        return this;
    }

    /** Sets the encoding of text files, which is UTF-8 by default. */
    public ImportOptions encoding(Charset value) {
        encoding = value;
        return this;
    }

    /** Makes each row replace the rows with equal values in these columns. It excludes {@link #replaceWhere}. */
    public ImportOptions upsertKey(List<String> value) {
        upsertKey = List.copyOf(value);
        return this;
    }

    /** With {@link #upsertKey}: skips each row for whose key the table or the files have a row with a greater value in this column. */
    public ImportOptions orderColumn(@Nullable String value) {
        orderColumn = value;
        return this;
    }

    /** Also deletes the rows for which this SQL condition is true. */
    public ImportOptions replaceWhere(@Nullable String value) {
        replaceCondition = value;
        return this;
    }

    public List<String> getUpsertKey() {
        return upsertKey;
    }

    public @Nullable String getOrderColumn() {
        return orderColumn;
    }

    public @Nullable String getReplaceCondition() {
        return replaceCondition;
    }

    public @Nullable FileFormat getFormat() {
        return format;
    }

    public Map<String, String> getTypes() {
        return types;
    }

    public @Nullable String getDateFormat() {
        return dateFormat;
    }

    public @Nullable Character getDelimiter() {
        return delimiter;
    }

    public @Nullable Character getDecimalSeparator() {
        return decimalSeparator;
    }

    public List<String> getNullValues() {
        return nullValues;
    }

    public Map<Integer, String> getColumnNames() {
        return columnNames;
    }

    public boolean keepsExactText() {
        return keepsExactText;
    }

    public boolean unescapesFormulas() {
        return unescapesFormulas;
    }

    public int getSkippedLineCount() {
        return skippedLineCount;
    }

    public Charset getEncoding() {
        return encoding;
    }
}
