package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.localcluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code varve branch}, and {@code --branch} in the other commands. */
class BranchCommandTest extends TableCommandTestBase {
    private static final int APPEND_COUNT = 40;
    private static final String BRANCH = "--branch=staging";
    private static final String ROWS = "SELECT id, name FROM t ORDER BY id";

    @Override
    EngineOptions getEngineOptions() {
        return EngineOptions.DEFAULT
                .withCheckpointInterval(Duration.ofMillis(100))
                .withSweepInterval(Duration.ofMillis(100));
    }

    @Test
    void publishesRowAndSchemaChangesBesideThoseOfTheParent() throws IOException {
        createBranch();
        importText("t", "fix.csv", "id,name\n2,branch\n4,new\n", BRANCH, "--upsert-key=id")
                .assertExitCode(0);
        runJson("table", "add-column", database, "t", "score=INTEGER", BRANCH).assertExitCode(0);
        importText("t", "parent.csv", "id,name\n3,parent\n", "--upsert-key=id").assertExitCode(0);
        importText("t", "append.csv", "id,name\n5,appended\n").assertExitCode(0);
        assertThat(queryRows(ROWS, BRANCH)).isEqualTo("[[1,'a'],[2,'branch'],[3,'c'],[4,'new']]");
        assertThat(queryRows(ROWS, BRANCH, "--at-version=1")).isEqualTo("[[1,'a'],[2,'b'],[3,'c']]");

        runJson("branch", "publish", database, "staging", "--branch-version=2").assertExitCode(3);
        runJson("branch", "publish", database, "staging", "--table=misspelled").assertExitCode(1);
        assertThat(runJson("branch", "publish", database, "staging", "--table=t")
                        .parseJson(0)
                        .get("version")
                        .asLong())
                .isEqualTo(4);
        assertThat(runJson("branch", "publish", database, "staging")
                        .parseJson(0)
                        .get("replayed")
                        .asBoolean())
                .isTrue();
        runJson("branch", "drop", database, "staging", "--yes").assertExitCode(0);

        assertThat(queryRows(ROWS)).isEqualTo("[[1,'a'],[2,'branch'],[3,'parent'],[4,'new'],[5,'appended']]");
        assertThat(listTypes("t")).hasSize(3);
        assertThat(runJson("changes", database, "t", "--from-version=3")
                        .parseJson(0)
                        .get("rows")
                        .toString()
                        .replace('"', '\''))
                .isEqualTo("[['delete',4,2,'b',null],['insert',4,2,'branch',null],['insert',4,4,'new',null]]");
        CommandResult.runCommand(List.of(), "fsck", "--store", storeUri).assertExitCode(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9})
    void refusesAPublicationIfBothSidesUpsertedOneKey(int id) throws IOException {
        createBranch();
        importText("t", "branch.csv", "id,name\n" + id + ",branch\n", BRANCH, "--upsert-key=id")
                .assertExitCode(0);
        importText("t", "parent.csv", "id,name\n" + id + ",parent\n", "--upsert-key=id")
                .assertExitCode(0);

        runJson("branch", "publish", database, "staging").assertExitCode(3);
        assertThat(queryRows("SELECT name FROM t WHERE id = " + id)).isEqualTo("[['parent']]");
    }

    @Test
    void replaysKeyedImportsAcrossTheForkAndThePublication() throws IOException {
        createBranch();
        assertThat(importInitialRows(BRANCH).parseJson(0).get("replayed").asBoolean())
                .isTrue();
        runJson("delete", database, "t", "--where=id = 1", "--idempotency-key=delete", BRANCH)
                .assertExitCode(0);
        importText("t", "next.csv", "id,name\n1,again\n", "--idempotency-key=next", BRANCH)
                .assertExitCode(0);
        runJson("branch", "publish", database, "staging").assertExitCode(0);

        assertThat(runJson("delete", database, "t", "--where=id = 1", "--idempotency-key=delete")
                        .parseJson(0)
                        .get("replayed")
                        .asBoolean())
                .isTrue();
        assertThat(importText("t", "next.csv", "id,name\n1,again\n", "--idempotency-key=next")
                        .parseJson(0)
                        .get("replayed")
                        .asBoolean())
                .isTrue();
        assertThat(queryRows(ROWS)).isEqualTo("[[1,'again'],[2,'b'],[3,'c']]");
    }

