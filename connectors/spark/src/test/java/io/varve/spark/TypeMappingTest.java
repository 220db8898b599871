package io.varve.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every column type at its boundary values with {@code varve sql}, in both directions. */
class TypeMappingTest extends SparkTestBase {
    private static final int ROW_COUNT = 6;
    private static final String NINES = "9".repeat(38);

    /** SQL expressions that give the value {@code $} the same text in both engines. */
    private enum Format {
        TEXT("$::VARCHAR", "cast($ AS STRING)"),
        HEX("hex($)", "hex($)"),
        // Varve's SQL library and the driver both print a Java double.
        DOUBLE(
                "CASE WHEN isfinite($) THEN $::DOUBLE END, isnan($), $ > 0",
                "CASE WHEN abs($) < double('inf') THEN double($) END, $ = double('nan'), $ > 0"),
        DAYS("$ - DATE '1970-01-01'", "unix_date($)"),
        LOCAL_TIME(
                "$::DATE - DATE '1970-01-01', hour($), minute($), microsecond($)".replace("$", "($::TIMESTAMP)"),
                "unix_date(date($)), hour($), minute($), bigint(extract(SECOND FROM $) * 1000000)"),
        MICROS("epoch_us($::TIMESTAMPTZ)", "unix_micros($)"),
        JSON("to_json($)::VARCHAR", "to_json($, map('ignoreNullFields', 'false'))"),
        UNION("$.n, $.s, enum_code(union_tag($))", "$.n, $.s, $.varve_tag");

        final String varveSql;
        final String sparkSql;

        Format(String varveSql, String sparkSql) {
            this.varveSql = varveSql;
            this.sparkSql = sparkSql;
        }
    }

    /** {@code values} are literals in Varve's SQL, separated by bars. Further rows are null. */
    private record TypeCase(String type, String sparkType, Format format, String values) {
        String getValue(int row) {
            String[] literals = values.split(" \\| ", -1);
            return "CAST(%s AS %s)".formatted(row < literals.length ? literals[row] : "NULL", type);
        }
    }

