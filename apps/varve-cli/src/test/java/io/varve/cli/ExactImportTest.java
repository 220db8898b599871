package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.varve.client.VarveClient;
import io.varve.sql.file.ImportOptions;
import io.varve.sql.internal.importer.Importer;
import io.varve.sql.internal.query.SqlSession;
import io.varve.table.Table;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            (j, 0.1::FLOAT, NULL)            | [1.00000000000000000001,0.1,null]
            list_zip([j], [1.50, 2])         | [[1.00000000000000000001,1.50],[null,2.00]]
            MAP {1: ((1, 'a'), j), 2: NULL}  | {'1':[[1,'a'],1.00000000000000000001],'2':null}
            {'z': j, 'a': 1.5::VARIANT}      | {'z':1.00000000000000000001,'a':1.5}
            MAP {(1, 'a'): j}                | {'(1, a)':1.00000000000000000001}
            union_value(u := row(j))         | {'u':[1.00000000000000000001]}
            """)
    void keepsAllDigitsOfJsonInTupleOrBesideVariant(String value, String expected) {
        assertThat(queryRows("SELECT [" + value + "] FROM (SELECT '1.00000000000000000001'::JSON AS j)"))
                .isEqualTo("[[[" + expected + "]]]");
    }

    @Test
    void keepsAllDigitsOfVariantInJson() {
        importValue("{'a': 123456789012345.6789}::VARIANT AS x UNION ALL SELECT NULL", "JSON")
                .assertExitCode(0);
        assertThat(queryRows("SELECT x::VARCHAR FROM t")).isEqualTo("[['{\\'a\\':123456789012345.6789}'],[null]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        %Y-%j                | 2027-365                       | 2027-12-31
        %Y-%j                | 2027-366                       |
        %G-W%V-%u            | 2027-W52-1                     | 2027-12-27
        %G-W%V-%u            | 2027-W53-1                     |
        %G.%m.%d             | 2027.03.04                     |
        %a %d %b %Y          | fri 8 JAN 2027                 | 2027-01-08
        %a %d %b %Y          | Mon 8 Jan 2027                 |
        %d/%m/%Y %H:%m %z    | 08/01/2027 12:05 +01           |
        %d/%m/%Y %H:%M %z    | 08/01/2027 12:00 +0530         | 2027-01-08 06:30:00+00
        %d/%m/%Y %H:%M %z    | 08/01/2027 12:00 +99:99        |
        %Y                   | 2027-01-08T12:00:00+99:99      |
        %x %H:%M %Z          | 2027-07-08 12:00 PST           | 2027-07-08 20:00:00+00
        %x %H:%M %Z          | 2027-07-08 12:00 CET           | 2027-07-08 11:00:00+00
        %x %H:%M %Z          | 2027-07-08 12:00 BST           |
        %x %H:%M %Z          | 2027-07-08 12:00 Europe/London | 2027-07-08 11:00:00+00
        %x %H:%M %Z          | 2027-07-08 12:00 Europe/Londn  |
        %x %H:%M %Z          | 2027-03-28 01:30 Europe/London |
        %x %H:%M %Z          | 2027-10-31 01:30 Europe/London |
        %x %H:%M %z %Z       | 2027-07-08 12:00 +0100 BST     | 2027-07-08 11:00:00+00
        %a %b %d %T %Z %Y    | Fri Jan  8 12:00:00 UTC 2027   | 2027-01-08 12:00:00+00
        """)
    void readsOnlyTheTimeThatTextNames(String format, String text, String expected) throws IOException {
        CommandResult result = importText(
                "t",
                "a.csv",
                "x\n" + text,
                "--date-format=" + format,
                "--type=x=" + (text.contains(":") ? "TIMESTAMPTZ" : "DATE"));
        if (expected == null) {
            assertRefused(result, "line 2: column 'x'");
        } else {
            result.assertExitCode(0);
            importText("u", "a.csv", "x\n" + text, "--date-format=" + format).assertExitCode(0);
            assertThat(queryRows("FROM t, u")).isEqualTo("[['%1$s','%1$s']]".formatted(expected));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"json", "jsonl"})
    void restoresTextOfJsonValuesFromJsonExport(String format) {
        String values =
                "['{\"a\":\"\\u00e9\"}', '\"\\u00e9\\/\"', '\"\u00e9\\n\"', '[1,  1.10, NaN, -Infinity, \"nan,]\"]', '-0.0']";
        // The rows cross the boundaries of the reader's buffers at every offset.
        runJson(
                        "import",
                        database,
                        "t",
                        writeParquet("SELECT range AS id, unnest(" + values + ") AS x FROM range(9000)", ""),
                        "--type=x=JSON")
                .assertExitCode(0);
        Path file = directory.resolve("export." + format);
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "u", file).assertExitCode(0);
        assertThat(queryRows("FROM t EXCEPT ALL FROM u LIMIT 1")).isEqualTo("[]");
    }

    @Test
    void omitsLayoutOfFormattedJsonFile() throws IOException {
        importText("t", "a.json", "\ufeff[\r\n {\"x\": [\r\n  \"a \\\" b\",\r\n  1\r\n ]}\r\n]")
                .assertExitCode(0);
        assertThat(queryRows("SELECT x::VARCHAR = '[\"a \\\" b\",1]' FROM t")).isEqualTo("[[true]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[1,]", "[nan]", "-NaN", "[1,\n2]", " 1"})
    void queriesJsonValueThatJsonExportRefuses(String text) {
        importValue("'" + text + "'", "JSON").assertExitCode(0);
        runJson("sql", database, "FROM t").assertExitCode(0);
        assertThat(runJson("export", database, "t", "--file", directory.resolve("a.jsonl"))
                        .parseJson(1)
                        .get("message")
                        .asText())
                .contains("column 'x' has a JSON value");
    }

    @Test
    void returnsJsonWithRepeatedKeyAsText() {
        assertThat(queryRows("SELECT '{\"a\":1,\"a\":2}'::JSON")).isEqualTo("[['{\\'a\\':1,\\'a\\':2}']]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x\n'@home'\n", "\"x\"\n\"'@home'\"\n"})
    void refusesToGuessWhetherApostropheIsEscape(String content) throws IOException {
        assertRefused(importText("t", "a.csv", content), "line 2 has the ambiguous text '@home' in column 'x'");
        importText("t", "a.csv", content, "--exact-text").assertExitCode(0);
        importText("t", "a.csv", content, "--unescape-formulas").assertExitCode(0);
        assertThat(queryRows("SELECT length(x) FROM t")).isEqualTo("[[7],[6]]");
    }

    @Test
    void refusesEarlyDatesInLegacyCalendar() {
        String options = ", KV_METADATA {'org.apache.spark.legacyDateTime': ''}";
        assertRefused(
                runJson("import", database, "t", writeParquet("SELECT [DATE '1500-06-15'] AS x", options)),
                "column 'x' has a date before 1582-10-15");
        runJson("import", database, "t", writeParquet("SELECT [DATE '1582-10-15'] AS x", options))
                .assertExitCode(0);
    }

    @Test
    void refusesPageThatDoesNotMatchItsChecksum() throws IOException {
        byte[] content = readResource("checksums.parquet");
        byte[] damaged = content.clone();
        damaged[Bytes.indexOf(content, Longs.toByteArray(Long.reverseBytes(1025)))] ^= 2;
        assertRefused(importBytes("a.parquet", damaged), "column 'x' is damaged");
        importBytes("a.parquet", content).assertExitCode(0);
    }

    @Test
    void refusesArrowStreamWithoutEndMarker() throws IOException {
        byte[] content = readResource("valid.arrows");
        assertRefused(
                importBytes("a.arrows", Arrays.copyOf(content, content.length - 8)),
                "expected an end-of-stream marker");
    }

    @ParameterizedTest
    @ValueSource(strings = {"big_endian.arrows", "big_endian.arrow"})
    void refusesBigEndianArrowData(String name) throws IOException {
        assertRefused(importBytes(name, readResource(name)), "big-endian; expected little-endian");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TIMESTAMP_S", "TIMESTAMP_MS"})
    void convertsInt96ToAnotherUnit(String type) throws IOException {
        importBytes("a.parquet", readResource("int96_seconds.parquet"), "--type=x=" + type)
                .assertExitCode(0);
        assertThat(queryRows("FROM t")).isEqualTo("[['2027-01-15 08:00:00'],[null]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        VARCHAR[]   | ['a\\nb']
        VARCHAR[]   | ['a', None]
        VARCHAR[]   | ['a@b.com', None]
        VARCHAR[]   | [nan, 'Z\u00fcrich']
        VARCHAR[]   | [""O'Brien"", None]
        TIMESTAMP_NS[] | ['2262-04-11 23:47:16.854775807']
        DATE[]      | [5881580-07-11]
        BIGNUM[]    | [007]
        FLOAT[]     | [131072.01]
        DOUBLE[]    | [90071992547409.93]
        TIMESTAMP[] | ['2027-01-01 41:00:00']
        """)
    void refusesNestedTextThatWouldChange(String type, String text) throws IOException {
        assertRefused(importText("t", "a.csv", "x\n\"" + text + "\"", "--type=x=" + type), "line 2: column 'x'");
    }

    @Test
    void restoresEveryPowerOfTwoFromCsvExport() {
        runJson(
                        "import",
                        database,
                        "t",
                        writeParquet(
                                "SELECT pow(2, range) AS x, [{'a': -x}] AS y, [TRY_CAST(x AS FLOAT)] AS z FROM range(-1074, 1024)",
                                ""))
                .assertExitCode(0);
        Path file = directory.resolve("export.csv");
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        runJson("import", database, "t", file).assertExitCode(0);
        assertThat(queryRows("SELECT x FROM t GROUP BY x, y, z HAVING count(*) <> 2"))
                .isEqualTo("[]");
    }

    @Test
    void refusesCsvExportOfJsonNullBesideUnion() {
        Path file = directory.resolve("a.arrow");
        runJson("sql", database, "SELECT {'u': union_value(n := 1), 'j': 'null'::JSON} AS x", "--file", file)
                .assertExitCode(0);
        runJson("import", database, "t", file).assertExitCode(0);
        assertThat(runJson("export", database, "t", "--file", directory.resolve("a.csv"))
                        .parseJson(1)
                        .get("message")
                        .asText())
                .contains("column 'x' has the JSON value null");
    }

    @Test
    void appliesDateFormatToAllTextAndOnlyToText() throws IOException {
        assertRefused(
                importText("t", "a.csv", "x\n2027-01-08\n2027-01-25", "--type=x=DATE", "--date-format=%Y-%d-%m"),
                "line 3: column 'x'");
        runJson(
                        "import",
                        database,
                        "t",
                        writeParquet("SELECT DATE '2027-01-08' AS x", ""),
                        "--type=x=TIMESTAMP",
                        "--date-format=%Y-%d-%m")
                .assertExitCode(0);
        assertThat(queryRows("FROM t")).isEqualTo("[['2027-01-08 00:00:00']]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'infinity'::TIMESTAMP_NS", "['-infinity'::TIMESTAMPTZ_NS]"})
    void refusesEndsOfNanosecondRangeFromOtherPrograms(String value) {
        assertRefused(importValue(value, "VARCHAR"), "column 'x' has the first or the last time");
    }

    @ParameterizedTest
    @ValueSource(strings = {"period.parquet", "period.arrow"})
    void refusesOrdinalsOfPeriods(String name) throws IOException {
        assertRefused(importBytes(name, readResource(name)), "column 'x' has the Arrow extension type pandas.period");
    }

    /** The stream has five BIGINT values, of which one is null. Each case changes the first such number of its batch. */
    @ParameterizedTest
    @CsvSource({"5, 1", "5, 7", "40, 8", "1, 0"})
    void refusesArrowBatchWithWrongLength(long original, byte changed) throws IOException {
        byte[] content = readResource("five_values.arrows");
        int batchOffset = 8 + Byte.toUnsignedInt(content[4]);
        content[
                batchOffset
                        + Bytes.indexOf(
                                Arrays.copyOfRange(content, batchOffset, content.length),
                                Longs.toByteArray(Long.reverseBytes(original)))] = changed;
        assertRefused(importBytes("a.arrows", content), "invalid Arrow data: column 'x' has");
    }

    @Test
    void refusesFileThatIsReplacedDuringImport() throws IOException {
        Path file = writeParquet("SELECT 1 AS x", "");
        try (SqlSession session = SqlSession.openAsync().join();
                VarveClient client = connectClient()) {
            Importer importer = new Importer(session, List.of(file.toString()), new ImportOptions());
            Files.move(file, directory.resolve("previous"));
            writeParquet("SELECT 2 AS x", "");
            Table table = new Table(client.getDatabase(database), "t");
            assertThatThrownBy(() -> importer.appendFiles(
                            Optional.empty(), schema -> table.newAppender(schema, null), bytes -> {}))
                    .hasMessageContaining("the file changed during the import");
        }
    }

    @Test
    void readsDictionaryDeltasOfArrowFile() throws IOException {
        importBytes("a.arrow", readResource("dictionary_delta.arrow")).assertExitCode(0);
        assertThat(queryRows("FROM t")).isEqualTo("[['a'],['b']]");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5000})
    void infersNoDoubleThatRoundsAnInteger(int rowCount) throws IOException {
        importText("t", "a.csv", "x\n" + "1.5\n".repeat(rowCount) + "1234567890123456800")
                .assertExitCode(0);
        assertThat(listTypes("t")).containsExactly("DECIMAL(38,1)");
    }

    @Test
    void readsNanosecondsWithOffset() throws IOException {
        String text = "x\n08.01.2027 12:00:00.123456789 +0100";
        String format = "--date-format=%d.%m.%Y %T.%n %z";
        assertRefused(importText("t", "a.csv", text, format, "--type=x=TIMESTAMPTZ"), "line 2: column 'x'");
        importText("t", "a.csv", text, format, "--type=x=TIMESTAMPTZ_NS").assertExitCode(0);
        assertThat(queryRows("FROM t")).isEqualTo("[['2027-01-08 11:00:00.123456789+00']]");
    }

    @Test
    void returnsNestedNegativeZero() {
        assertThat(queryRows("SELECT ['-0.0'::DOUBLE]")).isEqualTo("[[[-0.0]]]");
    }

    @ParameterizedTest
    @CsvSource({"199.99, 199.99", "0.1, 0.1", "1234567.125, 1234567.1", "123456792, 123456792"})
    void fractionalFloatEntersDecimalByShortestText(String value, String expected) {
        importValue(value + "::DOUBLE::FLOAT", "DECIMAL(38,18)").assertExitCode(0);
        assertThat(queryRows("SELECT x = " + expected + " FROM t")).isEqualTo("[[true]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "['None', NULL, 'nan', 'NaT', '<NA>', 'None None', 'None,', $$None 'a'$$, $$b'a'$$, 'banana', 'null', '', ' a', 'a ', 'a:b', 'a\\b']",
                "{'None': 'None', 'number': 'nan'::DOUBLE, 'json': ['null'::JSON]}",
                "MAP {'None': ['nan']::VARCHAR[1], 'None,': NULL}",
                "['None'::BLOB, 'a\\x27b,'::BLOB, '\\xFF'::BLOB]",
                "['None'::ENUM('None')]",
                "['nan' || chr(11) || 'nan']",
                "MAP {['None']: union_value(text := 'None')}"
            })
    void restoresTextThatResemblesPythonFromCsvExport(String value) {
        Path arrow = directory.resolve("a.arrow");
        Path csv = directory.resolve("a.csv");
        runJson("sql", database, "SELECT " + value + " AS x", "--file", arrow).assertExitCode(0);
        runJson("import", database, "t", arrow).assertExitCode(0);
        runJson("export", database, "t", "--file", csv).assertExitCode(0);
        runJson("import", database, "t", csv).assertExitCode(0);
        assertThat(queryRows("SELECT count(x), count(DISTINCT x) FROM t")).isEqualTo("[[2,1]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        MAP(FLOAT, BIGINT)[]  | [{0.0=1, -0.0=2}]
        MAP(TIMETZ[], BIGINT) | {[12:00:00+00]=1, [12:00:00.0+00:00]=2}
        MAP(INTERVAL, BIGINT) | {1 month=1, 30 days=2}
        """)
    void refusesMapKeysThatSqlFindsEqual(String type, String text) throws IOException {
        assertRefused(importText("t", "a.csv", "x\n\"" + text + "\"", "--type=x=" + type), "'x' has a map with keys");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        VARCHAR[]         | [None]
        VARCHAR[]         | ['a,b', nan]
        VARCHAR[]         | [<NA>]
        VARCHAR[]         | [NaT]
        VARCHAR[]         | [None 'a' 'b']
        VARCHAR[]         | [None None]
        VARCHAR[]         | [np.str_('a')]
        BLOB[]            | [None]
        BLOB[]            | [b'a']
        ENUM('None')[]    | [None]
        STRUCT(a VARCHAR) | {'a': None}
        """)
    void refusesUnquotedPythonValue(String type, String text) throws IOException {
        assertRefused(importText("t", "a.csv", "x\n\"" + text + "\"", "--type=x=" + type), "as JSON, or quote");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {'a': 123456792::FLOAT}          | MAP(VARCHAR, DOUBLE)
        {'a': 0.1::DOUBLE}               | MAP(VARCHAR, FLOAT)
        {'a': [pow(2, 60)]}              | MAP(VARCHAR, BIGINT[])
        MAP {'a': pow(2, 60)}            | STRUCT(a BIGINT)
        pow(2, 60)                       | UNION(a BIGINT, b DOUBLE)
        [1152921504606847000]            | UNION(a DOUBLE[], b DATE)
        """)
    void refusesNumberThatItsTextWouldChange(String value, String type) {
        assertRefused(importValue(value, type), "column 'x'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {'a': 0.1::DOUBLE, 'b': 0.5::FLOAT, 'c': 1} | MAP(VARCHAR, DOUBLE)      | x['a']
        MAP {'a': 0.1::DOUBLE, 'b': 0.5}            | STRUCT(a DOUBLE, b FLOAT) | x.a
        0.1::DOUBLE                                 | UNION(a BIGINT, b DOUBLE, c FLOAT) | x.b
        {'a': 0.1::DOUBLE}                          | MAP(VARCHAR, DECIMAL(3,2)) | x['a']
        """)
    void keepsNumberInAnotherNestedType(String value, String type, String part) {
        importValue(value, type).assertExitCode(0);
        assertThat(queryRows("SELECT " + part + "::DOUBLE FROM t")).isEqualTo("[[0.1]]");
    }

    @Test
    void refusesFileThatChangesWhileItIsDecoded() throws IOException {
        Path file = writeFile("a.csv", "x\n1\n");
        Charset encoding = new Charset("overwriting", null) {
            @Override
            public boolean contains(Charset other) {
                return false;
            }

            @Override
            public CharsetDecoder newDecoder() {
                assertThatCode(() -> Files.writeString(file, "x\n1\n2")).doesNotThrowAnyException();
                return StandardCharsets.ISO_8859_1.newDecoder();
            }

            @Override
            public CharsetEncoder newEncoder() {
                return StandardCharsets.ISO_8859_1.newEncoder();
            }
        };
        try (SqlSession session = SqlSession.openAsync().join()) {
            assertThatThrownBy(() ->
                            new Importer(session, List.of(file.toString()), new ImportOptions().encoding(encoding)))
                    .hasMessageContaining("the file changed during the import");
        }
    }

    @Test
    void namesLineOfMapKeyInTwoSpellings() throws IOException {
        assertRefused(
                importText("t", "a.jsonl", "{\"x\":{\"a\":1,\"\\u0061\":2}}", "--type=x=MAP(VARCHAR, INTEGER)"),
                "line 1: column 'x'");
    }

    @Test
    void createsColumnsWithEqualsSignInNameOrType() {
        runJson("table", "create", database, "t", "a=b=BIGINT", "x=STRUCT(\"a=b\" BIGINT)", "it's=ENUM('=', '<=')")
                .assertExitCode(0);
        assertThat(listTypes("t")).containsExactly("BIGINT", "STRUCT(\"a=b\" BIGINT)", "ENUM('=', '<=')");
    }

    @Test
    void castOfPowerOfTwoToTextKeepsItsValue() {
        assertThat(queryRows("SELECT bool_and(pow(2, range)::VARCHAR::DOUBLE = pow(2, range)) FROM range(-1074, 1024)"))
                .isEqualTo("[[true]]");
    }

    @ParameterizedTest
    @CsvSource({
        "%H:%M %p, 01:30 PM, 13:30:00",
        "%H:%M %p, 12:30 AM, 00:30:00",
        "%H:%M %Z, 13:30 GMT+1, 12:30:00+00",
        "%H:%M %Z, 13:30 GMT-10, 23:30:00+00"
    })
    void readsUnambiguousTimeOfDay(String format, String text, String expected) throws IOException {
        importText("t", "a.csv", "x\n09.01.2027 " + text, "--date-format=%d.%m.%Y " + format)
                .assertExitCode(0);
        assertThat(queryRows("SELECT x = '2027-01-09 " + expected + "' FROM t")).isEqualTo("[[true]]");
    }

    private static byte[] readResource(String name) throws IOException {
        return Resources.toByteArray(Resources.getResource("typed-files/" + name));
    }

    private CommandResult importBytes(String name, byte[] content, String... options) throws IOException {
        return runJson(Stream.concat(
                        Stream.of("import", database, "t", Files.write(directory.resolve(name), content)),
                        Stream.of(options))
                .toArray());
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
