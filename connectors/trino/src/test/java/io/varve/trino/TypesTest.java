package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.varve.client.Database;
import io.varve.sql.file.ImportOptions;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares each column type at its boundary values with {@code varve sql}. */
class TypesTest extends TrinoTestBase {
    private static final String AS_TEXT = "CAST(%s AS VARCHAR)";
    private static final String MAX_DECIMAL = "9".repeat(38);

    /**
     * A column. The expressions make its values comparable across the two clients.
     *
     * @param values as DuckDB reads them from text
     * @param isAscending whether both engines order the values as they are listed
     */
    record TypeCase(
            String type,
            String trinoType,
            List<String> values,
            boolean isAscending,
            String trinoExpression,
            String varveExpression) {
        TypeCase withExpressions(String trino, String varve) {
            return new TypeCase(type, trinoType, values, isAscending, trino, varve);
        }

        TypeCase withText() {
            return withExpressions(AS_TEXT, "%s");
        }

        String getColumn() {
            return "c" + CASES.indexOf(this);
        }

        String formatValue(int index) {
            return (index < values.size() ? "'" + values.get(index).replace("'", "''") + "'" : "NULL") + "::" + type;
        }

        @Override
        public String toString() {
            return type;
        }
    }

    private static final List<TypeCase> CASES = List.of(
            listOrdered("BOOLEAN", "boolean", "false", "true"),
            listOrdered("TINYINT", "tinyint", "-128", "0", "127"),
            listOrdered("SMALLINT", "smallint", "-32768", "0", "32767"),
            listOrdered("INTEGER", "integer", "-2147483648", "0", "2147483647"),
            listOrdered("BIGINT", "bigint", "-9223372036854775808", "0", "9223372036854775807"),
            listOrdered("UTINYINT", "smallint", "0", "128", "255"),
            listOrdered("USMALLINT", "integer", "0", "32768", "65535"),
            listOrdered("UINTEGER", "bigint", "0", "2147483648", "4294967295"),
            listOrdered(
                    "UBIGINT",
                    "decimal(20,0)",
                    "0",
                    "9223372036854775807",
                    "9223372036854775808",
                    "18446744073709551615"),
            listOrdered("HUGEINT", "decimal(38,0)", "-" + MAX_DECIMAL, "-1", "18446744073709551616", MAX_DECIMAL),
            listOrdered("UHUGEINT", "decimal(38,0)", "0", "18446744073709551615", MAX_DECIMAL),
            listOrdered("DECIMAL(18,2)", "decimal(18,2)", "-9999999999999999.99", "-0.01", "9999999999999999.99"),
            listOrdered("DECIMAL(19,0)", "decimal(19,0)", "-9999999999999999999", "-1", "9999999999999999999"),
            listOrdered(
                    "DECIMAL(38,38)",
                    "decimal(38,38)",
                    "-0." + MAX_DECIMAL,
                    "0." + "0".repeat(37) + "1",
                    "0." + MAX_DECIMAL),
            listOrdered("FLOAT", "real", "-inf", "-3.4028235e38", "1e-45", "0.1", "inf"),
            listOrdered("DOUBLE", "double", "-inf", "-1.7976931348623157e308", "5e-324", "0.1", "inf"),
            listUnordered("FLOAT", "real", "nan", "-0.0", "0.0"),
            listUnordered("DOUBLE", "double", "nan", "-0.0", "0.0"),
            // UTF-16 would order the last two the other way. Bounds keep only 32 bytes.
            listOrdered("VARCHAR", "varchar", "", "a".repeat(40) + "a", "a".repeat(40) + "b", "\uffff", "\ud83d\ude00"),
            listOrdered("BLOB", "varbinary", "", "\\x00", "\\x7F", "\\xFF\\x00")
                    .withExpressions("to_hex(%s)", "hex(%s)"),
            listOrdered("DATE", "date", "5877642-06-25 (BC)", "1582-10-10", "1969-12-31", "5881580-07-10")
                    .withText(),
            listOrdered("TIME", "time(6)", "00:00:00", "23:59:59.999999").withText(),
            listOrdered("TIME_NS", "time(9)", "00:00:00", "23:59:59.999999999").withText(),
            listUnordered(
                            "TIMETZ",
                            "time(6) with time zone",
                            "00:00:00+14",
                            "23:59:59.999999-14",
                            "12:00:00.5+05:30",
                            "01:02:03-00:30")
                    .withText(),
            listOrdered(
                            "TIMESTAMP_S",
                            "timestamp(0)",
                            "290309-12-22 (BC) 00:00:00",
                            "1969-12-31 23:59:59",
                            "294247-01-10 04:00:54")
                    .withText(),
            listOrdered(
                            "TIMESTAMP_MS",
                            "timestamp(3)",
                            "290309-12-22 (BC) 00:00:00",
                            "1969-12-31 23:59:59.999",
                            "294247-01-10 04:00:54.775")
                    .withText(),
            listOrdered(
                            "TIMESTAMP",
                            "timestamp(6)",
                            "290309-12-22 (BC) 00:00:00",
                            "1969-12-31 23:59:59.999999",
                            "294247-01-10 04:00:54.775806")
                    .withText(),
            listOrdered(
                            "TIMESTAMP_NS",
                            "timestamp(9)",
                            "1677-09-22 00:00:00",
                            "1969-12-31 23:59:59.999999999",
                            "2262-04-11 23:47:16.854775806")
                    .withText(),
            listOrdered(
                            "TIMESTAMPTZ",
                            "timestamp(6) with time zone",
                            "69388-04-22 (BC) 03:45:14.752+00",
                            "1969-12-31 23:59:59.999999+00",
                            "73326-09-11 20:14:45.247999+00")
                    .withText(),
            listOrdered(
                            "TIMESTAMPTZ_NS",
                            "timestamp(9) with time zone",
                            "1677-09-22 00:00:00+00",
                            "1969-12-31 23:59:59.999999999+00",
                            "2262-04-11 23:47:16.854775806+00")
                    .withText(),
            listUnordered(
                            "INTERVAL",
                            "row(\"months\" integer, \"days\" integer, \"microseconds\" bigint)",
                            "2147483647 months 2147483647 days 9223372036854775 us",
                            "-2147483647 months -2147483647 days -9223372036854775 us",
                            "-1 month 1 day -1 us")
                    .withExpressions(
                            "%s",
                            "if(%1$s IS NULL, NULL, {months: 12 * year(%1$s) + month(%1$s), days: day(%1$s), microseconds: 3600000000 * hour(%1$s) + 60000000 * minute(%1$s) + microsecond(%1$s)})"),
            listOrdered(
                            "UUID",
                            "uuid",
                            "00000000-0000-0000-0000-000000000000",
                            "01234567-89ab-cdef-fedc-ba9876543210",
                            "ffffffff-ffff-ffff-ffff-ffffffffffff")
                    .withText(),
            listUnordered("JSON", "varchar", "null", "{\"b\": 1e400, \"a\": 1, \"a\": 2}")
                    .withExpressions("%s", AS_TEXT),
            listUnordered("ENUM('z', 'a')", "varchar", "z", "a"),
            listUnordered("BIT", "varchar", "0", "0101"),
            listOrdered("BIGNUM", "number", "-" + "9".repeat(200), "0", "9".repeat(200))
                    .withExpressions(AS_TEXT, AS_TEXT),
            listUnordered("UINTEGER[]", "array(bigint)", "[]", "[NULL]", "[0, NULL, 4294967295]"),
            listUnordered("VARCHAR[2]", "array(varchar)", "[a, NULL]", "['', b]"),
            listUnordered("BOOLEAN[][]", "array(array(boolean))", "[[], NULL, [true, NULL, false]]", "[[false]]"),
            listUnordered(
                    "MAP(VARCHAR, INTEGER[])", "map(varchar, array(integer))", "{}", "{a=NULL, b=[1, 2]}", "{c=[]}"),
            listUnordered(
                    "STRUCT(Ab INTEGER, \"c d\" STRUCT(e VARCHAR)[])",
                    "row(\"Ab\" integer, \"c d\" array(row(\"e\" varchar)))",
                    "{'Ab': NULL, 'c d': NULL}",
                    "{'Ab': 1, 'c d': [NULL, {'e': x}]}"),
            listUnordered(
                            "UNION(n INTEGER, s VARCHAR)",
                            "row(\"varve_tag\" smallint, \"n\" integer, \"s\" varchar)",
                            "text")
                    .withExpressions("%1$s.varve_tag, %1$s.n, %1$s.s", "enum_code(union_tag(%1$s)), %1$s.n, %1$s.s"));