    private static final List<TypeCase> CASES = List.of(
            new TypeCase("BOOLEAN", "boolean", Format.TEXT, "false | true"),
            new TypeCase("TINYINT", "tinyint", Format.TEXT, "-128 | 127"),
            new TypeCase("SMALLINT", "smallint", Format.TEXT, "-32768 | 32767"),
            new TypeCase("INTEGER", "int", Format.TEXT, "-2147483648 | 2147483647"),
            new TypeCase("BIGINT", "bigint", Format.TEXT, "-9223372036854775808 | 9223372036854775807 | 0"),
            new TypeCase("UTINYINT", "smallint", Format.TEXT, "0 | 255"),
            new TypeCase("USMALLINT", "int", Format.TEXT, "0 | 65535"),
            new TypeCase("UINTEGER", "bigint", Format.TEXT, "0 | 4294967295"),
            new TypeCase("UBIGINT", "decimal(20,0)", Format.TEXT, "0 | 9223372036854775808 | 18446744073709551615"),
            new TypeCase("HUGEINT", "decimal(38,0)", Format.TEXT, "'-" + NINES + "' | '" + NINES + "'"),
            new TypeCase("UHUGEINT", "decimal(38,0)", Format.TEXT, "0 | '" + NINES + "'"),
            new TypeCase(
                    "DECIMAL(18,2)", "decimal(18,2)", Format.TEXT, "-9999999999999999.99 | 9999999999999999.99 | 1.01"),
            new TypeCase("DECIMAL(19,0)", "decimal(19,0)", Format.TEXT, "-9999999999999999999 | 9999999999999999999"),
            new TypeCase(
                    "DECIMAL(38,10)",
                    "decimal(38,10)",
                    Format.TEXT,
                    "'-%1$s.9999999999' | '%1$s.9999999999' | -1.0000000001".formatted("9".repeat(28))),
            new TypeCase("FLOAT", "float", Format.DOUBLE, "'-inf' | 'nan' | '-0.0' | '1e-45' | '3.4028235e38' | 0"),
            new TypeCase(
                    "DOUBLE",
                    "double",
                    Format.DOUBLE,
                    "'inf' | 'nan' | '-0.0' | '5e-324' | '-1.7976931348623157e308' | 0"),
            new TypeCase(
                    "VARCHAR",
                    "string",
                    Format.HEX,
                    "'' | chr(0) | repeat('é', 40) | repeat('é', 40) || 'a' | chr(1114111)"),
            new TypeCase("BLOB", "binary", Format.HEX, "'' | '\\x00\\xFF\\x80'"),
            new TypeCase("JSON", "string", Format.TEXT, "'null' | '{\"a\": [1e400]}'"),
            new TypeCase(
                    "DATE",
                    "date",
                    Format.DAYS,
                    "'5877642-06-25 (BC)' | '5881580-07-10' | '0001-01-01' | '1582-10-10' | '1969-12-31'"),
            new TypeCase("TIME", "string", Format.TEXT, "'00:00:00' | '23:59:59.999999' | '24:00:00' | '01:02:03.5'"),
            new TypeCase("TIME_NS", "string", Format.TEXT, "'00:00:00.000000001' | '23:59:59.999999999' | '24:00:00'"),
            new TypeCase("TIME WITH TIME ZONE", "string", Format.TEXT, "'00:00:00+15:59:59' | '24:00:00-15:59:59'"),
            new TypeCase(
                    "TIMESTAMP_S",
                    "timestamp_ntz",
                    Format.LOCAL_TIME,
                    "'290309-12-22 (BC) 00:00:00' | '294247-01-10 04:00:54'"),
            new TypeCase(
                    "TIMESTAMP_MS",
                    "timestamp_ntz",
                    Format.LOCAL_TIME,
                    "'1969-12-31 23:59:59.999' | '294247-01-10 04:00:54.775'"),
            // The third is in no day of the Julian calendar, and the fourth in no hour of the driver's time zone.
            new TypeCase(
                    "TIMESTAMP",
                    "timestamp_ntz",
                    Format.LOCAL_TIME,
                    "'290309-12-22 (BC) 00:00:00' | '294247-01-10 04:00:54.775806' | '1582-10-10 01:02:03' | '2026-03-08 02:30:00'"),
            new TypeCase(
                    "TIMESTAMP_NS",
                    "timestamp_ntz",
                    Format.LOCAL_TIME,
                    "'1677-09-22 00:00:00' | '2262-04-11 23:47:16.854775'"),
            new TypeCase(
                    "TIMESTAMP WITH TIME ZONE",
                    "timestamp",
                    Format.MICROS,
                    "'290309-12-22 (BC) 00:00:00+00' | '294247-01-10 04:00:54.775806+00' | '1582-10-10 01:02:03+00' | '2026-11-01 08:30:00+00' | '2026-11-01 09:30:00+00'"),
            new TypeCase(
                    "TIMESTAMPTZ_NS",
                    "timestamp",
                    Format.MICROS,
                    "'1677-09-22 00:00:00+00' | '2262-04-11 23:47:16.854775+00'"),
            new TypeCase(
                    "INTERVAL",
                    "string",
                    Format.TEXT,
                    "INTERVAL 0 DAYS | INTERVAL '1 year 1 month 1 day 1 second' | to_months(-2147483648) + to_days(2147483647) | to_months(2147483647) + to_days(-2147483647) + to_microseconds(9223372036854775) | to_months(-1) + to_microseconds(-9223372036854775)"),
            new TypeCase(
                    "UUID",
                    "string",
                    Format.TEXT,
                    "'00000000-0000-0000-0000-000000000000' | 'ffffffff-ffff-ffff-ffff-ffffffffffff' | '80010203-0405-0607-0809-0a0b0c0d0e0f'"),
            new TypeCase("ENUM('z', 'a')", "string", Format.TEXT, "'z' | 'a'"),
            new TypeCase("BIT", "string", Format.TEXT, "'0' | '000000001'"),
            new TypeCase("BIGNUM", "string", Format.TEXT, "'-" + NINES + NINES + "' | 0"),
            new TypeCase("UTINYINT[]", "array<smallint>", Format.JSON, "[] | [255, NULL, 0] | NULL | [1]"),
            new TypeCase("VARCHAR[2]", "array<string>", Format.JSON, "['a', NULL] | NULL | ['', 'é']"),
            new TypeCase("INTEGER[][]", "array<array<int>>", Format.JSON, "[[], NULL, [1, NULL]] | [NULL]"),
            new TypeCase(
                    "MAP(VARCHAR, UINTEGER)",
                    "map<string,bigint>",
                    Format.JSON,
                    "MAP {} | MAP {'b': 4294967295, 'a': NULL}"),
            new TypeCase(
                    "STRUCT(\"A b\" BOOLEAN, c STRUCT(d UUID)[])",
                    "struct<A b:boolean,c:array<struct<d:string>>>",
                    Format.JSON,
                    "{'A b': NULL, c: NULL} | NULL | {'A b': true, c: [NULL, {d: NULL}, {d: '80010203-0405-0607-0809-0a0b0c0d0e0f'}]}"),
            new TypeCase(
                    "UNION(n INTEGER, s VARCHAR)",
                    "struct<varve_tag:smallint,n:int,s:string>",
                    Format.UNION,
                    "union_value(n := 1) | union_value(s := 'a') | union_value(s := NULL::VARCHAR)"));

