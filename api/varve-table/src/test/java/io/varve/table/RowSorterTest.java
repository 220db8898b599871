package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.Text;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowSorterTest {
    private static final String LONG_PREFIX = "x".repeat(40);
    private static final List<String> TEXTS =
            List.of("", "\0", "a", "a\0", "a\0b", "ab", LONG_PREFIX + "1", LONG_PREFIX + "2", "\u00e9");

    /** {@code ascendingValues} are the values of the second key column. A run of 1 byte spills each batch. */
    @ParameterizedTest
    @CsvSource({
        "1, BIGINT, -9223372036854775808 -1 0 9223372036854775807",
        "20000, UBIGINT, 0 9223372036854775807 9223372036854775808 18446744073709551615",
        "20000, 'DECIMAL(38,0)', -99999999999999999999999 -99999999999999999999998 -1 18446744073709551615 99999999999999999999999",
        "20000, DOUBLE, -inf -1.5 0 2.5 inf nan",
        "100000000, DATE, 1960-01-01 1970-01-01 2030-01-01"
    })
    void sortsStablyWithNullsLast(long runBytes, String type, String ascendingValues) {
        List<String> values = List.of(ascendingValues.split(" "));
        TableSchema schema = TableSchema.of(
                new Column("id", ColumnType.BIGINT),
                new Column("text", ColumnType.VARCHAR),
                new Column("value", new ColumnType(type)),
                new Column("list", new ColumnType("BIGINT[]")));
        Random random = new Random(runBytes);
        // An index after the last value stands for null.
        List<int[]> rows = IntStream.range(0, 2000)
                .mapToObj(id -> new int[] {id, random.nextInt(TEXTS.size() + 1), random.nextInt(values.size() + 1)})
                .toList();
        List<Integer> sortedIds = new ArrayList<>();
        try (BufferAllocator allocator = new RootAllocator();
                RowSorter sorter = new RowSorter(schema, schema.columns().subList(1, 3), runBytes, sorted -> {
                    for (int row = 0; row < sorted.getRowCount(); row++) {
                        int id = ((Long) sorted.getVector(0).getObject(row)).intValue();
                        sortedIds.add(id);
                        assertThat(sorted.getVector(3).getObject(row)).hasToString(formatList(id));
                    }
                })) {
            for (int start = 0; start < rows.size(); start += 100) {
                try (VectorSchemaRoot texts = createTextRows(rows.subList(start, start + 100), values, allocator);
                        VectorSchemaRoot batch =
                                ArrowRows.convertRows(texts, ArrowRows.NO_DICTIONARIES, schema, allocator)) {
                    sorter.addRows(batch);
                }
            }
            sorter.flushRows();
        }
        assertThat(sortedIds)
                .isEqualTo(rows.stream()
                        .sorted(Comparator.<int[]>comparingInt(row -> row[1]).thenComparingInt(row -> row[2]))
                        .map(row -> row[0])
                        .toList());
    }

    private static String formatList(int id) {
        return id % 3 == 0 ? "[]" : "[" + id + ",7]";
    }

    private static VectorSchemaRoot createTextRows(List<int[]> rows, List<String> values, BufferAllocator allocator) {
        List<Column> columns = IntStream.range(0, 4)
                .mapToObj(index -> new Column("c" + index, ColumnType.VARCHAR))
                .toList();
        return ArrowRows.createRows(columns, rows.size(), allocator, (vector, column) -> {
            for (int index = 0; index < rows.size(); index++) {
                int[] row = rows.get(index);
                List<String> choices = List.of(List.of("" + row[0]), TEXTS, values, List.of(formatList(row[0])))
                        .get(column);
                int choice = column == 1 || column == 2 ? row[column] : 0;
                if (choice < choices.size()) {
                    ((VarCharVector) vector).setSafe(index, new Text(choices.get(choice)));
                }
            }
        });
    }
}
