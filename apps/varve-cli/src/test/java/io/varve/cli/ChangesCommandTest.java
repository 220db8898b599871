package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangesCommandTest extends TableCommandTestBase {
    @Test
    void printsInsertsAndDeletesInVersionOrderWithTheLastColumns() throws IOException {
        importRows("id,name\n1,a\n2,b\n3,c\n");
        importRows("id,name\n2,x\n4,y\n", "--upsert-key=id");
        runJson("compact", database).assertExitCode(0);
        runJson("table", "rename-column", database, "t", "name", "title").assertExitCode(0);
        runJson("delete", database, "t", "--where", "id = 3").assertExitCode(0);
        importRows("id,title\n5,z\n");

        JsonNode result = runChanges(1).parseJson(0);

        assertThat(result.get("to_version").asLong()).isEqualTo(6);
        assertThat(formatJson(result.get("columns"))).isEqualTo("['_change','_version','id','title']");
        assertThat(formatJson(result.get("rows")))
                .isEqualTo(
                        "[['delete',2,2,'b'],['insert',2,2,'x'],['insert',2,4,'y'],['delete',5,3,'c'],['insert',6,5,'z']]");
        assertThat(readChanges(0, "--to-version=1"))
                .isEqualTo("[['insert',1,1,'a'],['insert',1,2,'b'],['insert',1,3,'c']]");
        assertThat(readChanges(2, "--to-version=4")).isEqualTo("[]");
        assertThat(readChanges(6)).isEqualTo("[]");
        Path file = directory.resolve("changes.csv");
        runChanges(4, "--file=" + file).assertExitCode(0);
        assertThat(Files.readAllLines(file)).hasSize(3).endsWith("delete,5,3,c", "insert,6,5,z");
        runChanges(7).assertExitCode(2);
        runChanges(0, "--to-version=7").assertExitCode(1);
    }

    @Test
    void comparesTheRowsOfBlocksThatARawClientReplaced() throws IOException {
        importRows("id\n1\n1\n2\n");
        importText("other", "rows.csv", "id\n1\n2\n2\n3\n").assertExitCode(0);
        try (VarveClient client = connectClient()) {
            Database target = client.getDatabase(database);
            Snapshot snapshot = target.getSnapshot();
            BlockInfo block = snapshot.listBlocks("other").toList().get(0);
            target.newCommit()
                    .expectTableMetadata("t", snapshot.getTable("t").getMetadata())
                    .removeBlock("t", 1)
                    .addBlock("t", snapshot.readBlock("other", block.getId()), block.getMetadata())
                    .commit();
        }

        assertThat(readChanges(1)).isEqualTo("[['delete',3,1],['insert',3,2],['insert',3,3]]");
    }

    @Test
    void reportsRestoresDropsAndExpiriesBeforeAnyRow() throws IOException {
        importRows("id\n1\n2\n");
        runJson("restore", database, "--at-version=1").assertExitCode(0);
        runJson("delete", database, "t", "--where", "id = 1").assertExitCode(0);
        runJson("table", "drop", database, "t").assertExitCode(0);
        importRows("id\n7\n");

        assertFailure(runChanges(0), "Version 2 restored the database to version 1");
        assertFailure(runChanges(2), "Version 4 dropped the table");
        assertThat(readChanges(4)).isEqualTo("[['insert',5,7]]");
        runJson("expire", database, "--before-version=3", "--yes").assertExitCode(0);
        assertFailure(runChanges(1, "--to-version=3"), "has expired");
        // The deleted row is only in version 2.
        assertFailure(runChanges(2, "--to-version=3"), "has expired");
    }

    @Test
    void failsIfTheDatabaseWasCreatedAgain() throws IOException {
        importRows("id\n1\n");
        runJson("db", "drop", database, "--yes").assertExitCode(0);
        runJson("db", "create", database).assertExitCode(0);
        importRows("id\n2\n");

        assertFailure(runChanges(1), "was dropped");
    }

    @Test
    void refusesATableWithAColumnOfTheSameName() throws IOException {
        importRows("_Version\n1\n");

        assertFailure(runChanges(0), "has a column '_version'");
    }

    @Test
    void holdKeepsTheVersionsOfAConsumer() throws IOException {
        importRows("id\n1\n2\n");
        runJson("hold", "set", database, "consumer", "--max-age=1h").assertExitCode(0);
        runJson("delete", database, "t", "--where", "id = 1").assertExitCode(0);
        importRows("id\n3\n");

        assertThat(expireVersions("--dry-run")).isEqualTo(1);
        assertThat(expireVersions("--yes")).isEqualTo(1);

        assertThat(readChanges(1)).isEqualTo("[['delete',2,1],['insert',3,3]]");
        JsonNode hold =
                runJson("erasure", database).parseJson(0).get("retained_holds").get(0);
        assertThat(hold.get("name").asText()).isEqualTo("consumer");
        assertThat(hold.get("remaining_seconds").asLong()).isBetween(3000L, 3600L);
        runJson("hold", "set", database, "late", "--max-age=1h", "--at-version=0")
                .assertExitCode(1);
        runJson("hold", "set", database, "brief", "--max-age=0s").assertExitCode(1);
        runJson("hold", "delete", database, "consumer").assertExitCode(0);
        assertThat(runJson("hold", "list", database).parseJson(0).get("holds")).isEmpty();
        assertThat(expireVersions("--yes")).isEqualTo(3);
    }

    @Test
    void holdOfADroppedDatabaseDoesNotStopItsSuccessor() throws IOException {
        runJson("hold", "set", database, "consumer", "--max-age=1h").assertExitCode(0);
        runJson("db", "drop", database, "--yes").assertExitCode(0);
        runJson("db", "create", database).assertExitCode(0);
        importRows("id\n1\n");

        assertThat(expireVersions("--yes")).isEqualTo(2);
    }

    private long expireVersions(String option) {
        return runJson("expire", database, "--keep-versions=1", option)
                .parseJson(0)
                .get("horizon")
                .asLong();
    }

    private static void assertFailure(CommandResult result, String message) {
        assertThat(result.assertExitCode(1).stderr()).contains(message);
        assertThat(result.stdout().toStringUtf8()).doesNotContain("rows");
    }

    private CommandResult runChanges(long fromVersion, String... options) {
        return runJson(
                Stream.concat(Stream.of("changes", database, "t", "--from-version=" + fromVersion), Stream.of(options))
                        .toArray());
    }

    private String readChanges(long fromVersion, String... options) {
        return formatJson(runChanges(fromVersion, options).parseJson(0).get("rows"));
    }

    private static String formatJson(JsonNode value) {
        return value.toString().replace('"', '\'');
    }

    private void importRows(String content, String... options) throws IOException {
        importText("t", "rows.csv", content, options).assertExitCode(0);
    }
}
