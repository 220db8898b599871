package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.varve.cli.CommandResult;
import io.varve.protocol.RequestId;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The digests in the ledger of a real earlier release still match each kind of command that is repeated after the upgrade. */
@Tag("slow")
class UpgradeReplayTest {
    /** A command with the suffix {@code #} accepts an idempotency key, and every command accepts a request id. */
    private static final String COMMANDS = """
            db create other
            commit acme --table=raw --add=ROWS #
            tag create acme nightly
            commit acme --table=raw --remove=1 #
            restore acme --at-version=1 #
            tag delete acme nightly
            table create acme orders id=BIGINT a=INTEGER b=INTEGER #
            import acme orders ROWS #
            import acme orders ROWS --upsert-key=id #
            table rename-column acme orders a c #
            table rename-column acme orders b a #
            table add-column acme orders b=INTEGER #
            table widen-column acme orders c=BIGINT #
            delete acme orders --where=id=2 #
            expire acme --keep-versions=3 --yes
            db drop other --yes""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @ParameterizedTest
    @CsvSource({"0.2.0, false", "0.3.0, false", "0.4.0, false", "0.4.0, true", "0.5.0, false", "0.5.0, true"})
    void repeatedCommandsHaveNoEffect(String release, boolean usesKeys) throws Exception {
        URI storeUri = Files.createDirectory(directory.resolve("store")).toUri();
        Map<List<String>, JsonNode> resultsByCommand = new LinkedHashMap<>();
        try (OldNode oldNode = new OldNode(release, storeUri, directory.resolve("old-node.log"), List.of())) {
            oldNode.waitUntilReady();
            oldNode.runCommand("db", "create", "acme");
            for (List<String> command : listCommands(usesKeys)) {
                resultsByCommand.put(
                        command, new ObjectMapper().readTree(oldNode.runCommand(command.toArray(String[]::new))));
            }
            // A removal that ran again would take these namesakes, and an expiry the versions before this commit.
            oldNode.runCommand("db", "create", "other");
            oldNode.runCommand("tag", "create", "acme", "nightly");
            oldNode.runCommand("table", "create", "acme", "later", "id=BIGINT");
        }

        try (ObjectStore store = ObjectStores.open(storeUri);
                NodeServer node = startNode(store)) {
            List<String> options = List.of("--endpoints=" + node.getAddress());
            List<JsonNode> state = readState(options);
            assertThat(state.get(0).get("rows")).hasToString("[[1,10,20,null]]");

            SoftAssertions softly = new SoftAssertions();
            resultsByCommand.forEach((command, original) -> softly.check(() -> {
                JsonNode result = runJson(options, command.toArray());
                for (String field : List.of("version", "horizon")) {
                    assertThat(result.get(field)).as("%s of %s", field, command).isEqualTo(original.get(field));
                }
            }));
            softly.assertAll();

            assertThat(readState(options)).isEqualTo(state);
        }
    }

    /** A database is restored without its ledger, so only its restore horizon, or the backup's list of ids, stops the repetition. */
    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void restoredDatabaseRepeatsNoCommitOfItsSource(String release) throws Exception {
        URI storeUri = Files.createDirectory(directory.resolve("store")).toUri();
        String backupUri =
                Files.createDirectory(directory.resolve("backup")).toUri().toString();
        String block = "--add=" + Files.writeString(directory.resolve("block"), "one");
        String requestId;
        try (OldNode oldNode = new OldNode(release, storeUri, directory.resolve("old-node.log"), List.of())) {
            oldNode.waitUntilReady();
            oldNode.runCommand("db", "create", "acme");
            // Release 0.4.0 refuses an id that is older than its cluster.
            requestId = "--request-id=" + RequestId.generate();
            oldNode.runCommand("commit", "acme", "--table=raw", block, requestId);
            oldNode.runCommand("backup", "create", "--to=" + backupUri, "acme");
            oldNode.runCommand("backup", "restore", "--from=" + backupUri, "--as=before-upgrade");
        }

        try (ObjectStore store = ObjectStores.open(storeUri);
                NodeServer node = startNode(store)) {
            List<String> options = List.of("--endpoints=" + node.getAddress());
            runJson(options, "backup", "restore", "--from=" + backupUri, "--as=after-upgrade", "--output=json");

            for (String database : List.of("before-upgrade", "after-upgrade")) {
                assertThat(CommandResult.runCommand(
                                        options, "commit", database, "--table=raw", block, requestId, "--output=json")
                                .parseJson(4)
                                .get("error")
                                .textValue())
                        .as(database)
                        .isEqualTo("ledger_expired");
                runJson(options, "commit", database, "--table=raw", block, "--output=json");
                assertThat(CommandResult.runCommand(options, "cat", database, "raw")
                                .stdout()
                                .toStringUtf8())
                        .as(database)
                        .isEqualTo("oneone");
            }
        }
    }

    private static NodeServer startNode(ObjectStore store) {
        return NodeServer.start(store, HostAndPort.fromParts("127.0.0.1", 0), null, NodeOptions.DEFAULT);
    }

    private List<List<String>> listCommands(boolean usesKeys) throws IOException {
        Path rows = Files.writeString(directory.resolve("rows.csv"), "id,a,b\n1,10,20\n2,30,40\n");
        List<List<String>> commands = new ArrayList<>();
        for (String line : COMMANDS.lines().toList()) {
            List<String> command = new ArrayList<>(Splitter.on(' ').splitToList(line));
            command.replaceAll(argument -> argument.replace("ROWS", rows.toString()));
            command.add(
                    command.remove("#") && usesKeys
                            ? "--idempotency-key=job-" + commands.size()
                            : "--request-id=" + RequestId.generate());
            command.add("--output=json");
            commands.add(command);
        }
        return commands;
    }

    private static List<JsonNode> readState(List<String> options) {
        return List.of(
                runJson(options, "sql", "acme", "SELECT id, c, a, b FROM orders", "--output=json"),
                runJson(options, "history", "acme", "--output=json"),
                runJson(options, "tag", "list", "acme", "--output=json"),
                runJson(options, "history", "other", "--output=json"));
    }

    private static JsonNode runJson(List<String> options, Object... arguments) {
        return CommandResult.runCommand(options, arguments).parseJson(0);
    }
}