    @Test
    void readsEveryTypeAndWritesItBack() {
        createTable("t");
        varve.appendRows("t", selectRows(IntStream.range(0, ROW_COUNT)));
        spark.loadTable("t", varve.getOptions("t"));
        assertThat(spark.runQuery("DESCRIBE t").stream().skip(1).map(row -> row.get(1)))
                .containsExactlyElementsOf(
                        CASES.stream().map(TypeCase::sparkType).toList());
        assertSameValues("t", "t");

        createTable("existing");
        spark.writeRows("SELECT * FROM t", "append", varve.getOptions("existing"));
        spark.writeRows("SELECT /*+ REPARTITION(2) */ * FROM t", "append", varve.getOptions("created"));
        assertThat(varve.runQuery(formatValues("existing", format -> format.varveSql)))
                .isEqualTo(varve.runQuery(formatValues("t", format -> format.varveSql)));
        assertSameValues("created", "t");

        varve.upsertRows("t", "SELECT * REPLACE (id - 1 AS id) FROM t WHERE id IN (1, 3)");
        assertSameValues("t", "t");
    }

    @Test
    void addedColumnOfEveryTypeIsNull() {
        varve.appendRows("t", "SELECT 0 AS id");
        for (int index = 0; index < CASES.size(); index++) {
            new Table(varve.database, "t")
                    .addColumn(
                            new Column(
                                    "c" + index, new ColumnType(CASES.get(index).type())),
                            WriteOptions.DEFAULT);
        }
        assertSameValues("t", "t");
    }

