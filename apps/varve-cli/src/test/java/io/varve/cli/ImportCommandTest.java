package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.sql.internal.TemporaryDirectory;
import io.varve.sql.internal.query.SqlSession;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportCommandTest extends TableCommandTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | -2 | BIGINT | [[1],[-2]]
            1 | 007 | VARCHAR | [['1'],['007']]
            1 | +4930123 | VARCHAR | [['1'],['+4930123']]
            1 | 12E3 | VARCHAR | [['1'],['12E3']]
            1 | 123456789012345678901234 | DECIMAL(38,0) | [[1],[123456789012345678901234]]
            12.50 | 0.10 | DECIMAL(18,2) | [[12.50],[0.10]]
            1.5 | 2.5e-7 | DOUBLE | [[1.5],[2.5E-7]]
            0.5 | 9007199254740993 | DECIMAL(18,1) | [[0.5],[9007199254740993.0]]
            1.5 | 1e999 | VARCHAR | [['1.5'],['1e999']]
            true | FALSE | BOOLEAN | [[true],[false]]
            NO | yes | VARCHAR | [['NO'],['yes']]
            01/02/2024 | 03/04/2024 | VARCHAR | [['01/02/2024'],['03/04/2024']]
            2024-02-29 | 2023-02-29 | VARCHAR | [['2024-02-29'],['2023-02-29']]
            2024-02-29 | 2024-03-01T10:00:00.123456789 | TIMESTAMP_NS | [['2024-02-29 00:00:00'],['2024-03-01 10:00:00.123456789']]
            2024-03-01T10:00:00+02:00 | 2024-03-01T10:00:00Z | TIMESTAMP WITH TIME ZONE | [['2024-03-01 08:00:00+00'],['2024-03-01 10:00:00+00']]
            2024-03-01 10:00:00 | 2024-03-01T10:00:00Z | VARCHAR | [['2024-03-01 10:00:00'],['2024-03-01T10:00:00Z']]
            """)
    void infersTypeThatKeepsEveryValue(String first, String second, String type, String rows) throws IOException {
        importText("t", "t.csv", "v\n" + first + "\n" + second + "\n").assertExitCode(0);

        assertThat(listTypes("t")).containsExactly(type);
        assertThat(queryRows("FROM t")).isEqualTo(rows);
    }

    @Test
    void revisesTypesForValuesBeyondTheSample() throws IOException {
        importText("t", "t.csv", "a,b,c\n" + "1,2,\n".repeat(500_000) + "007,2.5,3\n")
                .assertExitCode(0);

        assertThat(listTypes("t")).containsExactly("VARCHAR", "DOUBLE", "BIGINT");
        assertThat(queryRows("SELECT count(*), min(a), max(b), max(c) FROM t")).isEqualTo("[[500001,'007',2.5,3]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,name,price\n2,\"\",3.5\n3,,4\n",
                "\ufeffPRICE;Name;id\r\n3,50;\"\";2\r\n\r\n;;\r\n4,00;;3\r\n",
                "\nid\tname\tprice\n2\t\"\"\t3.50\n3.0\t\t4",
                "id,name,price,\n2,\"\",3.5,\n3,,4,\n",
                "sep=;\nid;name;price\n\"2\";\"\";3.5\n3;; 4\n"
            })
    void appendsCsvDialectsByColumnName(String content) throws IOException {
        importText("t", "first.csv", "id,name,price\n1,東京,1.25\n").assertExitCode(0);
        importText("t", "second [1]*.csv", content).assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo("[[1,'東京',1.25],[2,'',3.50],[3,null,4.00]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BIGINT | 1.5
            BIGINT | 007
            TINYINT | 128
            DECIMAL(9,2) | 1.005
            DOUBLE | 9007199254740993
            FLOAT | 16777217
            DATE | 2024-03-01 10:00:00
            DATE | 01/02/2024
            TIMESTAMP | 2024-03-01 10:00:00+02:00
            TIMESTAMP | 2024-03-01 10:00:00.1234567
            TIMESTAMPTZ | 2024-03-01 10:00:00
            INTEGER[] | [1.5]
            """)
    void refusesValueThatTheColumnWouldAlter(String type, String value) throws IOException {
        runJson("table", "create", database, "t", "note=TEXT", "v=" + type).assertExitCode(0);

        CommandResult result = importText("t", "t.csv", "note,v\n\"two\nlines\",\n\nx," + value + "\n");

        assertThat(result.assertExitCode(1).stderr()).contains("line 5", "column 'v'", "'" + value + "'");
        assertThat(queryRows("FROM t")).isEqualTo("[]");
    }

    @Test
    void namesTheLineOfMalformedInputAndCommitsNothing() throws IOException {
        assertThat(importText("t", "t.csv", "a,b\n" + "1,2\n".repeat(3_000_000) + "1,2,3\n", "--idempotency-key=k")
                        .assertExitCode(1)
                        .stderr())
                .contains("line 3000002");
        assertThat(importText("t", "t.csv", "Report\na;b\n1;2\n")
                        .assertExitCode(1)
                        .stderr())
                .contains("--skip-lines");
        assertThat(importText("t", "t.csv", "a,A\n1,2\n").assertExitCode(1).stderr())
                .contains("occurs twice");
        assertThat(importText("t", "t.jsonl", "{\"a\":1}\n{\"a\":}\n")
                        .assertExitCode(1)
                        .stderr())
                .contains("line 2");
        assertThat(runJson("table", "list", database)
                        .parseJson(0)
                        .get("version")
                        .intValue())
                .isZero();
    }

    @Test
    void keepsRowOrderAcrossRangesAndBlocks() throws IOException {
        String content = IntStream.range(0, 900_000)
                .mapToObj(row -> -row + "," + "x".repeat(row % 15) + "\n")
                .collect(Collectors.joining("", "rowid,c0\n", ""));
        importText("t", "t.csv", content).assertExitCode(0);

        assertThat(runJson("export", database, "t").stdout().toStringUtf8().equals(content))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 150_000})
    void keepsNullRowsInCsvRoundTrip(int leadingRowCount) throws IOException {
        importText("t", "t.csv", "a,b\n" + "x,y\n".repeat(leadingRowCount) + ",\n")
                .assertExitCode(0);
        importText("t", "t.jsonl", "{\"a\":null}\n{\"a\":\"\",\"b\":\"\"}\n{\"b\":null}")
                .assertExitCode(0);

        String exported = runJson("export", database, "t").stdout().toStringUtf8();
        importText("u", "u.csv", exported).assertExitCode(0);

        assertThat(exported.replace("x,y\n", "")).isEqualTo("\"a\",\"b\"\n,\n\"\",\"\"\n,\n");
        assertThat(queryRows("FROM u OFFSET " + leadingRowCount)).isEqualTo("[[null,null],['',''],[null,null]]");
    }

    @Test
    void readsGzipByExtensionAndNamesItOtherwise() throws IOException {
        Path compressed = writeFile("t.csv.gz", "");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
            output.write("a\n1\n".getBytes(StandardCharsets.UTF_8));
        }
        Path misnamed = Files.copy(compressed, compressed.resolveSibling("t.csv"));

        assertThat(runJson("import", database, "t", misnamed).assertExitCode(1).stderr())
                .contains("gzip-compressed");
        runJson("import", database, "t", compressed).assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo("[[1]]");
    }

    @Test
    void keepsJsonValuesExactly() throws IOException {
        String first =
                "{\"n\":1.2345678901234567890123,\"s\":\"1\",\"o\":{\"x\":[0.12345678901234567890,null]},\"m\":1}\n";
        importText("t", "t.jsonl", first + "{\"s\":\"\",\"m\":\"1\"}").assertExitCode(0);

        assertThat(listTypes("t")).containsExactly("DECIMAL(38,22)", "VARCHAR", "JSON", "JSON");
        assertThat(queryRows("FROM t"))
                .isEqualTo("[[1.2345678901234567890123,'1',{'x':[0.12345678901234567890,null]},1],[null,'',null,'1']]");
        assertThat(runJson("export", database, "t", "--format=jsonl").stdout().toStringUtf8())
                .startsWith(first);
    }

    @Test
    void readsLargeJsonLinesInOrderAndNamesTheLineOfAnError() throws IOException {
        int rowCount = 9000;
        String rows = IntStream.range(0, rowCount)
                .mapToObj(id -> "{\"id\":" + id + ",\"text\":\"" + "x".repeat(2000) + "\"}\n")
                .collect(Collectors.joining());

        importText("t", "t.jsonl", rows + "{\"late\":1.50,\"id\":9000}").assertExitCode(0);

        assertThat(listTypes("t")).containsExactly("BIGINT", "VARCHAR", "DECIMAL(18,2)");
        for (String invalidRow : List.of("{\"id\":}", "{\"id\":1,\"id\":2}", "{\"id\":0.5}")) {
            assertThat(importText("t", "t.jsonl", rows + invalidRow)
                            .assertExitCode(1)
                            .stderr())
                    .contains("line 9001");
        }
        assertThat(queryRows("SELECT id FROM t")).isEqualTo(formatIds(rowCount + 1));
        assertThat(queryRows("SELECT id, late FROM t WHERE text IS NULL")).isEqualTo("[[9000,1.50]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"amount", "file_row_number"})
    void readsParquetRowGroupsInOrderAndNamesAnInexactValue(String column) throws IOException {
        Path file = directory.resolve("t.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute(("COPY (SELECT range AS id, repeat('x', 1000) AS text, if(range = 14000, 0.5, 1) AS %s "
                            + "FROM range(15000)) TO '%s' (ROW_GROUP_SIZE 2048)")
                    .formatted(column, file));
        }

        runJson("import", database, "t", file).assertExitCode(0);

        assertThat(queryRows("SELECT id FROM t")).isEqualTo(formatIds(15_000));
        assertThat(runJson("import", database, "u", file, "--type", column + "=BIGINT")
                        .assertExitCode(1)
                        .stderr())
                .contains("column '" + column + "'", "cannot hold '0.5'");
    }

    @Test
    void storesAParquetColumnWithoutATypeAsText() throws IOException {
        Path file = directory.resolve("t.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("COPY (SELECT 1 AS id, NULL AS note) TO '" + file + "'");
        }

        runJson("import", database, "t", file).assertExitCode(0);
        importText("t", "t.csv", "id,note\n2,x\n").assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo("[[1,null],[2,'x']]");
    }

    private static String formatIds(int count) {
        return IntStream.range(0, count).mapToObj(id -> "[" + id + "]").collect(Collectors.joining(",", "[", "]"));
    }

    @Test
    void readsAmbiguousDatesInTheGivenFormat() throws IOException {
        importText("t", "t.csv", "day\n01/02/2024\n", "--date-format=%d/%m/%Y").assertExitCode(0);

        assertThat(queryRows("SELECT day + 1 FROM t")).isEqualTo("[['2024-02-02']]");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 600_000})
    void replaysKeyedImportOnlyForTheSameRows(int rowCount) throws IOException {
        String content = "a,b\n" + "1,\n,x\n".repeat(rowCount / 2);
        List<String> keys = List.of("--idempotency-key=create", "--idempotency-key=append");
        for (String key : keys) {
            assertThat(importText("t", "t.csv", content, key)
                            .parseJson(0)
                            .get("replayed")
                            .booleanValue())
                    .isFalse();
        }
        runJson("table", "add-column", database, "t", "c=DATE").assertExitCode(0);

        for (String key : keys) {
            JsonNode result = importText("t", "t.csv", content, key).parseJson(0);
            assertThat(result.get("replayed").booleanValue()).isTrue();
            assertThat(result.get("version").intValue()).isEqualTo(keys.indexOf(key) + 1);
            assertThat(result.get("row_count").intValue()).isEqualTo(rowCount);
            importText("t", "t.csv", content + "2,y\n", key).assertExitCode(5);
            importText("t", "t.csv", "other\n1\n", key).assertExitCode(5);
        }
        assertThat(queryRows("SELECT count(*), count(c) FROM t")).isEqualTo("[[" + 2 * rowCount + ",0]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "json", "jsonl", "parquet", "arrow"})
    void importsItsOwnExport(String format) throws IOException {
        for (String table : List.of("t", "u")) {
            runJson(
                            "table",
                            "create",
                            database,
                            table,
                            "s=TEXT",
                            "d=DECIMAL(30,4)",
                            "e=DECIMAL(4,2)",
                            "f=DOUBLE",
                            "z=TIMESTAMPTZ",
                            "b=BOOLEAN",
                            "x=BLOB",
                            "l=STRUCT(a INT[], b TEXT)",
                            "t=TIME",
                            "i=UBIGINT",
                            "j=JSON")
                    .assertExitCode(0);
        }
        importText("t", "t.csv", """
                s,d,e,f,z,b,x,l,t,i,j
                "שלום, ""a""
                b",12345678901234567890123.4567,-1.50,0.30000000000000004,2024-03-01T10:00:00.000001Z,true,\\x00\\xFFa,"{'a': [1, NULL], 'b': 'x, y'}",10:00:00,18446744073709551615,"{""a"":1.10}"
                "",,,nan,,false,,,,,
                ,0,,,,,,,,,
                """).assertExitCode(0);
        Path file = directory.resolve("export." + format);

        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "u", file).assertExitCode(0);
        runJson("import", database, "inferred", file).assertExitCode(0);

        assertThat(queryRows("FROM u"))
                .isEqualTo(queryRows("FROM t"))
                .contains("12345678901234567890123.4567", "18446744073709551615");
        assertThat(queryRows("SELECT s, d, e, f, z, b, i FROM inferred"))
                .isEqualTo(queryRows("SELECT s, d, e, f, z, b, i FROM t"));
    }

    @Test
    void keepsCsvRowsThatAreEntirelyNull() throws IOException {
        importText("t", "t.csv", "a,b\n1,x\n,\nNA,NA\n", "--null", "NA").assertExitCode(0);
        Path file = directory.resolve("export.csv");
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "u", file).assertExitCode(0);

        assertThat(queryRows("FROM u")).isEqualTo("[[1,'x'],[null,null],[null,null]]");
    }

    @Test
    void importsExportedCsvRowOfSeveralMegabytes() throws IOException {
        importText("t", "t.jsonl", "{\"a\":\"" + "x".repeat(5_000_000) + "\"}").assertExitCode(0);
        Path file = directory.resolve("export.csv");
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "u", file).assertExitCode(0);

        assertThat(queryRows("SELECT length(a) FROM u")).isEqualTo("[[5000000]]");
    }

    @Test
    void omitsTemporaryPathsAndParserSettingsFromErrors() throws IOException {
        Map<String, String> expectedMessages = Map.of(
                "{\"a\":\"" + "x".repeat(18_000_000) + "\"}",
                "limit of 16 MiB",
                "{\"a\":\"\\ud83d\"}",
                "no low surrogate",
                "[{\"a\":1}",
                "expected close marker");
        for (Map.Entry<String, String> entry : expectedMessages.entrySet()) {
            assertThat(importText("t", "t.json", entry.getKey())
                            .assertExitCode(1)
                            .stderr())
                    .contains("t.json", entry.getValue())
                    .doesNotContain("varve-sql", "maximum_object_size", "REDACTED");
        }
    }

    @Test
    void deletesOnlyAbandonedExportDirectories() throws IOException {
        Path abandoned = Files.createDirectory(directory.resolve(".varve-export-1"));
        Files.createFile(abandoned.resolve("varve.lock"));
        Path foreign = Files.createDirectory(directory.resolve(".varve-export-2"));
        try (TemporaryDirectory live = TemporaryDirectory.create(directory, "live-");
                TemporaryDirectory later = TemporaryDirectory.create(directory, "live-")) {
            assertThat(live.resolvePath("varve.lock")).exists().isNotEqualTo(later.resolvePath("varve.lock"));
        }
        importText("t", "t.csv", "a\n1\n").assertExitCode(0);
        Path file = directory.resolve("t.csv");

        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("export", database, "t", "--file", abandoned.resolve("t.csv")).assertExitCode(2);

        try (var paths = Files.list(directory)) {
            assertThat(paths).containsExactlyInAnyOrder(file, foreign);
        }
    }

    @Test
    void reportsInvalidArrowFileWithoutStackTrace() throws IOException {
        assertThat(importText("t", "t.arrow", "").parseJson(1).get("message").asText())
                .contains("t.arrow", "Missing schema")
                .doesNotContain("\tat ");
    }
}
