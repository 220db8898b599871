package io.varve.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.OffsetInfo;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Streams from the table {@code t} to the table {@code copy} of the same database. */
class StreamTest extends SparkTestBase {
    private static final String ALL_ROWS = "SELECT * FROM source";

    @BeforeEach
    void createSource() {
        appendId(1);
    }

    @Test
    void runningStreamFollowsChangesAndThenStaysIdle() {
        appendId(2);
        loadSource("changes", "true");
        spark.startStream("copy", ALL_ROWS, "append", getSinkOptions("checkpoint"));
        drainStream();
        varve.upsertRows("t", "SELECT 2 AS id, 'new' AS state");
        new Table(varve.database, "t").compactBlocks(WriteOptions.DEFAULT);
        appendId(3);
        drainStream();
        assertThat(varve.runQuery(
                        "SELECT _change, id, state, dense_rank() OVER (ORDER BY _version) FROM copy ORDER BY 4, 1, 2"))
                .containsExactly(
                        List.of("insert", "1", "old", "1"),
                        List.of("insert", "2", "old", "1"),
                        List.of("delete", "2", "old", "2"),
                        List.of("insert", "2", "new", "2"),
                        List.of("insert", "3", "old", "3"));

        // The stream has seen that these versions change nothing, so it does not need them.
        varve.appendRows("other", "SELECT 1 AS id");
        varve.appendRows("other", "SELECT 2 AS id");
        drainStream();
        drainStream();
        varve.database.expireVersions(varve.getVersion());
        appendId(4);
        drainStream();
        spark.runCommand("stop-stream", "copy", "");
        assertThat(varve.runQuery("SELECT count(*), max(id) FROM copy")).containsExactly(List.of("6", "4"));
    }

    @Test
    void repeatedEpochIsStoredOnce() throws IOException {
        copyRows("checkpoint");
        appendId(2);
        copyRows("checkpoint");
        forgetEpoch("commits/1");
        appendId(3);
        copyRows("checkpoint");
        assertCopiedIds("1,2,3");
    }

    @Test
    @ExpectedToFail(
            value = "The digest cannot tell new random values from other input",
            withExceptions = AssertionError.class)
    void repeatedEpochWithRandomValuesIsStoredOnce() throws IOException {
        String query = "SELECT id, uuid() AS state FROM source";
        loadSource();
        spark.runStream(query, "append", getSinkOptions("checkpoint"));
        forgetEpoch("commits/0");
        appendId(2);
        loadSource();

        assertThatNoException().isThrownBy(() -> spark.runStream(query, "append", getSinkOptions("checkpoint")));
        assertCopiedIds("1,2");
    }

    @Test
    void newCheckpointIsAnotherQuery() {
        copyRows("first");
        appendId(2);
        copyRows("second", "fromVersion", "1");
        appendId(3);
        copyRows("second", "fromVersion", "1");
        assertCopiedIds("1,2,3");
        copyRows("first");
        assertCopiedIds("1,2,2,3,3");
    }

    @Test
    void concurrentQueriesCreateOneTable() {
        loadSource();
        spark.startStream("copy", ALL_ROWS, "append", getSinkOptions("first"));
        spark.startStream("negated", "SELECT -id AS id, state FROM source", "append", getSinkOptions("second"));
        appendId(2);
        for (String name : List.of("copy", "negated")) {
            spark.runCommand("drain-stream", name, "");
            spark.runCommand("stop-stream", name, "");
        }
        assertCopiedIds("-2,-1,1,2");
    }

    @Test
    void outdatedCheckpointIsRefused() throws IOException {
        copyRows("checkpoint");
        for (int id = 2; id <= 3; id++) {
            appendId(id);
            copyRows("checkpoint");
        }
        for (String file : List.of("commits/2", "offsets/2", "commits/1", "offsets/1")) {
            forgetEpoch(file);
        }
        assertRefused(() -> copyRows("checkpoint"), "Epoch 1 was not stored", "already has 3 epochs");
    }