    @Test
    void predicatesSkipNoMatchingBlock() {
        createTable("t");
        IntStream.range(0, ROW_COUNT).forEach(row -> varve.appendRows("t", selectRows(IntStream.of(row))));
        spark.loadTable("t", varve.getOptions("t"));
        for (int index = 0; index < CASES.size(); index++) {
            TypeCase typeCase = CASES.get(index);
            if (!List.of(Format.JSON, Format.UNION).contains(typeCase.format())) {
                assertThat(spark.runCommand("compare-predicates", "t", "c" + index))
                        .isNotEmpty()
                        .allSatisfy(ids -> assertThat(ids.get(2))
                                .as("%s of %s", ids.get(0), typeCase.type())
                                .isEqualTo(ids.get(1)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '-170141183460469231731687303715884105728' | HUGEINT      | STRING        | -170141183460469231731687303715884105728
            '340282366920938463463374607431768211455'  | UHUGEINT     | STRING        | 340282366920938463463374607431768211455
            'infinity'                                 | DATE         | INT           | 2147483647
            '-infinity'                                | TIMESTAMP_S  | BIGINT        | -9223372036854775807
            'infinity'                                 | TIMESTAMPTZ_NS | BIGINT        | 9223372036854775807
            '1969-12-31 23:59:59.999999999'            | TIMESTAMP_NS | BIGINT        | -1
            ['-infinity'::DATE]                        | DATE[]       | ARRAY<INT>    | [-2147483647]
            """)
    void valueThatSparkCannotHoldNamesItsColumn(String value, String type, String alternativeType, String expected) {
        createExtremeColumn(type);
        varve.appendRows("t", "SELECT " + value + " AS extreme");
        spark.loadTable("t", varve.getOptions("t"));
        assertRefused(() -> spark.runQuery("SELECT * FROM t"), "Column 'extreme' has the", "cannot hold");
        assertThat(spark.runQuery("SELECT count(*) FROM t")).containsExactly(List.of("1"));

        spark.loadTable("t", "EXTREME " + alternativeType, varve.getOptions("t"));
        assertThat(spark.runQuery("SELECT string(extreme) FROM t")).containsExactly(List.of(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1Y                                       | TINYINT                  | 1
            cast('a' AS CHAR(1))                     | VARCHAR                  | a
            'A' COLLATE UTF8_LCASE                   | VARCHAR                  | A
            NULL                                     | VARCHAR                  |
            array(NULL)                              | VARCHAR[]                | [NULL]
            INTERVAL '-1-2' YEAR TO MONTH            | INTERVAL                 | -1 year -2 months
            INTERVAL '-106751991 04:00:54.775808' DAY TO SECOND | INTERVAL      | -106751991 days -04:00:54.775808
            TIMESTAMP '2026-07-01 12:00:00'          | TIMESTAMP WITH TIME ZONE | 2026-07-01 19:00:00+00
            TIMESTAMP_NTZ '2026-03-08 02:30:00'      | TIMESTAMP                | 2026-03-08 02:30:00
            DATE '1582-10-10'                        | DATE                     | 1582-10-10
            """)
    void newTableHoldsTheValue(String value, String expectedType, String expectedText) {
        spark.writeRows("SELECT " + value + " AS c", "append", varve.getOptions("t"));
        assertThat(varve.runQuery("SELECT typeof(c), c::VARCHAR FROM t").get(0))
                .containsExactly(expectedType, expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            string(x'C328')                          |
            array(named_struct('a', string(x'FF')))  |
            timestamp_micros(9223372036854775807)    |
            timestamp_micros(-9223372036854775808)   |
            date_from_unix_date(-2147483647)         |
            date_from_unix_date(-2147483648)         |
            parse_json('1')                          |
            named_struct('a', 1, 'A', 2)             |
            struct()                                 |
            256                                      | UTINYINT
            -1                                       | UBIGINT
            0.125                                    | DECIMAL(5,2)
            16777217                                 | FLOAT
            '{'                                      | JSON
            'b'                                      | ENUM('a')
            'x'                                      | UUID
            '3000000:00:00'                          | INTERVAL
            string(x'FF')                            | INTEGER
            array(1)                                 | INTEGER[2]
            named_struct('a', 1, 'b', 2)             | STRUCT(a INTEGER)
            true                                     | INTEGER
            TIMESTAMP '2026-07-01 12:00:00'          | TIMESTAMP
            TIMESTAMP_NTZ '2026-07-01 12:00:00.5'    | TIMESTAMP_S
            TIMESTAMP_NTZ '2263-01-01 00:00:00'      | TIMESTAMP_NS
            """)
    void valueThatVarveCannotHoldNamesItsColumn(String value, String existingType) {
        if (existingType != null) {
            createExtremeColumn(existingType);
        }
        assertRefused(
                () -> spark.writeRows("SELECT " + value + " AS extreme", "append", varve.getOptions("t")),
                "olumn 'extreme'");
    }

    private void createTable(String name) {
        List<Column> columns = new ArrayList<>(List.of(new Column("id", new ColumnType("INTEGER"))));
        CASES.forEach(typeCase -> columns.add(new Column("c" + (columns.size() - 1), new ColumnType(typeCase.type()))));
        new Table(varve.database, name).create(new TableSchema(columns), WriteOptions.DEFAULT);
    }

    private void createExtremeColumn(String type) {
        new Table(varve.database, "t")
                .create(TableSchema.of(new Column("extreme", new ColumnType(type))), WriteOptions.DEFAULT);
    }

    private void assertSameValues(String table, String expectedTable) {
        spark.loadTable(table, varve.getOptions(table));
        assertThat(spark.runQuery(formatValues(table, format -> format.sparkSql))
                        .toString())
                .isEqualTo(varve.runQuery(formatValues(expectedTable, format -> format.varveSql))
                        .toString());
    }

    private static String formatValues(String table, Function<Format, String> dialect) {
        return IntStream.range(0, CASES.size())
                .mapToObj(index -> dialect.apply(CASES.get(index).format()).replace("$", "c" + index))
                .collect(joining(", ", "SELECT id, ", " FROM " + table + " ORDER BY id"));
    }

    private static String selectRows(IntStream rows) {
        return rows.mapToObj(row -> IntStream.range(0, CASES.size())
                        .mapToObj(index -> CASES.get(index).getValue(row) + " AS c" + index)
                        .collect(joining(", ", "SELECT " + row + " AS id, ", "")))
                .collect(joining(" UNION ALL "));
    }
}
