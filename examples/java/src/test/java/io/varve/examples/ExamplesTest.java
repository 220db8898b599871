package io.varve.examples;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.varve.client.VarveClient;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.conformance.ConformanceKit;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExamplesTest {
    private static final int JOB_COUNT = 100;

    @TempDir
    private Path directory;

    @Tag("slow")
    @Test
    void killedWorkerCommitsEachJobOnce() throws IOException, InterruptedException {
        try (ObjectStore store = openCustomStore();
                NodeServer node = NodeServer.start(
                        store,
                        HostAndPort.fromParts("127.0.0.1", 0),
                        null,
                        NodeOptions.builder().shardCount(1).build());
                VarveClient client = VarveClient.connect(node.getAddress())) {
            client.createDatabase("jobs");
            ProcessBuilder worker = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-XX:TieredStopAtLevel=1",
                            "-cp",
                            System.getProperty("java.class.path"),
                            RestartableWorker.class.getName(),
                            node.getAddress(),
                            "jobs",
                            Integer.toString(JOB_COUNT))
                    .redirectError(directory.resolve("worker.log").toFile());
            Process killed = worker.start();
            assertThat(killed.inputReader().readLine()).isEqualTo("job 0: version 1");
            killed.destroyForcibly().waitFor();

            Process restarted = worker.start();

            assertThat(restarted.inputReader().lines().toList())
                    .hasSize(JOB_COUNT)
                    .startsWith("job 0: version 1, replayed");
            assertThat(restarted.waitFor()).isZero();
            assertThat(client.getDatabase("jobs").getSnapshot().getVersion()).isEqualTo(JOB_COUNT);
        }
    }

    @Test
    void repeatedImportAddsItsRowsOnce() throws IOException {
        Path file = Files.writeString(directory.resolve("visits.csv"), "city,visits\nOslo,3\nLima,5\n");
        try (EmbeddedVarve varve = EmbeddedVarve.open(Files.createDirectory(directory.resolve("store")))) {
            VarveClient client = varve.getClient();
            client.createDatabase("acme");
            for (int run = 0; run < 2; run++) {
                assertThat(ImportAndQuery.importAndQuery(client.getDatabase("acme"), "visits", file, "FROM visits"))
                        .containsExactly("[Oslo, 3]", "[Lima, 5]");
            }
            assertThat(client.getDatabase("acme").getSnapshot().getVersion()).isEqualTo(1);
        }
    }

    @Test
    void embeddedNotesSurviveReopening() {
        assertThat(EmbeddedNotes.appendNote(directory, "first")).containsExactly("first");
        assertThat(EmbeddedNotes.appendNote(directory, "second")).containsExactly("first", "second");
    }

    @Test
    void customAdapterPassesTheConformanceKit() {
        try (ObjectStore store = openCustomStore()) {
            assertThat(store).isInstanceOf(TracingStore.class);
            assertThat(ConformanceKit.runChecks(store)).isEmpty();
        }
    }

    private ObjectStore openCustomStore() {
        return ObjectStores.open(
                URI.create("traced://" + directory.resolve("store").toUri().getRawPath()));
    }
}
