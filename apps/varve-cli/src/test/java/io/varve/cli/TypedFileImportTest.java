package io.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports the files in typed-files, which pyarrow wrote. */
class TypedFileImportTest extends TableCommandTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int96.parquet | TIMESTAMP_NS | [['2027-01-15 08:00:00.123456789']]
            int96_distant.parquet | TIMESTAMP[] | [[['9999-12-31 00:00:00',null,'0001-01-01 00:00:00.000001']]]
            nested_dictionary.arrow | VARCHAR[] | [[['a','b']],[['a']]]
            json_list.parquet | JSON[] | [[1,[{'a':1},null]]]
            null_field.parquet | STRUCT(a VARCHAR, b BIGINT) | [[{'a':null,'b':1}],[null]]
            durations.parquet | STRUCT(l INTERVAL[], m MAP(VARCHAR, INTERVAL), n BIGINT) | [['00:01:30','-00:00:01.5',{'l':['00:00:00.000007',null],'m':{'k':'00:00:00.000002'},'n':5}],[null,null,null]]
            list_empty.parquet | VARCHAR[] | [[[]]]
            utc_nanos.parquet | TIMESTAMP WITH TIME ZONE | [['2027-01-15 08:00:00+00']]
            """)
    void importsValuesExactly(String file, String lastType, String rows) {
        importFile(file).assertExitCode(0);

        assertThat(listTypes("t")).endsWith(lastType);
        assertThat(queryRows("FROM t")).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            decimal40.parquet | column 'v' is a DECIMAL of 40 digits
            case_names.parquet | 'ID' occurs twice
            duration_nanos.arrow | column 'v' has the type INTERVAL, which cannot hold '0.000000001 s'
            duration_nanos.parquet | column 'v' has the duration 1501 in the unit NANOSECOND
            utc_time_nanos.parquet | column 'v' is a UTC time in nanoseconds
            timestamp_overflow.parquet | column 'v': Conversion Error
            invalid_json.parquet | column 'v': Invalid Input Error: Invalid JSON
            invalid_utf8.parquet | column 'v': Invalid Input Error: Invalid string
            invalid_utf8.arrow | column 'v' of type VARCHAR has invalid UTF-8
            """)
    void namesWhatItCannotImportExactly(String file, String message) {
        assertThat(importFile(file).assertExitCode(1).stderr()).contains(file, message);
    }

    @Test
    void convertsEveryArrowLayout() {
        importFile("layouts.arrow").assertExitCode(0);

        assertThat(queryRows("SELECT *, s.a FROM t"))
                .isEqualTo(
                        "[['a','longer than twelve bytes',[1,null],[2],'2027-01-08','00:00:01.5','1970-01-01 00:00:00+00',"
                                + "'00:00:00.0015',1.5,'ab','x','00000000-0000-0000-0000-000000000001',{'k':1},{'a':1},7,null,1],["
                                + "null,".repeat(16) + "null]]");
    }

    @Test
    void keepsUnionTagsThroughParquet() throws IOException {
        Path file = directory.resolve("t.parquet");
        importText("t", "t.jsonl", "{\"v\":\"1\"}\n{\"v\":{\"n\":1}}", "--type=v=UNION(n INTEGER, s VARCHAR)")
                .assertExitCode(0);
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "t", file).assertExitCode(0);

        assertThat(queryRows("SELECT v.n, v.s FROM t")).isEqualTo("[[null,'1'],[1,null],[null,'1'],[1,null]]");
    }

    @Test
    void convertsAFloatByItsValue() {
        runJson("table", "create", database, "t", "i=BIGINT", "d=DOUBLE").assertExitCode(0);
        importFile("float32.parquet").assertExitCode(0);

        assertThat(queryRows("SELECT i, d::BIGINT FROM t")).isEqualTo("[[123456792,123456792]]");
    }

    @Test
    void ignoresTheNullTypeOfOneFile() {
        runJson("import", database, "t", getPath("part_null.parquet"), getPath("part_typed.parquet"))
                .assertExitCode(0);

        assertThat(listTypes("t")).containsExactly("BIGINT[]", "BLOB", "DOUBLE");
    }

    @Test
    void matchesStructFieldsByName() throws IOException {
        importFile("struct_ab.parquet").assertExitCode(0);
        importFile("struct_ba.parquet").assertExitCode(0);
        importText("t", "t.jsonl", "{\"v\": {\"b\": 3}}").assertExitCode(0);

        assertThat(queryRows("FROM t OFFSET 1")).isEqualTo("[[{'a':10,'b':20}],[{'a':null,'b':3}]]");
        for (String inexact : List.of("{\"c\":1}", "{\"a\":1.5}", "{\"a\":1,\"a\":2}", "[1]")) {
            assertThat(importText("t", "t.jsonl", "{}\n{\"v\":" + inexact + "}")
                            .assertExitCode(1)
                            .stderr())
                    .contains("line 2", "column 'v'", inexact);
        }
    }

    @Test
    void refusesToExportAnIntegerThatParquetCannotHold() throws IOException {
        String value = "1" + "0".repeat(38);
        importText("t", "t.csv", "v\n" + value, "--type=v=HUGEINT").assertExitCode(0);

        assertThat(runJson("export", database, "t", "--format=parquet")
                        .assertExitCode(1)
                        .stderr())
                .contains("column 'v'", value);
    }

    @Test
    void importsTheCountOfADurationIntoANumericColumn() {
        runJson("import", database, "t", getPath("duration_nanos.parquet"), "--type=v=BIGINT")
                .assertExitCode(0);
        importFile("duration_nanos.parquet").assertExitCode(0);

        assertThat(queryRows("SELECT v FROM t")).isEqualTo("[[1501],[1501]]");
    }

    @ParameterizedTest
    @CsvSource({"JSON, null, v", "JSON[], [null], v[1]"})
    void exportsTheJsonValueNullExactlyOrNotAtAll(String type, String value, String part) throws IOException {
        Path source = directory.resolve("source.arrow");
        runJson("sql", database, "SELECT " + value.replace("null", "'null'::JSON") + " AS v", "--file", source)
                .assertExitCode(0);
        runJson("import", database, "t", source).assertExitCode(0);

        for (String format : List.of("json", "jsonl")) {
            assertThat(runJson("export", database, "t", "--format", format)
                            .assertExitCode(1)
                            .stderr())
                    .contains("column 'v' has the JSON value null");
        }
        for (String format : List.of("csv", "parquet")) {
            Path file = directory.resolve("t." + format);
            runJson("export", database, "t", "--file", file).assertExitCode(0);
            runJson("import", database, "t", file, "--type=v=" + type).assertExitCode(0);
        }
        assertThat(queryRows("SELECT count(*), count_if(" + part + "::VARCHAR = 'null') FROM t"))
                .isEqualTo("[[4,4]]");
    }

    @Test
    void refusesAnArrowStreamThatIsConcatenatedOrTruncated() throws IOException {
        byte[] stream = Files.readAllBytes(getPath("valid.arrows"));

        assertThat(importBytes("t.arrow", Bytes.concat(stream, stream))
                        .assertExitCode(1)
                        .stderr())
                .contains("expected one stream");
        assertThat(importBytes("t.arrow", Arrays.copyOf(stream, stream.length - 6))
                        .assertExitCode(1)
                        .stderr())
                .contains("truncated");
        importBytes("t.arrow", stream).assertExitCode(0);
    }

    @Test
    void readsEveryGzipMemberOrFails() throws IOException {
        byte[] first = compressText("id\n1\n");
        byte[] second = compressText("2\n");

        assertThat(importBytes("t.csv.gz", Bytes.concat(first, Arrays.copyOf(second, 7)))
                        .assertExitCode(1)
                        .stderr())
                .contains("truncated");
        importBytes("t.csv.gz", Bytes.concat(first, "2\n".repeat(20).getBytes(UTF_8)))
                .assertExitCode(1);
        importBytes("t.csv.gz", Bytes.concat(first, second)).assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo("[[1],[2]]");
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private CommandResult importBytes(String name, byte[] content) throws IOException {
        return runJson("import", database, "t", Files.write(directory.resolve(name), content));
    }

    private CommandResult importFile(String name) {
        return runJson("import", database, "t", getPath(name));
    }

    private static Path getPath(String name) {
        return Path.of("src/test/resources/typed-files", name);
    }
}
