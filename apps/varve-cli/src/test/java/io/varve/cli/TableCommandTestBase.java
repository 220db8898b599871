package io.varve.cli;

import com.google.common.net.HostAndPort;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs table commands against one node, with a new database for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
abstract class TableCommandTestBase {
    NodeServer node;

    URI storeUri;
    Path directory;
    String database;

    @BeforeAll
    void startNode(@TempDir Path storeDirectory) throws IOException {
        prepareStore(storeDirectory);
        storeUri = storeDirectory.toUri();
        node = NodeServer.start(
                ObjectStores.open(storeUri),
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                NodeOptions.builder()
                        .shardCount(1)
                        .engineOptions(getEngineOptions())
                        .build());
    }

    EngineOptions getEngineOptions() {
        return EngineOptions.DEFAULT;
    }

    /** Lets a subclass fill the store before the node starts. */
    void prepareStore(Path storeDirectory) throws IOException {}

    @AfterAll
    void stopNode() {
        node.close();
    }

    @BeforeEach
    void createDatabase(@TempDir Path testDirectory) {
        directory = testDirectory;
        database = directory.getFileName().toString();
        runJson("db", "create", database).assertExitCode(0);
    }

    VarveClient connectClient() {
        return VarveClient.connect(node.getAddress());
    }

    Path writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content);
    }

    CommandResult runJson(Object... arguments) {
        return CommandResult.runCommand(List.of("--endpoints", node.getAddress(), "--output", "json"), arguments);
    }

    CommandResult importText(String table, String fileName, String content, String... options) throws IOException {
        return runJson(
                Stream.concat(Stream.of("import", database, table, writeFile(fileName, content)), Stream.of(options))
                        .toArray());
    }

    /** Returns the exact JSON text of the rows, with single quotes for double ones. */
    String queryRows(String sql, String... options) {
        String output = runJson(Stream.concat(Stream.of("sql", database, sql), Stream.of(options))
                        .toArray())
                .assertExitCode(0)
                .stdout()
                .toStringUtf8();
        return output.substring(output.lastIndexOf("\"rows\":") + 7, output.lastIndexOf(']') + 1)
                .replace('"', '\'');
    }

    List<String> listTypes(String table) {
        return runJson("table", "describe", database, table).parseJson(0).findValuesAsText("type");
    }
}