    private static final int ROW_COUNT = 6;

    private static Database types;

    /** The table {@code blocks} has a block for each row. The table {@code marked} has all rows in one, between marked rows. */
    @BeforeAll
    static void createTables() throws IOException {
        types = createDatabase(generateName());
        // An import would create a DECIMAL for a query's HUGEINT.
        List<Object> typeNames = queryVarve(
                        types.getSnapshot(), "SELECT typeof(COLUMNS(*)) FROM (SELECT " + formatValues(0) + ")")
                .getFirst();
        List<Column> columns = new ArrayList<>(List.of(new Column("id", new ColumnType("INTEGER"))));
        CASES.forEach(type ->
                columns.add(new Column(type.getColumn(), new ColumnType((String) typeNames.get(CASES.indexOf(type))))));
        for (String table : List.of("blocks", "marked")) {
            new Table(types, table).create(new TableSchema(columns), WriteOptions.DEFAULT);
        }
        for (int row = 0; row < ROW_COUNT; row++) {
            importRows(types, "blocks", "SELECT " + row + " AS id, " + formatValues(row));
        }
        importRows(
                types,
                "marked",
                "SELECT blocks.* REPLACE (100 * copy + id AS id) FROM blocks, range(40) AS copies(copy) ORDER BY id % 100, copy");
        importRows(types, "marked", "SELECT * REPLACE (100 + id AS id) FROM blocks", "id");
        assertThat(types.getSnapshot().listBlocks("marked").toList().getFirst().getMarkedRowCount())
                .isEqualTo(ROW_COUNT);
    }

