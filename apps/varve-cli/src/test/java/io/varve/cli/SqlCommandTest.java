package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlCommandTest extends TableCommandTestBase {
    @BeforeEach
    void importThreeBlocks() throws IOException {
        for (String rows :
                List.of("1,a,2024-01-01\n2,,2024-01-02", "3,c,2024-02-01\n4,d,2024-02-02", "5,e,2024-03-01")) {
            importText("t", "t.csv", "id,name,day\n" + rows).assertExitCode(0);
        }
    }

    @Test
    void scansOneVersionRepeatedly() {
        String sql = "SELECT count(*), (SELECT max(id) FROM t) FROM t a JOIN t b ON a.id <= b.id; -- comment";

        assertThat(queryRows(sql)).isEqualTo("[[15,5]]");
        assertThat(queryRows(sql, "--at-version=1", "--store=" + storeUri)).isEqualTo("[[3,2]]");
        assertThat(
                        queryRows(
                                "WITH RECURSIVE r(n) AS (SELECT 1::BIGINT UNION ALL SELECT id FROM t, r WHERE id = n + 1) SELECT max(n) FROM r"))
                .isEqualTo("[[5]]");
        assertThat(queryRows("SHOW TABLES")).isEqualTo("[['t']]");
        assertThat(queryRows("SELECT id, id FROM t ORDER BY 1 DESC LIMIT 2")).isEqualTo("[[5,5],[4,4]]");
    }

    @Test
    void reportsScannedBytes() {
        long allBytes = getScannedBytes("FROM t");
        assertThat(allBytes)
                .isEqualTo(runJson("table", "describe", database, "t")
                        .parseJson(0)
                        .get("stored_bytes")
                        .asLong());
        assertThat(getScannedBytes("WITH c AS (FROM t) FROM c JOIN range(9) ON range = id WHERE id IN (4, 5)"))
                .isBetween(1L, allBytes - 1);
        assertThat(getScannedBytes("SELECT count(*) FROM t")).isZero();
    }

    private long getScannedBytes(String sql) {
        return runJson("sql", database, sql).parseJson(0).get("scanned_bytes").asLong();
    }

    @Test
    void prunesWithoutChangingResults() {
        for (String predicate : List.of(
                "id >= 2.5",
                "3 > id",
                "id = 1 OR id = 5",
                "id NOT BETWEEN 2 AND 4",
                "NOT id > 2",
                "name >= 'c' AND t.id < 5",
                "day = '2024-02-02 10:00:00'",
                "day < TIMESTAMP '2024-02-01 10:00:00'",
                "day >= DATE '2024-02-02'",
                "name = 'C' COLLATE nocase")) {
            assertThat(queryRows("FROM t WHERE " + predicate))
                    .as(predicate)
                    .isNotEqualTo("[]")
                    .isEqualTo(queryRows("FROM (FROM t LIMIT 100) t WHERE " + predicate));
        }
        assertThat(queryRows("SELECT (SELECT count(*) FROM t) FROM t WHERE id = 5"))
                .isEqualTo("[[5]]");
        assertThat(queryRows("SELECT count(*) FROM t x(a, b, name) WHERE name = '2024-03-01'"))
                .isEqualTo("[[1]]");
    }

    @Test
    void deniesWritesAndFileAccess() throws IOException {
        Path output = directory.resolve("output.csv");
        for (String sql :
                List.of("DELETE FROM t", "COPY t TO '" + output + "'", "SELECT 1; SELECT 2", "SET threads = 1")) {
            assertThat(runJson("sql", database, sql).assertExitCode(1).stderr()).contains("read-only");
        }
        Path file = writeFile("private.csv", "a\n1\n");

        assertThat(runJson("sql", database, "FROM read_csv('" + file + "')")
                        .assertExitCode(1)
                        .stderr())
                .contains("Permission Error");
        assertThat(output).doesNotExist();
        assertThat(
                        queryRows(
                                "SELECT current_setting('enable_external_access'), current_setting('autoinstall_known_extensions')"))
                .isEqualTo("[[false,false]]");
    }

    @Test
    void failsIfTheQueryFailsAfterItsFirstRows() {
        assertThat(runJson("sql", database, "SELECT if(range < 2000000, 1, error('late failure')) FROM range(2000001)")
                        .assertExitCode(1)
                        .stderr())
                .contains("late failure");
    }

    @Test
    void acceptsAnyNames() throws IOException {
        importText("売上 \"a\".b'", "q.csv", "\"é \"\"x\"\"\",o'k\n1,2\n").assertExitCode(0);
        importText("T", "q.csv", "id\n9\n").assertExitCode(0);

        assertThat(queryRows("SELECT \"é \"\"x\"\"\" + \"o'k\" FROM \"売上 \"\"a\"\".b'\""))
                .isEqualTo("[[3]]");
        assertThat(queryRows("FROM T")).isEqualTo("[[9]]");
        runJson("sql", database, "FROM T a, t b").assertExitCode(1);
    }

    @Test
    void deletesFromAffectedBlocksAndCompacts() {
        assertThat(runJson("delete", database, "t", "--where", "name < 'c'", "--dry-run")
                        .parseJson(0)
                        .get("row_count")
                        .intValue())
                .isEqualTo(1);
        JsonNode deleted =
                runJson("delete", database, "t", "--where", "name < 'c'").parseJson(0);

        assertThat(deleted.toString())
                .isEqualTo(
                        "{\"version\":4,\"removed_blocks\":1,\"added_blocks\":1,\"row_count\":1,\"replayed\":false}");
        for (String predicate : List.of(
                "id = (SELECT max(id) FROM t)", "row_number() OVER () = 1", "false) OR (true", "true LIMIT 1")) {
            runJson("delete", database, "t", "--where", predicate).assertExitCode(1);
        }
        assertThat(runJson("compact", database)
                        .parseJson(0)
                        .get("removed_blocks")
                        .intValue())
                .isEqualTo(3);
        assertThat(runJson("compact", database).parseJson(0).get("version").intValue())
                .isEqualTo(5);
        assertThat(queryRows("SELECT id FROM t")).isEqualTo("[[3],[4],[5],[2]]");
    }

    @Test
    void explainsRawTablesAndDropsTables() throws IOException {
        runJson("commit", database, "--table=raw", "--add", writeFile("raw", "bytes"))
                .assertExitCode(0);

        assertThat(runJson("sql", database, "FROM raw").assertExitCode(1).stderr())
                .contains("raw blocks");
        assertThat(importText("raw", "t.csv", "a\n1\n").assertExitCode(1).stderr())
                .contains("raw blocks");
        runJson("table", "drop", database, "raw").assertExitCode(0);
        runJson("table", "drop", database, "raw").assertExitCode(1);
        assertThat(runJson("table", "list", database).parseJson(0).findValuesAsText("name"))
                .containsExactly("t");
    }

    @Test
    void refusesRawCommitThatWouldMakeTypedTableUnreadable() throws IOException {
        CommandResult result = runJson("commit", database, "--table", "t", "--add", writeFile("more.csv", "id\n6\n"));

        assertThat(result.parseJson(1).get("message").asText()).contains("varve import");
        assertThat(queryRows("SELECT count(*) FROM t")).isEqualTo("[[5]]");
    }

    @Test
    void refusesBlockApiWritesThatIgnoreTheSchema() {
        try (VarveClient client = connectClient()) {
            Database target = client.getDatabase(database);
            long version = target.getSnapshot().getVersion();
            assertRawWritesRefused(target);
            target.newCommit().truncateTable("t").commit();
            assertRawWritesRefused(target);

            target.newCommit().dropTable("t").commit();
            target.newCommit().addBlock("t", new byte[1]).commit();
            target.newCommit().addBlock("t", new byte[1]).commit();

            target.newRestore(version).commit();
            assertRawWritesRefused(target);
        }

        assertThat(queryRows("SELECT sum(id) FROM t")).isEqualTo("[[15]]");
    }

    private static void assertRawWritesRefused(Database target) {
        try (Transaction transaction = target.beginTransaction()) {
            transaction.stageBlock("t", new byte[1]);
            for (CommitBuilder commit : List.of(
                    target.newCommit().addBlock("t", new byte[1]),
                    target.newCommit().setTableMetadata("t", new byte[1]),
                    transaction.newCommit())) {
                assertThatThrownBy(commit::commit)
                        .isInstanceOf(RejectedException.class)
                        .hasMessageContaining("has a schema");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"arrow", "parquet"})
    void writesTypedResults(String format) throws IOException {
        String query =
                "SELECT sum(id) AS a, [DATE '2027-01-08'] AS a, NULL AS n, union_value(k := INTERVAL 1 MICROSECOND) AS u FROM t;";
        Path file = Files.write(
                directory.resolve("result." + format),
                runJson("sql", database, query, "--format", format)
                        .assertExitCode(0)
                        .stdout()
                        .toByteArray());
        runJson("import", database, "result", file).assertExitCode(0);

        assertThat(listTypes("result")).containsExactly("DECIMAL(38,0)", "DATE[]", "VARCHAR", "UNION(k INTERVAL)");
        assertThat(queryRows("FROM result")).isEqualTo("[[15,['2027-01-08'],null,'00:00:00.000001']]");
    }

    @Test
    void writesCsvResultsAndOpensNoOtherFile() throws IOException {
        Path file = directory.resolve("result.csv");
        runJson("sql", database, "SELECT sum(id) AS s, '=1+1' AS f FROM t", "--file", file)
                .assertExitCode(0);

        assertThat(file).hasContent("\"s\",\"f\"\n15,'=1+1\n");
        runJson("sql", database, "FROM read_csv('" + file + "')", "--format=csv")
                .assertExitCode(1);
    }
}
