package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every type, alone and nested, keeps its values through every format. DuckDB's own literals are the reference. */
class TypeRoundTripTest extends TableCommandTestBase {
    private static final int ROW_COUNT = 12;

    @Test
    void keepsValuesThroughEveryFormat() throws IOException {
        checkRoundTrips(0);
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 13, 14})
    void keepsNestedValuesThroughEveryFormat(int seed) throws IOException {
        checkRoundTrips(seed);
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(strings = {"parquet", "arrow"})
    void keepsNestedValuesInOrderAcrossBlocksAndRewrites(String format) {
        String rows =
                "SELECT range AS id, CASE WHEN range % 7 > 0 THEN [{'s': repeat('x', range % 900), 'n': nullif(range % 3, 0)} FOR i IN range(range % 4)] END AS v FROM range(20000)";
        Path source = directory.resolve("source.parquet");
        Path exported = directory.resolve("export." + format);
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("COPY (%s) TO '%s' (ROW_GROUP_SIZE 4096)".formatted(rows, source));
        }

        runJson("import", database, "t", source).assertExitCode(0);
        runJson("delete", database, "t", "--where=v[1].n = 1").assertExitCode(0);
        runJson("export", database, "t", "--file", exported).assertExitCode(0);
        runJson("import", database, "u", exported).assertExitCode(0);

        assertThat(runJson("table", "describe", database, "u")
                        .parseJson(0)
                        .get("block_count")
                        .intValue())
                .isGreaterThan(1);
        assertThat(queryRows("SELECT count(*) FROM u POSITIONAL JOIN (" + rows
                        + " WHERE v[1].n IS DISTINCT FROM 1) e WHERE u IS DISTINCT FROM e"))
                .isEqualTo("[[0]]");
    }

    private void checkRoundTrips(int seed) throws IOException {
        RandomValues values = new RandomValues(new Random(seed));
        List<Column> columns = new ArrayList<>();
        RandomValues.listScalarTypes()
                .forEach(type -> columns.add(new Column("c" + columns.size(), values.nestType(type, seed % 4))));
        String rows = Stream.generate(() -> columns.stream()
                        .map(column -> values.formatValue(column.type()))
                        .collect(Collectors.joining(", ", "(", ")")))
                .limit(ROW_COUNT)
                .collect(Collectors.joining(", "));
        String relation = "(VALUES %s) AS expected(%s)".formatted(rows, joinColumns(columns, Column::name));
        JsonNode expected = describeValues(relation, columns);
        Path source = directory.resolve("source.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("COPY (SELECT %s FROM %s) TO '%s'"
                    .formatted(
                            joinColumns(columns, column -> formatSource(column) + " AS " + column.name()),
                            relation,
                            source));
        }
        createAndImport("t", columns, source);
        assertSameValues("t", columns, expected);

        for (String format : List.of("csv", "json", "jsonl", "parquet", "arrow")) {
            Path file = directory.resolve("export." + format);
            runJson("export", database, "t", "--file", file).assertExitCode(0);
            if (List.of("parquet", "arrow").contains(format)) {
                runJson("import", database, format, file).assertExitCode(0);
                assertThat(listTypes(format)).as(format).isEqualTo(listTypes("t"));
            } else {
                createAndImport(format, columns, file);
            }
            assertSameValues(format, columns, expected);
        }
    }

    /** Text also tests the parser that reads the blocks of release 0.1.0. */
    private static String formatSource(Column column) {
        return column.type().equals(ColumnType.BLOB)
                ? column.name()
                : ValueSql.ofColumn(column).formatText();
    }

    private void createAndImport(String table, List<Column> columns, Path file) {
        runJson(Stream.concat(
                                Stream.of("table", "create", database, table),
                                columns.stream().map(column -> column.name() + "=" + column.type()))
                        .toArray())
                .assertExitCode(0);
        runJson("import", database, table, file).assertExitCode(0);
    }

    private void assertSameValues(String table, List<Column> columns, JsonNode expected) {
        JsonNode actual = describeValues(table, columns);
        assertThat(actual).hasSize(ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            for (int index = 0; index < columns.size(); index++) {
                assertThat(actual.get(row).get(index).toString())
                        .as("%s in table %s", columns.get(index), table)
                        .isEqualTo(expected.get(row).get(index).toString());
            }
        }
    }

    /** A sort key tells all values of a type apart, including the members of a union. */
    private JsonNode describeValues(String relation, List<Column> columns) {
        String selectList = joinColumns(
                columns,
                column -> "%1$s::VARCHAR || ' ' || hex(create_sort_key(%1$s, 'ASC NULLS LAST'))"
                        .formatted(column.name()));
        return runJson("sql", database, "SELECT " + selectList + " FROM " + relation)
                .parseJson(0)
                .get("rows");
    }

    private static String joinColumns(List<Column> columns, Function<Column, String> formatter) {
        return columns.stream().map(formatter).collect(Collectors.joining(", "));
    }
}
