package io.varve.cli.output;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a result in aligned columns: first its single values, then each of its tables. */
final class TableWriter {
    /** Rows are aligned in batches, to bound memory. A later batch can only widen a column. */
    private static final int BATCH_ROW_COUNT = 1000;

    private static final int COLUMN_GAP = 2;

    private TableWriter() {}

    static void writeResult(Fields result, Writer writer) throws IOException {
        List<List<String>> lines = new ArrayList<>();
        List<Fields.Rows> tables = new ArrayList<>();
        List<Fields.Grid> grids = new ArrayList<>();
        result.getValues().forEach((name, value) -> {
            if (value instanceof Fields.Rows table) {
                tables.add(table);
            } else if (value instanceof Fields.Grid grid) {
                grids.add(grid);
            } else {
                lines.add(List.of(name.replace('_', ' ') + ":", formatCell(value)));
            }
        });
        writeLines(lines, new int[2], writer);
        for (Fields.Grid grid : grids) {
            writeGrid(grid, writer);
        }
        for (int index = 0; index < tables.size(); index++) {
            writeTable(tables.get(index), index == 0 && lines.isEmpty() ? "" : "\n", writer);
        }
    }

    static String formatLine(Fields row) {
        return row.getValues().values().stream()
                .map(TableWriter::formatCell)
                .collect(Collectors.joining(" ".repeat(COLUMN_GAP), "", "\n"));
    }

    private static void writeGrid(Fields.Grid grid, Writer writer) throws IOException {
        int[] widths = new int[grid.columns().size()];
        Iterable<List<String>> lines = Iterables.concat(
                List.of(formatGridRow(grid.columns())), Iterables.transform(grid.rows(), TableWriter::formatGridRow));
        for (List<List<String>> batch : Iterables.partition(lines, BATCH_ROW_COUNT)) {
            writeLines(batch, widths, writer);
        }
    }

    private static List<String> formatGridRow(List<? extends @Nullable Object> values) {
        return values.stream()
                .map(value -> value == null ? "NULL" : TerminalText.escapeLine(Fields.formatScalar(value)))
                .toList();
    }

    private static void writeTable(Fields.Rows table, String separator, Writer writer) throws IOException {
        int[] widths = null;
        for (List<Fields> batch : Iterables.partition(table.rows(), BATCH_ROW_COUNT)) {
            List<List<String>> lines = new ArrayList<>();
            if (widths == null) {
                writer.write(separator);
                lines.add(batch.get(0).getValues().keySet().stream()
                        .map(name -> formatCell(name.toUpperCase(Locale.ROOT)))
                        .toList());
                widths = new int[lines.get(0).size()];
            }
            for (Fields row : batch) {
                lines.add(row.getValues().values().stream()
                        .map(TableWriter::formatCell)
                        .toList());
            }
            writeLines(lines, widths, writer);
        }
    }

    private static void writeLines(List<List<String>> lines, int[] widths, Writer writer) throws IOException {
        for (List<String> cells : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], cells.get(column).length());
            }
        }
        int lastColumn = widths.length - 1;
        for (List<String> cells : lines) {
            for (int column = 0; column < lastColumn; column++) {
                writer.write(Strings.padEnd(cells.get(column), widths[column] + COLUMN_GAP, ' '));
            }
            writer.write(cells.get(lastColumn) + "\n");
        }
    }

    private static String formatCell(@Nullable Object value) {
        String text;
        if (value instanceof List<?> elements) {
            text = elements.stream().map(TableWriter::formatCell).collect(Collectors.joining(","));
        } else {
            text = value == null ? "" : TerminalText.escapeLine(Fields.formatScalar(value));
        }
        return text.isEmpty() ? "-" : text;
    }
}
