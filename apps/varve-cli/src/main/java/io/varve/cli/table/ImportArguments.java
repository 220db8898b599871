package io.varve.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.sql.file.FileFormat;
import io.varve.sql.file.ImportOptions;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read the files of an import. */
final class ImportArguments {
    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, json, jsonl, parquet or arrow. Default: from each file's extension.")
    private @Nullable FileFormat format;

    @Option(
            names = "--type",
            paramLabel = "COLUMN=TYPE",
            description = "The SQL type of a new table's column. Default: inferred.")
    private Map<String, String> types = new LinkedHashMap<>();

    @Option(
            names = "--date-format",
            paramLabel = "FORMAT",
            description = "Also reads dates or timestamps in this strptime format, such as %%d/%%m/%%Y.")
    private @Nullable String dateFormat;

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER",
            description = "CSV: the field separator. Default: comma, semicolon, tab or |, from the header.")
    private @Nullable Character delimiter;

    @Option(
            names = "--decimal-separator",
            paramLabel = "CHARACTER",
            description = "CSV: a point or a comma. Default: from the numbers in the file.")
    private @Nullable Character decimalSeparator;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "CSV: an unquoted field that means null, such as NA, besides the empty one.")
    private List<String> nullValues = new ArrayList<>();

    @Option(
            names = "--column-name",
            paramLabel = "POSITION=NAME",
            description = "CSV: replaces the header's name of the column at this position, counted from 1.")
    private Map<Integer, String> columnNames = new LinkedHashMap<>();

    @Option(
            names = "--exact-text",
            description = "CSV: keeps the apostrophe before text such as '=1+1, which export adds.")
    private boolean keepsExactText;

    @Option(
            names = "--unescape-formulas",
            description = "CSV: removes that apostrophe, also from a file that is not an export.")
    private boolean unescapesFormulas;

    @Option(names = "--skip-lines", paramLabel = "N", description = "CSV: the number of lines above the header.")
    private int skippedLineCount;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of text files, such as windows-1252 or UTF-16. Default: UTF-8.")
    private Charset encoding = UTF_8;

    ImportOptions toOptions() {
        return new ImportOptions()
                .format(format)
                .columnTypes(types)
                .dateFormat(dateFormat)
                .delimiter(delimiter)
                .decimalSeparator(decimalSeparator)
                .nullValues(nullValues)
                .columnNames(columnNames)
                .exactText(keepsExactText)
                .unescapeFormulas(unescapesFormulas)
                .skippedLineCount(skippedLineCount)
                .encoding(encoding);
    }
}
