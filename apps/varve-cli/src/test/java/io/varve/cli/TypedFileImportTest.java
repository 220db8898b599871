package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

    private CommandResult importFile(String name) {
        return runJson("import", database, "t", getPath(name));
    }

    private static Path getPath(String name) {
        return Path.of("src/test/resources/typed-files", name);
    }
}
