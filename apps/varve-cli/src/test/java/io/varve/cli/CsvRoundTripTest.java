package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.sql.internal.query.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRoundTripTest extends TableCommandTestBase {
    /** A larger file is parsed by more than one thread. */
    private static final long RANGE_BYTES = 8 << 20;

    private static final List<String> TOKENS = List.of(
            "a", "1", "1.500", "3,5", " ", ",", ";", "\t", "|", "\"", "'", "'", "=", "+", "-", "@", "＝", "\n", "\r",
            "%", "\\", "😀", "\ufeff", "sep=", "NULL");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void restoresGeneratedNamesAndText(int seed) throws IOException {
        Random random = new Random(seed);
        List<String> names = IntStream.rangeClosed(0, seed % 3)
                .mapToObj(index -> generateText(random, 3) + "c" + index + generateText(random, 3))
                .toList();
        List<Map<String, String>> rows = new ArrayList<>();
        while (rows.size() < 500) {
            Map<String, String> row = new LinkedHashMap<>();
            names.forEach(name -> row.put(name, random.nextInt(12) == 0 ? null : generateText(random, 5)));
            rows.add(row);
        }
        importText("t", "t.json", new ObjectMapper().writeValueAsString(rows)).assertExitCode(0);

        String option = "--exact-text=" + (seed % 4 == 3);
        importText("u", "u.csv", exportTable("t", option), option).assertExitCode(0);

        assertThat(exportTable("u", "--format=jsonl")).isEqualTo(exportTable("t", "--format=jsonl"));
    }

    @Test
    void restoresGeneratedValuesOfEachTypeFromParallelRanges() throws IOException {
        List<String> values = List.of(
                "range",
                "h % 2 = 0",
                "(h % 256 - 128)::TINYINT",
                "(h - 9223372036854775808)::BIGINT",
                "h::UBIGINT",
                "((h % 2000000 - 1000000) * 0.001)::DECIMAL(9,3)",
                "(h || '.' || h % 1000000)::DECIMAL(38,10)",
                "((h % 2001 - 1000) * pow(7, h % 60 - 30))::FLOAT",
                "(h % 2001 - 1000) * pow(7, h % 600 - 300)",
                "DATE '1900-01-01' + (h % 99999)::INT",
                "make_timestamp((h % 4000000000000000)::BIGINT)",
                "make_timestamp((h % 4000000000000000)::BIGINT)::TIMESTAMPTZ",
                "make_timestamp_ns((h % 4000000000000000000)::BIGINT)",
                "make_timestamp((h % 4000000000000000)::BIGINT)::TIME",
                "md5(h::VARCHAR)::UUID",
                "unhex(md5(h::VARCHAR))",
                "chr((1 + h % 127)::INT) || '12 Elm Street, \"3\"' || chr(10) || 'Oslo, Norway' || chr((1 + h % 13)::INT)");
        Path source = directory.resolve("t.parquet");
        try (SqlSession session = SqlSession.openAsync().join()) {
            session.execute(
                    "COPY (SELECT %s FROM (SELECT range, hash(range + 42)::HUGEINT AS h FROM range(40000))) TO '%s'"
                            .formatted(
                                    IntStream.range(0, values.size())
                                            .mapToObj(index ->
                                                    "if(hash(h + %1$s) %% 9 = 0 OR h %% 997 = 0, NULL, %2$s) AS c%1$s"
                                                            .formatted(index, values.get(index)))
                                            .collect(Collectors.joining(", ")),
                                    source));
        }
        runJson("import", database, "t", source).assertExitCode(0);

        assertLargeRoundTrip();
    }

    @Test
    void restoresMultilineFieldsWhoseLinesResembleRows() throws IOException {
        String rows = IntStream.range(0, 300_000)
                .mapToObj(id -> "{\"c0\":" + id + ",\"c1\":\"12 Elm Street, Flat 3\\nOslo, Norway\"}\n")
                .collect(Collectors.joining());
        importText("t", "t.jsonl", rows).assertExitCode(0);

        assertLargeRoundTrip();
    }

    @Test
    void restoresOneColumnOfDelimitedText() throws IOException {
        importText("t", "t.jsonl", "{\"v\":\"a;b\"}\n{\"v\":\"c;d\"}").assertExitCode(0);

        importText("u", "u.csv", exportTable("t", "--format=csv")).assertExitCode(0);

        assertThat(queryRows("FROM u")).isEqualTo("[['a;b'],['c;d']]");
    }

    @Test
    void restoresColumnThatIsNamedLikeDeclarationOfDelimiter() throws IOException {
        importText("t", "t.jsonl", "{\"sep=;\":\"a\"}\n{\"sep=;\":\"b\"}").assertExitCode(0);

        importText("u", "u.csv", exportTable("t", "--format=csv")).assertExitCode(0);

        assertThat(queryRows("SELECT \"sep=;\" FROM u")).isEqualTo("[['a'],['b']]");
    }

    @Test
    void restoresMapKeysThatDifferInUnicodeWhitespace() throws IOException {
        Path file = directory.resolve("t.arrow");
        runJson("sql", database, "SELECT map(['a', 'a' || chr(8232)], [1, 2]) AS m", "--file", file)
                .assertExitCode(0);
        runJson("import", database, "t", file).assertExitCode(0);

        importText("t", "t.csv", exportTable("t", "--format=csv")).assertExitCode(0);

        assertThat(queryRows("SELECT count(*), count(DISTINCT m) FROM t")).isEqualTo("[[2,1]]");
    }

    @Test
    void exportsTheHeaderOfAnEmptyTable() throws IOException {
        importText("t", "t.csv", "a,b\n").assertExitCode(0);

        assertThat(exportTable("t", "--format=csv")).isEqualTo("a,b\n");
    }

    @Test
    void escapesFormulasUnlessTextIsExact() throws IOException {
        String exact = "=name,n\n=1+1,-1\n+49,-2\n-x,-3\n@a,-4\n'=1,-5\n'a,-6\n =1,-7\n";
        String escaped = "\"'=name\",\"n\"\n'=1+1,-1\n'+49,-2\n'-x,-3\n'@a,-4\n''=1,-5\n'a,-6\n' =1,-7\n";

        importText("t", "t.csv", exact, "--exact-text").assertExitCode(0);
        importText("u", "u.csv", escaped).assertExitCode(0);

        assertThat(exportTable("t", "--format=csv")).isEqualTo(escaped);
        assertThat(exportTable("t", "--exact-text")).isEqualTo(exact);
        assertThat(exportTable("u", "--exact-text")).isEqualTo(exact);
    }

    /** Copies the table t, whose columns are c0, c1 and so on, through a CSV file. */
    private void assertLargeRoundTrip() throws IOException {
        Path file = directory.resolve("export.csv");
        runJson("export", database, "t", "--file", file).assertExitCode(0);
        List<String> types = listTypes("t");
        List<Object> arguments = new ArrayList<>(List.of("import", database, "u", file));
        IntStream.range(0, types.size()).forEach(index -> arguments.add("--type=c" + index + "=" + types.get(index)));

        runJson(arguments.toArray()).assertExitCode(0);

        assertThat(Files.size(file)).isGreaterThan(RANGE_BYTES);
        assertThat(queryRows("(FROM t EXCEPT ALL FROM u) UNION ALL (FROM u EXCEPT ALL FROM t) LIMIT 3"))
                .isEqualTo("[]");
    }

    private String exportTable(String table, String option) {
        return runJson("export", database, table, option)
                .assertExitCode(0)
                .stdout()
                .toStringUtf8();
    }

    private static String generateText(Random random, int tokenCountBound) {
        return random.ints(random.nextInt(tokenCountBound), 0, TOKENS.size())
                .mapToObj(TOKENS::get)
                .collect(Collectors.joining());
    }
}
