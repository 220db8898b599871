package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.sql.internal.query.SqlSession;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import stores each value exactly, or names its column and commits nothing. */
class ExactImportTest extends TableCommandTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            encode('O''Bri\u00ebn')           | VARCHAR               | 'O''Bri\u00ebn'
            [encode('a''b'), NULL]       | VARCHAR[]             | ['a''b', NULL]
            {'k': encode('a''b')}        | MAP(VARCHAR, VARCHAR) | MAP {'k': 'a''b'}
            {'k': encode('a''b')}        | JSON                  | '{"k":"a''b"}'
            encode('{"k":1}')            | JSON                  | '{"k":1}'
            '\\x00'                      | BLOB                  | encode('\\x00')
            """)
    void convertsBetweenBytesAndTextAsUtf8(String value, String type, String expected) {
        importValue(value, type).assertExitCode(0);
        assertThat(queryRows("SELECT x IS NOT DISTINCT FROM " + expected + " FROM t"))
                .isEqualTo("[[true]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            unhex('FF')                | VARCHAR
            [unhex('FF')]              | VARCHAR[]
            {'k': unhex('FF')}         | JSON
            ''::BLOB                   | BIGINT
            5                          | BLOB
            'POINT (0.1 2)'::GEOMETRY  | BLOB
            {'k': '\\x00'}             | MAP(VARCHAR, BLOB)
            """)
    void refusesDisplayTextInPlaceOfBytes(String value, String type) {
        assertRefused(importValue(value, type), "column 'x'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "BIGINT[]"})
    void refusesEmptyJsonStringAmongOtherValues(String type) throws IOException {
        String other = type.equals("BIGINT") ? "7" : "[7]";
        assertRefused(
                importText("t", "a.jsonl", "{\"x\":\"\"}\n{\"x\":" + other + "}\n", "--type=x=" + type),
                "line 1: column 'x'");
    }

    @Test
    void infersTypeFromLateValuesOfEveryFile() throws IOException {
        runJson(
                        "import",
                        database,
                        "t",
                        writeFile("a.csv", "id;x\n1;3,5\n"),
                        writeFile("b.csv", "id;x\n" + "0;\n".repeat(5000) + "2;1.500\n"))
                .assertExitCode(0);
        assertThat(queryRows("SELECT x FROM t WHERE id > 0")).isEqualTo("[['3,5'],['1.500']]");
        runJson(
                        "import",
                        database,
                        "u",
                        writeFile("a.jsonl", "{\"x\":1}"),
                        writeFile("b.jsonl", "{}\n".repeat(5000) + "{\"x\":\"5\"}"))
                .assertExitCode(0);
        assertThat(listTypes("u")).containsExactly("VARCHAR");
    }

    @Test
    void refusesAmbiguousNumberUnderQuotedHeader() throws IOException {
        assertRefused(
                importText("t", "a.csv", "\"rate\",\"x\"\n\"3,5\",1.200\n", "--type=x=DOUBLE"),
                "'1.200' in column 'x' is ambiguous");
    }

    private CommandResult importValue(String value, String type) {
        return runJson("import", database, "t", writeParquet("SELECT " + value + " AS x", ""), "--type=x=" + type);
    }

    private Path writeParquet(String query, String options) {
        Path file = directory.resolve("rows.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
        }
        return file;
    }

    private void assertRefused(CommandResult result, String expectedMessage) {
        assertThat(result.parseJson(1).get("message").asText()).contains(expectedMessage);
        assertThat(queryRows("SHOW TABLES")).isEqualTo("[]");
    }
}