    @ParameterizedTest
    @CsvSource({"spark/, 1, '1,2,2,3'", "spark-rows/, 0, '1,2'"})
    void repeatedEpochWithOtherInputIsRefusedUntilAnOffsetIsSet(String prefix, long value, String expectedIds)
            throws IOException {
        copyRows("checkpoint");
        appendId(2);
        copyRows("checkpoint");
        forgetEpoch("commits/1");
        forgetEpoch("offsets/1");
        appendId(3);
        OffsetInfo offset =
                varve.database.getSnapshot().listOffsets(prefix).toList().get(0);
        assertRefused(
                () -> copyRows("checkpoint"), "already has it with other rows", offset.name() + " " + value + "'");
        varve.database
                .newCommit()
                .resetOffset(offset.name(), offset.value(), value)
                .commit();
        copyRows("checkpoint");
        assertCopiedIds(expectedIds);
    }

    @Test
    void repeatedEpochWithOtherRowsOfTheSameCountIsRefused() throws IOException {
        copyRows("checkpoint");
        appendId(2);
        copyRows("checkpoint");
        forgetEpoch("commits/1");
        forgetEpoch("offsets/1");
        appendId(3);
        // The filter stands for a source that no longer has the input of the committed epoch.
        assertRefused(
                () -> spark.runStream(ALL_ROWS + " WHERE id <> 2", "append", getSinkOptions("checkpoint")),
                "already has it with other rows");
        assertCopiedIds("1,2");
    }

    @Test
    void repeatedEpochMayHaveOtherPartitions() throws IOException {
        copyRows("checkpoint");
        varve.appendRows("t", "SELECT range::INTEGER AS id, 'old' AS state FROM range(2, 8)");
        copyRows("checkpoint");
        forgetEpoch("commits/1");
        spark.runStream("SELECT /*+ REPARTITION(3, id) */ * FROM source", "append", getSinkOptions("checkpoint"));
        assertCopiedIds("1,2,3,4,5,6,7");
    }

    @Test
    void copiedCheckpointIsRefusedForAnotherTable() throws IOException {
        copyRows("checkpoint");
        appendId(2);
        copyRows("checkpoint");
        // This is the state of a copy from before the last epoch.
        forgetEpoch("commits/1");
        forgetEpoch("offsets/1");
        Map<String, String> options = getSinkOptions("checkpoint");
        options.put("table", "other");
        assertRefused(() -> spark.runStream(ALL_ROWS, "append", options), "already has it in another table");
    }