    @Test
    void erasureNamesTheBranchThatRetainsDeletedRows() throws IOException {
        createBranch();
        assertThat(runJson("erasure", database)
                        .parseJson(0)
                        .get("retained_branches")
                        .findValuesAsText("name"))
                .containsExactly("staging");
        runJson("delete", database, "t", "--where=id = 1").assertExitCode(0);
        runJson("expire", database, "--keep-versions=1", "--yes").assertExitCode(0);

        assertThat(runJson("erasure", database)
                        .parseJson(0)
                        .get("blocking_branches")
                        .toString())
                .isEqualTo("[\"staging\"]");
        assertThat(runJson("erasure", database, "--wait=1m").assertExitCode(1).stderr())
                .contains("[staging]", "varve branch drop");
        assertThat(runJson("db", "drop", database, "--force", "--yes")
                        .assertExitCode(1)
                        .stderr())
                .contains("[staging]");
        runJson("branch", "drop", database, "staging", "--yes").assertExitCode(0);
        runJson("erasure", database, "--wait=2m").assertExitCode(0);
    }

    @Test
    void backupOfTheParentHasThePublishedBlocksAndNoBranch() throws IOException {
        createBranch();
        importText("t", "next.csv", "id,name\n4,d\n", "--idempotency-key=next", BRANCH)
                .assertExitCode(0);
        runJson("branch", "publish", database, "staging").assertExitCode(0);
        runJson("expire", database, "--keep-versions=1", "--yes").assertExitCode(0);
        String backup = directory.resolve("backup").toUri().toString();
        List<String> create = List.of("backup", "create", database, "--store=" + storeUri, "--to=" + backup);
        assertThat(CommandResult.runCommand(create).assertExitCode(1).stderr()).contains("the branches [staging]");
        CommandResult.runCommand(create, "--without-branches").assertExitCode(0);
        database += "-copy";
        runJson("backup", "restore", "--from", backup, "--as", database).assertExitCode(0);

        assertThat(importText("t", "next.csv", "id,name\n4,d\n", "--idempotency-key=next")
                        .parseJson(0)
                        .get("replayed")
                        .asBoolean())
                .isTrue();
        assertThat(queryRows(ROWS)).isEqualTo("[[1,'a'],[2,'b'],[3,'c'],[4,'d']]");
        assertThat(runJson("history", database).parseJson(0).findValuesAsText("version"))
                .containsExactly("2");
        assertThat(runJson("branch", "list", database).parseJson(0).get("branches"))
                .isEmpty();
        runJson("db", "drop", database, "--yes").assertExitCode(0);
    }

    @Test
    void backupOfTheClusterHasTheBranches() throws IOException {
        createBranch();
        runJson("delete", database, "t", "--where=id = 1", BRANCH).assertExitCode(0);
        String backup = directory.resolve("backup").toUri().toString();
        String restored = directory.resolve("restored").toUri().toString();
        CommandResult.runCommand(List.of(), "backup", "create", "--store", storeUri, "--to", backup)
                .assertExitCode(0);
        CommandResult.runCommand(List.of(), "backup", "restore", "--from", backup, "--store", restored)
                .assertExitCode(0);

        assertThat(CommandResult.runCommand(
                                List.of(),
                                "sql",
                                database,
                                "SELECT sum(id) FROM t",
                                BRANCH,
                                "--store",
                                restored,
                                "--output=json")
                        .parseJson(0)
                        .get("rows")
                        .toString())
                .isEqualTo("[[5]]");
    }

    @Test
    void branchesShareTheQuotaAndTheUsageOfTheirParent() throws IOException {
        createBranch();
        long parentBytes = readStoredBytes();
        runJson("policy", "set", database, "--max-bytes=" + (parentBytes * 5 / 2))
                .assertExitCode(0);
        importText("t", "more.csv", "id,name\n4,a\n5,b\n6,c\n", BRANCH).assertExitCode(0);

        assertThat(readStoredBytes()).isGreaterThan(parentBytes * 3 / 2);
        assertThat(importText("t", "more.csv", "id,name\n4,a\n5,b\n6,c\n", BRANCH)
                        .assertExitCode(1)
                        .stderr())
                .contains("max_bytes");
        assertThat(importText("t", "more.csv", "id,name\n4,a\n5,b\n6,c\n")
                        .assertExitCode(1)
                        .stderr())
                .contains("max_bytes");
        runJson("branch", "publish", database, "staging").assertExitCode(0);
    }

    @Tag("slow")
    @Test
    void automaticCompactionLeavesSharedBlocksSoThatThePublicationSucceeds() throws IOException {
        appendRows(10, "--message=shared");
        createBranch();
        runJson("delete", database, "t", "--where=id = 1", BRANCH).assertExitCode(0);
        appendRows(100, "--message=own");
        appendRows(200, BRANCH);
        runJson("policy", "set", database, "--compact=auto").assertExitCode(0);
        try (VarveClient client = connectClient()) {
            Database parent = client.getDatabase(database);
            Polling.waitUntil(
                    "the compaction of both sides",
                    Duration.ofMinutes(1),
                    () -> Stream.of(parent, parent.getBranch("staging"))
                            .allMatch(side -> side.listHistory().stream()
                                    .anyMatch(version -> version.message().equals("Compact by policy"))));
        }

        runJson("branch", "publish", database, "staging").assertExitCode(0);
        assertThat(queryRows("SELECT count(*), min(id) FROM t")).isEqualTo("[[" + (3 * APPEND_COUNT + 2) + ",2]]");
    }