    static List<TypeCase> listCases() {
        return CASES;
    }

    static List<TypeCase> listOrderedCases() {
        return CASES.stream().filter(TypeCase::isAscending).toList();
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void valuesEqualThoseOfVarveSql(TypeCase type) throws SQLException {
        connection.setSchema(types.getName());
        String sql = "SELECT id, %s FROM (SELECT * FROM blocks UNION ALL SELECT * FROM marked) ORDER BY id";

        assertThat(queryColumn(connection, "SELECT typeof(%s) FROM blocks LIMIT 1".formatted(type.getColumn())))
                .containsExactly(type.trinoType());
        assertSameRows(
                queryTrino(sql.formatted(type.trinoExpression().formatted(type.getColumn()))),
                queryVarve(
                        types.getSnapshot(),
                        sql.formatted(type.varveExpression().formatted(type.getColumn()))));
    }

    /** A join pushes each value down as a dynamic filter, without a literal in Trino's syntax. */
    @ParameterizedTest
    @MethodSource("listOrderedCases")
    void filtersSkipNoMatchingBlock(TypeCase type) throws SQLException {
        connection.setSchema(types.getName());
        int count = type.values().size();
        String lookups = IntStream.range(0, count)
                .mapToObj(row -> "SELECT a.id FROM blocks a JOIN blocks b ON a.%1$s = b.%1$s WHERE b.id = %2$d"
                        .formatted(type.getColumn(), row))
                .collect(Collectors.joining(" UNION ALL "));

        assertThat(queryColumn(connection, lookups + " ORDER BY 1"))
                .isEqualTo(IntStream.range(0, count).boxed().toList());
        assertThat(queryColumn(
                        connection,
                        "(SELECT id FROM blocks ORDER BY %1$s LIMIT 1) UNION ALL (SELECT id FROM blocks ORDER BY %1$s DESC LIMIT 1) ORDER BY 1"
                                .formatted(type.getColumn())))
                .containsExactly(0, count - 1);
    }

    static Stream<Arguments> listUnsupportedValues() {
        return Stream.of(
                arguments("HUGEINT", "1" + "0".repeat(38), "1" + "0".repeat(38)),
                arguments(
                        "HUGEINT",
                        "-170141183460469231731687303715884105728",
                        "-170141183460469231731687303715884105728"),
                arguments(
                        "UHUGEINT",
                        "340282366920938463463374607431768211455",
                        "340282366920938463463374607431768211455"),
                arguments("BIGNUM", "9".repeat(201), "201 characters"),
                arguments("DATE", "infinity", "infinity"),
                arguments("DATE", "-infinity", "-infinity"),
                arguments("TIMESTAMP_S", "infinity", "infinity"),
                arguments("TIMESTAMP", "-infinity", "-infinity"),
                arguments("TIMESTAMP_NS", "infinity", "infinity"),
                arguments("TIMESTAMPTZ", "infinity", "infinity"),
                arguments("TIMESTAMPTZ", "73326-09-11 20:14:45.248+00", "73326-09-11"),
                arguments("TIME", "24:00:00", "24:00:00"),
                arguments("TIME_NS", "24:00:00", "24:00:00"),
                arguments("TIMETZ", "24:00:00+00", "24:00:00+00"),
                arguments("TIMETZ", "12:00:00+14:01", "12:00:00+14:01"),
                arguments("TIMETZ", "12:00:00-01:02:03", "12:00:00-01:02:03"),
                arguments("STRUCT(d DATE)[]", "[{'d': infinity}]", "infinity"));
    }

    @ParameterizedTest
    @MethodSource("listUnsupportedValues")
    void valueThatTrinoCannotHoldIsAnErrorThatNamesTheColumn(String type, String value, String valueText)
            throws IOException, SQLException {
        Path file = Files.writeString(directory.resolve(generateName() + ".csv"), "id,Extreme\n1," + value + "\n");
        importFile(database, "t", file, new ImportOptions().columnTypes(Map.of("id", "INTEGER", "Extreme", type)));

        assertThatThrownBy(() -> queryTrino("SELECT extreme FROM t"))
                .hasMessageContaining("Column 'Extreme' of table '" + database.getName() + ".t'")
                .hasMessageContaining(valueText)
                .hasMessageContaining("cannot hold");
        assertThat(queryColumn(connection, "SELECT id FROM t")).containsExactly(1);
    }

    @Test
    void replacedValueThatTrinoCannotHoldIsNoError() throws IOException, SQLException {
        importRows(
                database,
                "t",
                "SELECT id, [if(id = 50, 'infinity', '2020-01-01')::DATE] AS days FROM range(100) AS ids(id)");
        importRows(database, "t", "SELECT 50::BIGINT AS id, [DATE '2021-01-01'] AS days", "id");

        assertThat(database.getSnapshot().listBlocks("t").toList().getFirst().getMarkedRowCount())
                .isOne();
        assertSameRows("SELECT id, year(days[1]) FROM t ORDER BY id");
    }

    /** Nulls, marked rows and list offsets cross the boundaries of pages and of the words of a bitmap. */
    @Test
    void nestedValuesWithNullsSpanPages() throws IOException, SQLException {
        String rows = """
                SELECT id, if(hash(id, 1) %% 3 = 0, NULL, id::DECIMAL(12, 2)) AS amount, if(hash(id, 2) %% 5 = 0, NULL, 'v' || id) AS name,
                    if(hash(id, 3) %% 4 = 0, NULL, {'list': if(hash(id, 4) %% 4 = 0, NULL, [id, NULL, %d][1:id %% 4]), 'pair': [id, -id]::BIGINT[2]}) AS part
                FROM range(0, 20000, %d) AS ids(id)""";
        importRows(database, "t", rows.formatted(1, 1));
        assertSameRows("SELECT * FROM t ORDER BY id");

        importRows(database, "t", rows.formatted(2, 64), "id");
        assertSameRows("SELECT * FROM t ORDER BY id");
    }

    /** A scan of some columns keeps the dictionaries with which repeated text is stored. */
    @Test
    void repeatedTextWithNullsSurvivesUpserts() throws IOException, SQLException {
        String rows = """
                SELECT id, ['', 'é', 'b', NULL][1 + (hash(id, %1$d) %% 4)::INTEGER] AS label, 'v' || hash(id, %1$d) %% 3000 AS name,
                    encode('x' || hash(id) %% 3) AS bytes, NULL::VARCHAR AS absent, 0 AS unread
                FROM range(0, 20000, %1$d) AS ids(id)""";
        for (int step : List.of(1, 64)) {
            importRows(database, "t", rows.formatted(step), "id");
            assertSameRows("SELECT id, label, name, absent FROM t ORDER BY id");
            assertSameRows(
                    "SELECT label, count(DISTINCT bytes), count(name), max(name) FROM t WHERE name LIKE 'v1%' GROUP BY 1 ORDER BY 1");
            assertSameRows("SELECT id, label, name FROM t WHERE id IN (64, 65, 19000) ORDER BY id");
        }
    }

    private static TypeCase listOrdered(String type, String trinoType, String... values) {
        return new TypeCase(type, trinoType, List.of(values), true, "%s", "%s");
    }

    private static TypeCase listUnordered(String type, String trinoType, String... values) {
        return new TypeCase(type, trinoType, List.of(values), false, "%s", "%s");
    }

    private static String formatValues(int row) {
        return CASES.stream()
                .map(type -> type.formatValue(row) + " AS " + type.getColumn())
                .collect(Collectors.joining(", "));
    }
}
