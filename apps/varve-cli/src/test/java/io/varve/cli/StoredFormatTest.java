package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.varve.client.CommitResult;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the committed store of format version 1, which stores/create-store wrote. */
class StoredFormatTest {
    @TempDir
    private Path directory;

    private Path storeDirectory;

    @BeforeEach
    void unpackStore() throws IOException {
        storeDirectory = directory.resolve("store");
        extractStore("format-1.zip", storeDirectory);
    }

    static void extractStore(String archiveName, Path target) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/resources/stores", archiveName));
                Stream<Path> entries = Files.walk(archive.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(target + entry.toString()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    @Test
    void everyVersionIsReadable() {
        List<String> store = List.of("--store", storeDirectory.toUri().toString());

        assertThat(IntStream.rangeClosed(1, 6)
                        .mapToObj(version -> readOutput(store, "cat", "acme", "raw", "--at-version", version)))
                .containsExactly("one", "onetwo", "twothree", "onetwo", "onetwo", "onetwofour");
        assertThat(readOutput(store, "cat", "acme", "raw", "--tag", "release")).isEqualTo("onetwo");
        assertThat(readOutput(store, "export", "acme", "rows", "--format", "csv")
                        .lines())
                .containsExactly("code,amount", "007,1.50", "042,2.25");
        assertThat(readOutput(store, "db", "list")).contains("acme").doesNotContain("dropped");
        assertThat(readOutput(store, "fsck", "--output=json"))
                .contains("\"missing_block_count\":0", "\"orphan_object_count\":0");
    }

    @Test
    void recordedKeysAndIdsStillReplay() throws IOException {
        try (ObjectStore store = ObjectStores.open(storeDirectory.toUri());
                NodeServer node =
                        NodeServer.start(store, HostAndPort.fromParts("127.0.0.1", 0), null, NodeOptions.DEFAULT)) {
            List<String> cluster = List.of("--endpoints", node.getAddress(), "--output=json");

            assertThat(commitText(cluster, "one", "--idempotency-key=job-1"))
                    .contains("\"version\":1,", "\"replayed\":true");
            try (VarveClient client = VarveClient.connect(node.getAddress())) {
                // The recorded request lacks the metadata precondition that the commit command adds.
                CommitResult result = client.getDatabase("acme")
                        .newCommit()
                        .addBlock("raw", "two".getBytes(StandardCharsets.UTF_8))
                        .requestId(RequestId.parse("01a2ce8b-d57a-7e8a-b77f-364aad24318e"))
                        .commit();
                assertThat(result.version()).isEqualTo(2);
                assertThat(result.replayed()).isTrue();
            }
            Path rows = Files.writeString(directory.resolve("rows.csv"), "code,amount\n007,1.50\n042,2.25\n");
            assertThat(readOutput(cluster, "import", "acme", "rows", rows, "--idempotency-key=import-1"))
                    .contains("\"version\":5,", "\"replayed\":true");
            assertThat(commitText(cluster, "five", "--expected-version=6"))
                    .contains("\"version\":7,", "\"replayed\":false");
        }
    }

    @Test
    void newerFormatIsRefused() throws IOException {
        byte[] cluster = Files.readAllBytes(storeDirectory.resolve("cluster"));
        // The version precedes the 4-byte magic number and the adapter's 16-byte token.
        cluster[cluster.length - 21] = 4;
        Files.write(storeDirectory.resolve("cluster"), cluster);

        CommandResult result =
                CommandResult.runCommand(List.of("node", "--listen=127.0.0.1:0"), "--store", storeDirectory.toUri());

        assertThat(result.assertExitCode(1).stderr())
                .contains("has format version 4, but this release reads only format versions 1 to 3");
    }

    private String commitText(List<String> cluster, String text, String option) throws IOException {
        return readOutput(
                cluster,
                "commit",
                "acme",
                "--table=raw",
                "--add",
                Files.writeString(directory.resolve("block"), text),
                option);
    }

    static String readOutput(List<String> prefix, Object... arguments) {
        return CommandResult.runCommand(prefix, arguments)
                .assertExitCode(0)
                .stdout()
                .toStringUtf8();
    }
}
