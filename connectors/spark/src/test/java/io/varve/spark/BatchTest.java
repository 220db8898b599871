package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.localcluster.Polling;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTest extends SparkTestBase {
    private static final String ALL_ROWS = "SELECT * FROM t ORDER BY id";

    @Test
    void readFollowsUpsertsAndSchemaChanges() {
        Table table = new Table(varve.database, "t");
        varve.appendRows("t", "SELECT i::INTEGER AS id, 'a' || i AS a, 'b' || i AS b, i AS c FROM range(500) r(i)");
        varve.upsertRows("t", "SELECT (i * 90)::INTEGER AS id, 'new' AS a, 'new' AS b, -i AS c FROM range(7) r(i)");
        assertSameResult(ALL_ROWS);
        assertSameResult("SELECT count(*) FROM t");

        table.renameColumn("a", "swap", WriteOptions.DEFAULT);
        table.renameColumn("b", "a", WriteOptions.DEFAULT);
        table.widenColumn("id", ColumnType.BIGINT, WriteOptions.DEFAULT);
        table.dropColumn("c", WriteOptions.DEFAULT);
        table.addColumn(new Column("c", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        spark.writeRows("SELECT 'spark' AS A, 'late' AS c, 4000000000 AS ID", "append", varve.getOptions("t"));
        assertSameResult(ALL_ROWS);
        assertSameResult("SELECT * FROM t WHERE id = 90 OR a = 'spark' OR a LIKE 'b49%' ORDER BY id");
        assertThat(varve.runQuery("SELECT a, c FROM t WHERE id > 1000")).containsExactly(List.of("spark", "late"));
    }

    @Test
    void viewKeepsItsVersion() {
        varve.appendRows("t", "SELECT 1 AS id");
        varve.database.createTag("first", 1);
        spark.loadTable("t", varve.getOptions("t"));
        varve.appendRows("t", "SELECT 2 AS id");
        assertThat(spark.runQuery("SELECT sum(id) FROM t")).containsExactly(List.of("1"));
        spark.writeRows("SELECT 4 AS id", "append", varve.getOptions("t"));
        assertThat(spark.runQuery("SELECT sum(id) FROM t")).containsExactly(List.of("1"));

        for (Map.Entry<String, String> sum : Map.of("2", "3", "first", "1").entrySet()) {
            spark.loadTable("t", varve.getOptions("t", "version", sum.getKey()));
            assertThat(spark.runQuery("SELECT sum(id) FROM t")).containsExactly(List.of(sum.getValue()));
        }
        assertRefused(() -> spark.runQuery("INSERT INTO t VALUES (8)"), "A write takes none of the options");
        varve.database.expireVersions(3);
        assertRefused(() -> spark.loadTable("t", varve.getOptions("t", "version", "2")), "VersionExpiredException");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "id INT"})
    void viewTakesNoInsert(String schema) {
        varve.appendRows("t", "SELECT 1 AS id");
        spark.loadTable("t", schema, varve.getOptions("t"));
        assertRefused(() -> spark.runQuery("INSERT OVERWRITE t VALUES (2)"), "takes no INSERT");
        assertRefused(() -> spark.runQuery("INSERT INTO t VALUES (4)"), "takes no INSERT");
    }

    @Test
    void frameWithAGivenSchemaKeepsTheVersionOfItsLoad() {
        varve.appendRows("t", "SELECT 1 AS id");
        spark.loadTable("t", "id INT", varve.getOptions("t"));
        varve.appendRows("t", "SELECT 2 AS id");
        assertThat(spark.runQuery("SELECT sum(id) FROM t")).containsExactly(List.of("1"));
    }

    @Test
    void changesNeedTheirColumn() {
        varve.appendRows("t", "SELECT 1 AS id");
        varve.upsertRows("t", "SELECT 1 AS id");
        spark.loadTable("t", "id INT", varve.getOptions("t", "changes", "true", "fromVersion", "1"));
        assertRefused(() -> spark.runQuery("SELECT * FROM t"), "needs the column '_change'");
    }

    /** Such content takes other functions of zstd, which is Spark's version of that library. */
    @Test
    void rowCanExceedTheUsualSizeOfABlock() {
        spark.writeRows("SELECT 1 AS id, repeat('varve', 2000000) AS text", "append", varve.getOptions("t"));
        varve.appendRows("t", "SELECT 2 AS id, repeat('spark', 2000000) AS text");
        assertSameResult("SELECT md5(text) FROM t ORDER BY id");
        assertRefused(
                () -> spark.writeRows(
                        "SELECT array_join(transform(sequence(1, 300000), i -> md5(string(i))), '') AS text",
                        "append",
                        varve.getOptions("t")),
                "limit");
    }

    @Test
    void scanFetchesOnlyItsBlocksAndColumns() {
        spark.writeRows(
                "SELECT id, int(id / 20000) AS day, string(100 + int(id / 20000)) || id AS name, md5(string(id)) AS payload"
                        + " FROM range(0, 200000, 1, 10)",
                "append",
                varve.getOptions("t"));
        assertThat(varve.runQuery("SELECT id FROM t LIMIT 1 OFFSET 150000")).containsExactly(List.of("150000"));
        varve.appendRows("days", "SELECT i::INTEGER AS day, 'day-' || i AS label FROM range(10) r(i)");
        spark.loadTable("days", varve.getOptions("days"));
        long tableBytes = TableSnapshot.open(varve.database.getSnapshot(), "t")
                .computeSize()
                .storedBytes();

        assertThat(measureBytes("SELECT max(payload), max(name), max(id), max(day) FROM t"))
                .isEqualTo(tableBytes);
        assertThat(measureBytes("SELECT count(*) FROM t")).isZero();
        assertThat(measureBytes("SELECT sum(day) FROM t")).isBetween(1L, tableBytes / 100);
        for (String predicate :
                List.of("day = 3", "id BETWEEN 45000 AND 50000", "day IN (3, 77)", "name LIKE '103%'")) {
            assertThat(measureBytes("SELECT max(payload), count(*) FROM t WHERE " + predicate))
                    .as(predicate)
                    .isBetween(1L, tableBytes / 9);
        }
        assertThat(measureBytes("SELECT max(payload) FROM t JOIN days USING (day) WHERE label = 'day-4'"))
                .isBetween(1L, tableBytes / 9);
        assertThat(measureBytes("SELECT count(payload) FROM (SELECT * FROM t LIMIT 10)"))
                .isBetween(1L, tableBytes / 2);
        assertSameResult("SELECT count(*) FROM (SELECT * FROM t LIMIT 150000)");
        assertSameResult("SELECT count(*) FROM (SELECT * FROM t WHERE id % 1000 = 7 LIMIT 150)");
        assertSameResult("SELECT count(*) FROM t WHERE NOT (day = 3) OR id < 5");
    }

    @Test
    void stringsWithACollationOrInvalidBytesSkipNoBlock() {
        varve.appendRows("t", "SELECT 'A' AS name");
        varve.appendRows("t", "SELECT chr(1114111) AS name");
        spark.loadTable("t", varve.getOptions("t"));
        assertThat(spark.runQuery("SELECT count(*) FROM t WHERE name = 'a' COLLATE UTF8_LCASE"))
                .containsExactly(List.of("1"));
        assertThat(spark.runQuery("SELECT count(*) FROM t WHERE name < string(x'FF')"))
                .containsExactly(List.of("2"));
    }

    @Test
    void batchOfChangesHasDeletesAndInserts() {
        varve.appendRows("t", "SELECT i AS id, 'old' AS state FROM range(3) r(i)");
        varve.upsertRows("t", "SELECT 1::BIGINT AS id, 'new' AS state");
        spark.loadTable("t", varve.getOptions("t", "changes", "true", "fromVersion", "1"));
        assertThat(spark.runQuery("SELECT * FROM t"))
                .containsExactly(List.of("delete", "2", "1", "old"), List.of("insert", "2", "1", "new"));
    }

    @Test
    void retriedTaskAddsItsRowsOnce() throws IOException {
        Path gate = directory.resolve("gate");
        String sql = """
                SELECT id, repeat(md5(string(id)), 30) AS payload FROM range(0, 30000, 1, 1)
                WHERE CASE WHEN attempt_number() = 0 THEN if(id < 29000, true, raise_error('Injected failure'))
                           ELSE id > 0 OR await_file('%s') END
                """.formatted(gate);
        CompletableFuture<Void> write =
                CompletableFuture.runAsync(() -> spark.writeRows(sql, "append", varve.getOptions("t")));
        Polling.waitUntil(
                "the failed attempt has staged a block",
                Duration.ofMinutes(2),
                () -> write.isDone()
                        || varve.database.listTransactions().toList().stream().anyMatch(open -> open.blockCount() > 0));
        Files.createFile(gate);
        write.join();

        assertThat(varve.getVersion()).isEqualTo(1);
        assertThat(varve.runQuery("SELECT count(*), count(DISTINCT id) FROM t"))
                .containsExactly(List.of("30000", "30000"));
    }

    @Test
    void nullsAndNestedValuesSurviveTheReuseOfATasksBuffer() {
        String rows = """
                SELECT id, if(id % 3 = 0, NULL, repeat('é', int(id % 7))) AS text, if(id % 7 = 0, NULL, id % 2 = 0) AS flag,
                    if(id % 11 = 0, NULL, transform(sequence(0, id % 4), i -> if(i = 1, NULL, named_struct('a', string(i + id))))) AS list,
                    if(id % 13 = 0, NULL, map(id, if(id % 3 = 1, NULL, array(id * 0.25)))) AS lookup
                FROM range(0, 13000, 1, 1)
                """;
        spark.writeRows(rows, "append", varve.getOptions("t"));
        spark.loadTable("t", varve.getOptions("t"));
        String select = "SELECT to_json(struct(*)) FROM ";
        assertThat(spark.runQuery(select + "t")).hasSize(13_000).isEqualTo(spark.runQuery(select + "(" + rows + ")"));
    }

    @Test
    void failedJobHasNoEffect() {
        varve.appendRows("t", "SELECT 1::BIGINT AS id");
        assertRefused(
                () -> spark.writeRows(
                        "SELECT id FROM range(0, 100, 1, 4) WHERE if(id < 99, true, raise_error('Injected failure'))",
                        "overwrite",
                        varve.getOptions("t")),
                "Injected failure");
    }

    @Test
    void overwriteCanReadItsOwnTable() {
        varve.appendRows("t", "SELECT i AS id, 'kept' AS note FROM range(3) r(i)");
        spark.loadTable("t", varve.getOptions("t"));
        spark.writeRows("SELECT id + 10 AS id FROM t", "overwrite", varve.getOptions("t", "message", "Shift"));
        assertThat(varve.runQuery("SELECT sum(id), count(note) FROM t")).containsExactly(List.of("33", "0"));
        assertThat(varve.database.listHistory().toList().get(0).message()).isEqualTo("Shift");

        spark.writeRows("SELECT id FROM t WHERE false", "overwrite", varve.getOptions("t"));
        assertSameResult("SELECT count(*) FROM t");
        assertThat(varve.runQuery(ALL_ROWS)).isEmpty();
    }

    @Test
    void jobWithAKeyAppliesOnce() {
        Map<String, String> options = varve.getOptions("t", "idempotencyKey", "job-1");
        spark.writeRows("SELECT id FROM range(0, 100, 1, 2)", "append", options);
        spark.writeRows("SELECT id FROM range(99, -1, -1, 3)", "append", options);
        assertThat(varve.getVersion()).isEqualTo(1);
        assertRefused(() -> spark.writeRows("SELECT id FROM range(1, 101)", "append", options), "with other arguments");
    }

    @Test
    void invalidUseIsRefused() {
        varve.appendRows("t", "SELECT 1 AS id");
        varve.database.newCommit().addBlock("raw", new byte[1]).commit();
        assertRefused(() -> spark.loadTable("t", varve.getOptions("t", "verison", "1")), "'verison' is unknown");
        assertRefused(() -> spark.loadTable("t", varve.getOptions("")), "'table' is missing");
        assertRefused(() -> spark.loadTable("t", varve.getOptions("T")), "NotFoundException");
        assertRefused(() -> spark.loadTable("t", varve.getOptions("raw")), "raw blocks");
        assertRefused(() -> spark.writeRows("SELECT 1 AS id", "append", varve.getOptions("raw")), "raw blocks");
        assertRefused(() -> spark.writeRows("SELECT 1 AS other", "append", varve.getOptions("t")), "no column 'other'");
        assertRefused(() -> spark.writeRows("SELECT 1 AS id, 2 AS ID", "append", varve.getOptions("u")), "ID");
        spark.loadTable("t", "id STRING", varve.getOptions("t"));
        assertRefused(() -> spark.runQuery("SELECT * FROM t"), "Column 'id' has the type INTEGER");
    }

    @Test
    void tokenIsRequiredAndStaysOutOfPlans() throws IOException {
        varve.appendRows("t", "SELECT 1 AS id");
        Map<String, String> options = varve.getOptions("t");
        String token = Files.readString(Path.of(options.remove("tokenFile"))).strip();
        assertRefused(() -> spark.loadTable("t", options), "token");

        options.put("token", token);
        spark.loadTable("t", options);
        assertThat(spark.runQuery("SELECT * FROM t")).containsExactly(List.of("1"));
        spark.runQuery("CREATE TABLE with_token USING varve OPTIONS (" + formatOptions(options) + ")");
        assertThat(spark.runQuery("EXPLAIN EXTENDED INSERT INTO with_token SELECT * FROM t")
                        .toString())
                .contains("BatchScan")
                .doesNotContain(token);
        spark.runQuery("DROP TABLE with_token");
    }

    private long measureBytes(String sql) {
        spark.takeCounters();
        assertSameResult(sql);
        return spark.takeCounters().fetchedBytes();
    }
}