    @Test
    void readOnlyDatabaseTakesNoBranchAndNoPublication() throws IOException {
        createBranch();
        runJson("delete", database, "t", "--where=id = 1", BRANCH).assertExitCode(0);
        runJson("policy", "set", database, "--read-only").assertExitCode(0);

        assertThat(List.of(
                        runJson("branch", "publish", database, "staging"),
                        runJson("branch", "create", database, "other"),
                        runJson("delete", database, "t", "--where=id = 2", BRANCH)))
                .allSatisfy(
                        result -> assertThat(result.assertExitCode(1).stderr()).contains("read-only"));
    }

    @Test
    void copyWithABranchIsNotUpdated() throws IOException {
        importInitialRows("--message=initial").assertExitCode(0);
        String backup = directory.resolve("backup").toUri().toString();
        String copy = database + "-copy";
        CommandResult.runCommand(List.of(), "backup", "create", database, "--store", storeUri, "--to", backup)
                .assertExitCode(0);
        runJson("backup", "restore", "--from", backup, "--as", copy).assertExitCode(0);
        runJson("branch", "create", copy, "staging").assertExitCode(0);
        runJson("delete", database, "t", "--where=id = 1").assertExitCode(0);
        CommandResult.runCommand(List.of(), "backup", "create", database, "--store", storeUri, "--to", backup)
                .assertExitCode(0);

        assertThat(runJson("backup", "restore", "--from", backup, "--as", copy, "--update")
                        .assertExitCode(1)
                        .stderr())
                .contains("[staging]");
        database = copy;
        assertThat(queryRows(ROWS, BRANCH)).isEqualTo("[[1,'a'],[2,'b'],[3,'c']]");
    }

    @Test
    void tableRestoreUndoesAPublicationAndRefusesAnOlderFork() throws IOException {
        createBranch();
        importText("t", "next.csv", "id,name\n4,d\n", BRANCH).assertExitCode(0);
        runJson("branch", "publish", database, "staging").assertExitCode(0);
        runJson("branch", "create", database, "later").assertExitCode(0);
        importText("t", "next.csv", "id,name\n5,e\n", "--branch=later").assertExitCode(0);
        runJson("restore", database, "--table=t", "--at-version=1").assertExitCode(0);

        assertThat(runJson("branch", "publish", database, "staging")
                        .parseJson(0)
                        .get("undone")
                        .asBoolean())
                .isTrue();
        assertThat(runJson("branch", "publish", database, "later")
                        .assertExitCode(3)
                        .stderr())
                .contains("restored");
        assertThat(queryRows("SELECT list(id ORDER BY id) FROM t")).isEqualTo("[[[1,2,3]]]");
        assertThat(queryRows("SELECT list(id ORDER BY id) FROM t", "--branch=later"))
                .isEqualTo("[[[1,2,3,4,5]]]");
    }

    @Test
    void listsBranchesOnlyUnderTheirDatabase() throws IOException {
        createBranch();
        runJson("branch", "create", database, "empty", "--at-version=0", "--max-age=1h")
                .assertExitCode(0);

        assertThat(runJson("branch", "list", database).parseJson(0).findValuesAsText("fork_version"))
                .containsExactly("0", "1");
        assertThat(runJson("db", "list").parseJson(0).findValuesAsText("name"))
                .noneMatch(name -> name.contains("staging"));
        assertThat(runJson("branch", "create", database, "staging")
                        .assertExitCode(1)
                        .stderr())
                .contains("branch 'staging' already exists");
        assertThat(runJson("history", database, "--branch=absent")
                        .assertExitCode(1)
                        .stderr())
                .contains("branch 'absent' does not exist");
        runJson("history", database, "--branch=").assertExitCode(2);
    }

    private void createBranch() throws IOException {
        importInitialRows("--message=initial").assertExitCode(0);
        runJson("branch", "create", database, "staging").assertExitCode(0);
    }

    private CommandResult importInitialRows(String option) throws IOException {
        return importText("t", "t.csv", "id,name\n1,a\n2,b\n3,c\n", "--idempotency-key=initial", option);
    }

    private void appendRows(int firstId, String option) throws IOException {
        for (int id = firstId; id < firstId + APPEND_COUNT; id++) {
            importText("t", "row.csv", "id,name\n" + id + ",x\n", option).assertExitCode(0);
        }
    }

    private long readStoredBytes() {
        return runJson("usage", database).parseJson(0).findValue("stored_bytes").asLong();
    }
}
