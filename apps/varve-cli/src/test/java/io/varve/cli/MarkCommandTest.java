package io.varve.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.ExpiryRule;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every command that reads, copies or erases rows, on a table with a marked row. */
class MarkCommandTest extends TableCommandTestBase {
    @Override
    EngineOptions getEngineOptions() {
        return EngineOptions.DEFAULT
                .withCheckpointInterval(Duration.ofMillis(100))
                .withSweepInterval(Duration.ofMillis(100));
    }

    @Test
    void readersOmitTheMarkedRowOrFail() throws IOException {
        markRow("old");
        Path export = directory.resolve("t.csv");

        assertThat(queryRows("SELECT count(*) FROM t")).isEqualTo("[[3]]");
        assertThat(queryRows("SELECT name FROM t ORDER BY name DESC LIMIT 1")).isEqualTo("[['new']]");
        assertThat(queryRows("SELECT name FROM t WHERE id = 2", "--at-version=1"))
                .isEqualTo("[['old']]");
        assertThat(runJson("export", database, "t", "--file", export)
                        .parseJson(0)
                        .get("row_count")
                        .asLong())
                .isEqualTo(3);
        assertThat(Files.readString(export)).contains("new").doesNotContain("old");
        assertThat(runJson("table", "describe", database, "t")
                        .parseJson(0)
                        .get("row_count")
                        .asLong())
                .isEqualTo(3);
        assertThat(runJson("delete", database, "t", "--where", "id > 0", "--dry-run")
                        .parseJson(0)
                        .get("row_count")
                        .asLong())
                .isEqualTo(3);
        assertThat(runJson("blocks", database, "t").parseJson(0).findValuesAsText("marked_rows"))
                .containsExactly("1", "0");
        assertThat(runJson("diff", database, 1, 2).parseJson(0).findValuesAsText("marked_rows"))
                .containsExactly("1");
        assertThat(runJson("diff", database, 1, 2, "--table=t").parseJson(0).findValuesAsText("change"))
                .containsExactly("marked", "added");
        assertThat(runJson("cat", database, "t").assertExitCode(1).stderr())
                .contains("marked rows", "compact --marked-rows");
        runJson("commit", database, "--table=t", "--remove=1").assertExitCode(3);

        runJson("compact", database, "--marked-rows").assertExitCode(0);

        runJson("cat", database, "t").assertExitCode(0);
        assertThat(queryRows("SELECT list(name ORDER BY id) FROM t")).isEqualTo("[[['a','new','c']]]");
    }

    @Test
    void restoresAndBackupsKeepTheMarksOfEachVersion() throws IOException {
        markRow("old");
        runJson("restore", database, "--at-version=1").assertExitCode(0);
        String backup = directory.resolve("backup").toUri().toString();
        CommandResult.runCommand(List.of(), "backup", "create", database, "--store", storeUri, "--to", backup)
                .assertExitCode(0);
        database += "-copy";

        runJson("backup", "restore", "--from", backup, "--as", database).assertExitCode(0);

        assertThat(queryRows("SELECT name FROM t WHERE id = 2")).isEqualTo("[['old']]");
        assertThat(queryRows("SELECT name FROM t WHERE id = 2", "--at-version=2"))
                .isEqualTo("[['new']]");
        CommandResult.runCommand(List.of(), "fsck", "--store", storeUri).assertExitCode(0);
    }

    @Test
    void orderColumnSkipsOlderRowsOnce() throws IOException {
        importRows("id,at,name\n1,2027-01-02,a\n2,2027-01-02,b\n3,,c\n").assertExitCode(0);
        String rows = "id,at,name\n1,2027-01-01,x\n2,2027-01-02,y\n3,2027-01-01,z\n4,2027-01-09,v\n4,2027-01-08,w\n";

        for (boolean isReplay : List.of(false, true)) {
            JsonNode result = importRows(rows, "--upsert-key=id", "--order-column=at", "--idempotency-key=job")
                    .parseJson(0);
            assertThat(result.get("replayed").asBoolean()).isEqualTo(isReplay);
            assertThat(Stream.of("row_count", "replaced_row_count", "skipped_row_count")
                            .map(name -> result.get(name).asInt()))
                    .containsExactly(5, 2, 2);
        }

        importRows(rows, "--upsert-key=id", "--order-column=name", "--idempotency-key=job")
                .assertExitCode(5);
        importRows(rows, "--order-column=at").assertExitCode(2);
        importRows(rows, "--upsert-key=id", "--order-column=missing").assertExitCode(2);
        assertThat(importRows("id,at,name\n1,,x\n", "--upsert-key=id", "--order-column=at")
                        .assertExitCode(1)
                        .stderr())
                .contains("null in the order column");
        assertThat(queryRows("SELECT list(name ORDER BY id) FROM t")).isEqualTo("[[['a','y','z','v']]]");
    }

