package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpsertCommandTest extends TableCommandTestBase {
    @Test
    void upsertsByCompositeKeyOnce() throws IOException {
        importRows("a,b,n\nx,yz,1\nxy,z,2\n", "--upsert-key", "a,b").assertExitCode(0);

        for (boolean isReplay : List.of(false, true)) {
            JsonNode result = importRows("n,B,a\n3,z,xy\n4,z,x\n", "--upsert-key", "A,b", "--idempotency-key", "job")
                    .parseJson(0);
            assertThat(result.get("replayed").asBoolean()).isEqualTo(isReplay);
            assertThat(result.get("replaced_row_count").asLong()).isOne();
        }
        assertThat(queryRows("SELECT list(n ORDER BY n) AS n FROM t")).contains("[1,3,4]");
    }

    @Test
    void refusesFileThatLacksAColumnOfAnother(@TempDir Path inputDirectory) throws IOException {
        importRows("id,name,email\n1,a,a@x\n").assertExitCode(0);
        Path partial = Files.writeString(inputDirectory.resolve("partial.csv"), "id,name\n1,b\n");

        assertThat(importRows("id,name,email\n2,c,c@x\n", partial.toString(), "--upsert-key", "id")
                        .assertExitCode(1)
                        .stderr())
                .contains("partial.csv", "lacks column 'email'");
        assertThat(queryRows("FROM t")).isEqualTo("[[1,'a','a@x']]");
    }

    @Test
    void refusesJsonObjectThatLacksAKeyOfAnother() throws IOException {
        importRows("id,name,email\n1,a,a@x\n").assertExitCode(0);
        String complete = "{\"id\":2,\"name\":\"c\",\"email\":null}\n";

        assertThat(importText("t", "t.jsonl", complete + "{\"id\":1,\"name\":\"b\"}\n", "--upsert-key=id")
                        .assertExitCode(1)
                        .stderr())
                .contains("line 2", "lacks the key 'email'");
        importText("t", "t.jsonl", complete, "--upsert-key=id").assertExitCode(0);

        assertThat(queryRows("FROM t ORDER BY id")).isEqualTo("[[1,'a','a@x'],[2,'c',null]]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DOUBLE|0.0|-0.0|NaN",
                "BOOLEAN|true|true|false",
                "DECIMAL(38,2)|1.5|1.50|-1.5",
                "HUGEINT|7|7|8",
                "DATE|2027-01-01|2027-01-01|2027-01-02",
                "TIME|10:00:00|10:00:00|11:00:00",
                "TIMESTAMPTZ|2027-01-01 01:00:00+01|2027-01-01 00:00:00+00|2027-01-01 01:00:00+00",
                "UUID|00000000-0000-0000-0000-00000000000a|00000000-0000-0000-0000-00000000000a|00000000-0000-0000-0000-00000000000b",
                "VARCHAR|a-prefix-of-more-than-thirty-two-bytes-1|a-prefix-of-more-than-thirty-two-bytes-1|a-prefix-of-more-than-thirty-two-bytes-2"
            })
    void comparesKeysByValue(String type, String key, String equalKey, String otherKey) throws IOException {
        importRows("k,n\n%s,1\n%s,2\n,4\n".formatted(key, otherKey), "--type", "k=" + type)
                .assertExitCode(0);

        importRows("k,n\n%s,3\n".formatted(equalKey), "--upsert-key", "k").assertExitCode(0);

        assertThat(queryRows("SELECT list(n ORDER BY n) AS n FROM t")).contains("[2,3,4]");
    }

    @Test
    void looksUpUpsertedRowWithValuesOfSeveralWords() throws IOException {
        String header = "id,total,token,big\n";
        IntFunction<String> formatRow = id -> "%s,%1$s.50,%s,%1$s\n".formatted(id, new UUID(id, id));
        String rows = IntStream.range(0, 20_000).mapToObj(formatRow).collect(Collectors.joining());
        importRows(header + rows, "--type=total=DECIMAL(12,2)", "--type=token=UUID", "--type=big=HUGEINT")
                .assertExitCode(0);
        importRows(header + formatRow.apply(5), "--upsert-key=id").assertExitCode(0);

        assertThat(queryRows("SELECT total, token, big FROM t WHERE id = 5"))
                .isEqualTo("[[5.50,'%s',5]]", new UUID(5, 5));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "jsonl|%s|%s",
                "csv|%s[]|[%s]",
                "parquet|%s|%s",
                "parquet|MAP(VARCHAR, %s)|MAP {'home': %s}",
                "arrow|STRUCT(homes %s[])|{'homes': [%s]}"
            })
    void refusesUpsertThatLacksAFieldWithAValue(String format, String typePattern, String valuePattern) {
        runJson(
                        "table",
                        "create",
                        database,
                        "t",
                        "id=BIGINT",
                        "a=" + typePattern.formatted("STRUCT(city VARCHAR, code VARCHAR)"))
                .assertExitCode(0);
        Function<String, CommandResult> upsertValue = value -> {
            Path file = directory.resolve("rows." + format);
            runJson(
                            "sql",
                            database,
                            "SELECT 1 AS id, " + valuePattern.formatted(value) + " AS a",
                            "--format",
                            format,
                            "--file",
                            file)
                    .assertExitCode(0);
            return runJson("import", database, "t", file, "--upsert-key=id");
        };
        upsertValue.apply("{'city': 'Oslo', 'code': 'A1'}").assertExitCode(0);

        assertThat(upsertValue.apply("{'city': 'Lima'}").assertExitCode(1).stderr())
                .contains("lacks field 'code' of column 'a'");
        assertThat(queryRows("FROM t")).contains("A1");
        upsertValue.apply("{'city': 'Lima', 'code': NULL::VARCHAR}").assertExitCode(0);
        upsertValue.apply("{'city': 'Rome'}").assertExitCode(0);
        assertThat(queryRows("FROM t")).contains("Rome");
    }

    @Test
    void ordersTimesWithOffsetsAndNanoseconds() throws IOException {
        String[] options = {"--upsert-key=id", "--order-column=updated"};
        importRows("id,updated,n\n1,2027-01-08T12:00:00Z,1\n2,2027-01-08T11:00:00.000000002Z,2\n", options)
                .assertExitCode(0);
        importRows(
                        "id,updated,n\n1,2027-01-08T12:00:00.000000001Z,3\n2,2027-01-08T13:00:00.000000001+02:00,4\n",
                        options)
                .assertExitCode(0);

        assertThat(listTypes("t")).contains("TIMESTAMPTZ_NS");
        assertThat(queryRows("SELECT n FROM t ORDER BY id")).isEqualTo("[[3],[2]]");
    }

    @Test
    void refusesOrderColumnThatInferenceLeavesAsText() throws IOException {
        String rows = "id,updated\n1,01/02/2027\n1,12/31/2026\n";

        assertThat(importRows(rows, "--upsert-key=id", "--order-column=updated")
                        .assertExitCode(1)
                        .stderr())
                .contains("--type updated=VARCHAR");
        importText("u", "rows.csv", rows, "--upsert-key=id", "--order-column=updated", "--type=updated=VARCHAR")
                .assertExitCode(0);
        importRows(rows, "--upsert-key=id", "--order-column=updated", "--date-format=%m/%d/%Y")
                .assertExitCode(0);
        assertThat(queryRows("SELECT updated FROM t")).isEqualTo("[['2027-01-02']]");
    }

    @Test
    void ordersAndSortsIntegersOf128Bits() throws IOException {
        String large = "1" + "0".repeat(38);
        importRows(
                        "id,n\n1,%s\n1,5\n2,-%1$s\n2,-1\n3,18446744073709551616\n".formatted(large),
                        "--upsert-key=id",
                        "--order-column=n",
                        "--type=n=HUGEINT")
                .assertExitCode(0);
        importRows("id,n\n4,-7\n").assertExitCode(0);
        runJson("table", "set-sort-key", database, "t", "n").assertExitCode(0);
        runJson("compact", database, "t").assertExitCode(0);

        assertThat(queryRows("FROM t")).isEqualTo("[[4,-7],[2,-1],[3,18446744073709551616],[1,%s]]", large);
    }

    @Test
    void replacesMatchingRowsWithoutQuotingThePredicate() throws IOException {
        importRows("city,n\nLima,1\nOslo,2\n", "--replace-where", "city = 'Lima'")
                .assertExitCode(0);

        importRows("city,n\nOslo,3\n", "--replace-where", "city = 'Oslo'", "--idempotency-key", "job")
                .assertExitCode(0);
        importRows("city,n\nOslo,3\n", "--replace-where", "true", "--idempotency-key", "job")
                .assertExitCode(5);

        assertThat(queryRows("SELECT list(n ORDER BY n) AS n FROM t")).contains("[1,3]");
        assertThat(runJson("history", database).parseJson(0).toString()).doesNotContain("Oslo");
    }

    @Test
    void refusesBadKeysAndPredicates() throws IOException {
        importRows("k,n\n1,1\n").assertExitCode(0);

        importRows("k,n\n1,2\n1,3\n", "--upsert-key", "k").assertExitCode(1);
        importRows("k,n\n1,2\n,3\n", "--upsert-key", "k").assertExitCode(1);
        importRows("n\n2\n", "--upsert-key", "k").assertExitCode(2);
        importRows("k,n\n1,2\n", "--upsert-key", ",").assertExitCode(2);
        importRows("k,n\n1,2\n", "--upsert-key", "").assertExitCode(2);
        importRows("k,n\n1,2\n", "--upsert-key", "k", "--replace-where", "true").assertExitCode(2);
        importRows("k,n\n1,2\n", "--replace-where", "missing = 1").assertExitCode(1);

        assertThat(queryRows("SELECT list(n) AS n FROM t")).contains("[1]");
    }

    @Test
    void offsetsFenceImportsAndCommits() throws IOException {
        importRows("n\n1\n", "--advance-offset", "topic/0=0:10").assertExitCode(0);
        importRows("n\n2\n", "--advance-offset", "topic/0=0:20").assertExitCode(3);
        importRows("n\n2\n", "--advance-offset", "topic/0=10:10").assertExitCode(2);
        runJson("commit", database, "--table", "raw", "--advance-offset", "topic/0=10:30")
                .assertExitCode(0);
        runJson("offset", "set", database, "topic/0", 5, "--expected-value", 10).assertExitCode(3);
        runJson("offset", "set", database, "topic/0", 5).assertExitCode(0);

        assertThat(runJson("offset", "list", database).parseJson(0).findValuesAsText("value"))
                .containsExactly("5");
        assertThat(runJson("offset", "list", database, "--at-version", 2)
                        .parseJson(0)
                        .findValuesAsText("value"))
                .containsExactly("30");
    }

    private CommandResult importRows(String content, String... options) throws IOException {
        return importText("t", "rows.csv", content, options);
    }
}