    /** A restored cluster also has other commits under the checkpoint's version numbers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointOfAnotherHistoryIsRefused(boolean repeatsBatch) throws IOException {
        copyRows("checkpoint");
        if (repeatsBatch) {
            forgetEpoch("commits/0");
        }
        try (TestDatabase other = createDatabase()) {
            other.appendRows("t", "SELECT 101 AS id, 'old' AS state");
            other.appendRows("t", "SELECT 102 AS id, 'old' AS state");
            spark.loadStream("source", "varve", other.getOptions("t"));
            assertRefused(
                    () -> spark.runStream(ALL_ROWS, "append", getSinkOptions("checkpoint")),
                    "does not have that commit");
        }
    }

    @Test
    void streamResumesAfterItsLastVersionHasExpired() {
        copyRows("checkpoint");
        appendId(2);
        varve.database.expireVersions(2);
        copyRows("checkpoint");
        assertCopiedIds("1,2");
    }

    @Test
    void checkpointWithoutAnOriginResumes() throws IOException {
        copyRows("checkpoint");
        Path offsets = directory.resolve("checkpoint/offsets/0");
        String text = Files.readString(offsets);
        assertThat(text).contains("clusterId");
        forgetEpoch("offsets/0");
        Files.writeString(offsets, text.replaceFirst(",\"clusterId\"[^}]*", ""));
        appendId(2);
        copyRows("checkpoint");
        assertCopiedIds("1,2");
    }

    @Test
    void stoppedStreamReportsNoFailure() {
        loadSource();
        for (int run = 0; run < 5; run++) {
            spark.startStream("copy", ALL_ROWS, "append", getSinkOptions("checkpoint"));
            drainStream();
            // For the first 10 ms of each idle poll, the stream waits in Spark instead of the source.
            spark.runQuery("SELECT count(*) FROM range(10)");
            spark.runCommand("stop-stream", "copy", "");
            assertThatNoException().isThrownBy(() -> spark.runCommand("await-stream", "copy", ""));
        }
    }

    @Test
    void missingEpochIsRefusedUntilTheOffsetIsSet() {
        copyRows("checkpoint");
        OffsetInfo offset =
                varve.database.getSnapshot().listOffsets("spark/").toList().get(0);
        varve.database.newCommit().resetOffset(offset.name(), 1, 0).commit();
        appendId(2);
        assertRefused(() -> copyRows("checkpoint"), "has only 0 epochs", offset.name() + " 1'");
        varve.database.newCommit().resetOffset(offset.name(), 0, 1).commit();
        copyRows("checkpoint");
        assertCopiedIds("1,2");
    }

    @Test
    void completeModeReplacesTheRows() {
        for (int id = 2; id <= 3; id++) {
            appendId(id);
            loadSource();
            spark.runStream("SELECT sum(id) AS id FROM source", "complete", getSinkOptions("checkpoint"));
        }
        assertCopiedIds("6");
    }

    @ParameterizedTest
    @CsvSource({
        "restore, restored the database",
        "truncate, truncated the table",
        "drop, dropped the table",
        "drop-database, NotFoundException",
        "expire, VersionExpiredException",
        "upsert, Set the option 'changes'"
    })
    void changeThatCannotBeReturnedFailsEveryRun(String operation, String message) {
        copyRows("checkpoint");
        appendId(2);
        switch (operation) {
            case "restore" -> varve.database.newRestore(2).commit();
            case "truncate" -> varve.database.newCommit().truncateTable("t").commit();
            case "drop" -> varve.database.newCommit().dropTable("t").commit();
            case "drop-database" -> varve.recreateDatabase();
            case "upsert" -> varve.upsertRows("t", "SELECT 1 AS id, 'new' AS state");
            default -> {
                appendId(3);
                varve.database.expireVersions(varve.getVersion());
            }
        }
        appendId(4);
        assertRefused(() -> copyRows("checkpoint"), message);
        assertRefused(() -> copyRows("checkpoint"), message);
    }

    @Test
    void schemaChangeEndsTheStreamAndARestartContinues() {
        loadSource();
        spark.startStream("copy", ALL_ROWS, "append", getSinkOptions("checkpoint"));
        drainStream();
        new Table(varve.database, "t").addColumn(new Column("note", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        varve.appendRows("t", "SELECT 2 AS id, 'late' AS note");
        assertThatThrownBy(this::drainStream).hasMessageContaining("The columns of table 't' changed");

        for (String table : List.of("t", "copy")) {
            new Table(varve.database, table).renameColumn("id", "key", WriteOptions.DEFAULT);
        }
        new Table(varve.database, "copy").addColumn(new Column("note", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        copyRows("checkpoint");
        assertThat(varve.runQuery("FROM copy")).hasSize(2).isEqualTo(varve.runQuery("FROM t"));
    }

    private void appendId(int id) {
        varve.appendRows("t", "SELECT " + id + " AS id, 'old' AS state");
    }

    private void loadSource(String... options) {
        spark.loadStream("source", "varve", varve.getOptions("t", options));
    }

    private Map<String, String> getSinkOptions(String checkpoint) {
        return varve.getOptions(
                "copy", "checkpointLocation", directory.resolve(checkpoint).toString());
    }

    private void copyRows(String checkpoint, String... sourceOptions) {
        loadSource(sourceOptions);
        spark.runStream(ALL_ROWS, "append", getSinkOptions(checkpoint));
    }

    private void drainStream() {
        spark.runCommand("drain-stream", "copy", "");
    }

    /** Deletes a file of the checkpoint, with its checksum. */
    private void forgetEpoch(String file) throws IOException {
        Files.delete(directory.resolve("checkpoint/" + file));
        Files.deleteIfExists(directory.resolve("checkpoint/" + file.replace("/", "/.") + ".crc"));
    }

    private void assertCopiedIds(String expected) {
        assertThat(varve.runQuery("SELECT string_agg(id, ',' ORDER BY id) FROM copy"))
                .containsExactly(List.of(expected));
    }
}