    @ParameterizedTest
    @CsvSource({
        "--keep-versions=1, 3",
        "--older-than=0s, 3",
        "--keep-versions=2, 1",
        "--keep-versions=1 --observed-version=2, 2",
        "--keep-versions=2 --observed-version=2, 1",
        "--before-version=2, 2"
    })
    void expiryReachesTheHorizonOfItsDryRun(String rule, long horizon) throws IOException {
        markRow("old");
        JsonNode estimate = runExpiry(rule + " --dry-run").parseJson(0);
        assertThat(runJson("history", database).parseJson(0).findValuesAsText("marked_rows"))
                .containsExactly("1", "0", "0");

        JsonNode result = runExpiry(rule + " --yes").parseJson(0);

        assertThat(result.get("horizon").asLong()).isEqualTo(horizon);
        assertThat(Stream.of("horizon", "version_count", "rewritten_block_count")
                        .map(name -> estimate.get(name).asLong()))
                .containsExactly(horizon, horizon, 1L);
        assertThat(runJson("blocks", database, "t").parseJson(0).findValuesAsText("marked_rows"))
                .containsOnly("0");
    }

    @ParameterizedTest
    @CsvSource({"--older-than=30d, 0", "--keep-versions=3, 0", "--keep-versions=1 --observed-version=9, 3"})
    void expiryThatRemovesNothingMakesNoVersion(String rule, int exitCode) throws IOException {
        markRow("old");

        runExpiry(rule + " --yes").assertExitCode(exitCode);

        assertThat(runJson("history", database).parseJson(0).findValuesAsText("version"))
                .containsExactly("2", "1", "0");
    }

    @Test
    void expiryKeepsAVersionThatItsCallerHasNotSeen() throws IOException {
        markRow("old");

        JsonNode result = runJson("expire", database, "--keep-versions=1", "--observed-version=1", "--yes")
                .parseJson(0);

        assertThat(result.get("horizon").asLong()).isOne();
    }

    @Test
    @Tag("slow")
    void erasureNamesTheBlockingTableUntilAnExpireCommandAppliesItsMarks() throws IOException {
        // The greatest value is in the block's bounds, which are not compressed.
        String secret = "secret-" + System.nanoTime();
        markRow(secret);
        runJson("delete", database, "t", "--where", "name = '" + secret + "'").assertExitCode(0);
        try (VarveClient client = connectClient()) {
            client.getDatabase(database).expireVersions(ExpiryRule.keepVersions(1));
        }

        JsonNode status = runJson("erasure", database).parseJson(0);
        assertThat(status.get("complete").asBoolean()).isFalse();
        assertThat(status.get("blocking_tables").toString()).isEqualTo("[\"t\"]");
        assertThat(runJson("erasure", database, "--wait=10m").assertExitCode(1).stderr())
                .contains("the tables [t]");
        assertThat(isStored(secret)).isTrue();

        runJson("expire", database, "--keep-versions=1", "--yes").assertExitCode(0);
        runJson("erasure", database, "--wait=5m").assertExitCode(0);

        assertThat(isStored(secret)).isFalse();
        assertThat(queryRows("SELECT list(name ORDER BY id) FROM t")).isEqualTo("[[['a','new','c']]]");
    }

    private CommandResult runExpiry(String options) {
        return runJson((Object[]) ("expire " + database + " " + options).split(" ", -1));
    }

    /** Makes versions 1 and 2. */
    private void markRow(String replacedName) throws IOException {
        importRows("id,name\n1,a\n2,%s\n3,c\n".formatted(replacedName)).assertExitCode(0);
        importRows("id,name\n2,new\n", "--upsert-key=id").assertExitCode(0);
    }

    private boolean isStored(String text) throws IOException {
        try (Stream<Path> paths = Files.walk(Path.of(storeUri))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (NoSuchFileException | UncheckedIOException e) {
            // The node has deleted a file meanwhile.
            return isStored(text);
        }
    }

    private CommandResult importRows(String content, String... options) throws IOException {
        return importText("t", "rows.csv", content, options);
    }
}
