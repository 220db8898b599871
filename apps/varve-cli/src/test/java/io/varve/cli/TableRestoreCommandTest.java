package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.OffsetConflictException;
import io.varve.client.RequestIdentity;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts at version 2, in which {@code orders} and {@code payments} have the row 1. */
class TableRestoreCommandTest extends TableCommandTestBase {
    @AutoClose
    private VarveClient client;

    private Database handle;

    @BeforeEach
    void createTables() throws IOException {
        importId("orders", 1);
        importId("payments", 1);
        client = connectClient();
        handle = client.getDatabase(database);
    }

    @Test
    void otherTablesKeepTheirRowsJobsAndChanges() throws IOException {
        importId("orders", 2, "--idempotency-key=order");
        importId("payments", 2, "--idempotency-key=payment");

        restoreOrders().assertExitCode(0);

        assertThat(listIds("orders")).isEqualTo("[[1]]");
        assertThat(listIds("payments")).isEqualTo("[[1],[2]]");
        assertThat(isUndone("order")).isTrue();
        assertThat(isUndone("payment")).isFalse();
        assertThat(runJson("changes", database, "orders", "--from-version=2")
                        .assertExitCode(1)
                        .stderr())
                .contains("restored the table to version 2");
        assertThat(runJson("changes", database, "payments", "--from-version=2")
                        .parseJson(0)
                        .get("rows")
                        .toString())
                .isEqualTo("[[\"insert\",4,2]]");
        JsonNode entry = runJson("history", database).parseJson(0).at("/versions/0");
        assertThat(entry.get("tables").toString()).isEqualTo("[\"orders\"]");
        assertThat(entry.get("restored_version").asLong()).isEqualTo(2);
    }

    @Test
    void jobIsUndoneWhileAnyOfItsTablesLacksItsChange() {
        handle.newCommit()
                .idempotencyKey("both")
                .dropTable("orders")
                .addBlock("log", new byte[] {1})
                .commit();

        restoreOrders("--idempotency-key=restore").assertExitCode(0);
        assertThat(isUndone("both")).isTrue();
        assertThat(isUndone("restore")).isFalse();
        assertThat(listIds("orders")).isEqualTo("[[1]]");
        assertThat(handle.getSnapshot().listBlocks("log").toList()).hasSize(1);

        handle.newRestore(2).commit();
        handle.newRestore(3).onlyTables(List.of("orders", "log")).commit();
        assertThat(isUndone("both")).isFalse();
        assertThat(isUndone("restore")).isTrue();
    }

    @Test
    void keyCoversTheTablesAndOffsets() {
        handle.createTag("good", 2);
        for (String selector : List.of("--at-version=2", "--tag=good")) {
            String key = "--idempotency-key=job" + selector;
            runJson("restore", database, selector, key, "--table=orders", "--table=payments")
                    .assertExitCode(0);

            JsonNode replay = runJson("restore", database, selector, key, "--table=payments", "--table=orders")
                    .parseJson(0);

            assertThat(replay.get("replayed").asBoolean()).isTrue();
            runJson("restore", database, selector, key).assertExitCode(5);
            runJson("restore", database, selector, key, "--table=orders").assertExitCode(5);
            runJson("restore", database, selector, key, "--table=orders", "--table=payments", "--keep-offset=*")
                    .assertExitCode(5);
        }
    }

    @Test
    void eachChangedOffsetMustBeRestoredOrKept() {
        setOffsets(Stream.of("orders/0", "orders/1", "orders/10", "payments/0"));

        assertThat(restoreOrders("--restore-offset=orders/1", "--keep-offset=payments/*")
                        .assertExitCode(3)
                        .stderr())
                .contains("offsets 'orders/0', 'orders/10' have changed since version 2");
        restoreOrders("--restore-offset=orders/*", "--keep-offset=*", "--keep-offset=orders/1")
                .assertExitCode(0);

        assertThat(listOffsetNames()).containsExactly("orders/1", "payments/0");
        // The restore of the database changes them without a commit.
        handle.newRestore(2).commit();
        assertThatThrownBy(
                        () -> handle.newRestore(4).onlyTables(List.of("orders")).commit())
                .isInstanceOf(OffsetConflictException.class)
                .hasMessageContaining("'orders/1', 'payments/0'");
        restoreOrders().assertExitCode(0);
    }

    @Test
    void prefixKeepsMoreOffsetsThanTheLeaderCompares() {
        for (int batch = 0; batch <= 10; batch++) {
            String prefix = "many/" + batch + "/";
            setOffsets(IntStream.range(0, 1000).mapToObj(index -> prefix + index));
        }
        setOffsets(Stream.of("orders"));

        assertThat(restoreOrders().assertExitCode(3).stderr()).contains("over 10000 offsets");
        restoreOrders("--keep-offset=many/*", "--restore-offset=orders").assertExitCode(0);

        assertThat(listOffsetNames()).hasSize(11_000).doesNotContain("orders");
    }

    @Test
    void invalidRestoreHasNoEffect() {
        assertThat(restoreOrders("--table=missing").assertExitCode(1).stderr()).contains("no table 'missing'");
        restoreOrders("--restore-offset=a", "--keep-offset=a").assertExitCode(1);
        runJson("restore", database, "--at-version=1", "--keep-offset=a").assertExitCode(2);
        assertThatThrownBy(() -> handle.newRestore(1).onlyTables(List.of()).commit())
                .hasMessageContaining("names no table");
        assertThatThrownBy(() -> handle.newRestore(1).keepOffset("*").commit()).hasMessageContaining("names no table");

        assertThat(handle.getSnapshot().getVersion()).isEqualTo(2);
    }

    @Test
    void backupKeepsTheRestore() throws IOException {
        importId("orders", 2);
        importId("payments", 2);
        restoreOrders().assertExitCode(0);
        String backup = directory.resolve("backup").toUri().toString();
        CommandResult.runCommand(List.of(), "backup", "create", database, "--store", storeUri, "--to", backup)
                .assertExitCode(0);
        database += "-copy";

        runJson("backup", "restore", "--from", backup, "--as", database).assertExitCode(0);

        assertThat(listIds("orders")).isEqualTo("[[1]]");
        assertThat(listIds("payments")).isEqualTo("[[1],[2]]");
    }

    private void importId(String table, int id, String... options) throws IOException {
        importText(table, "rows.csv", "id\n" + id + "\n", options).assertExitCode(0);
    }

    private CommandResult restoreOrders(String... options) {
        return runJson(
                Stream.concat(Stream.of("restore", database, "--at-version=2", "--table=orders"), Stream.of(options))
                        .toArray());
    }

    private String listIds(String table) {
        return queryRows("SELECT id FROM " + table + " ORDER BY id");
    }

    private boolean isUndone(String key) {
        return handle.getOutcome(RequestIdentity.ofIdempotencyKey(key))
                .commit()
                .orElseThrow()
                .undone();
    }

    private void setOffsets(Stream<String> names) {
        CommitBuilder commit = handle.newCommit();
        names.forEach(name -> commit.resetOffset(name, 0, 1));
        commit.commit();
    }

    private List<String> listOffsetNames() {
        return handle.getSnapshot().listOffsets("").stream()
                .map(offset -> offset.name())
                .toList();
    }
}
