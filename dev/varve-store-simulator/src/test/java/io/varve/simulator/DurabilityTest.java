package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.simulator.HttpConnection.Reply;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurabilityTest extends SimulatorTestBase {
    @TempDir
    Path directory;

    @Test
    void acknowledgedWritesAndDeletesSurviveSigkill() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StoreSimulatorCommand.class.getName(),
                        "--profile",
                        "none",
                        "--dir",
                        directory.toString())
                .redirectError(directory.resolve("stderr").toFile())
                .start();
        Map<Integer, Boolean> expectedPresence = new ConcurrentHashMap<>();
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            URI endpoint =
                    URI.create(process.inputReader().readLine().substring(StoreSimulatorCommand.READY_PREFIX.length()));
            assertThatThrownBy(() -> StoreSimulator.start(createConfig().directory(directory)))
                    .hasMessageContaining("in use by another");
            AtomicInteger nextIndex = new AtomicInteger();
            for (int writer = 0; writer < 8; writer++) {
                executor.submit(() -> writeUntilDisconnected(endpoint, nextIndex, expectedPresence));
            }
            waitUntil(() -> expectedPresence.size() >= 300);
        } finally {
            process.destroyForcibly().waitFor();
            executor.shutdown();
        }
        assertThat(executor.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        restartSimulator(createConfig().directory(directory));
        for (int index : expectedPresence.keySet()) {
            Reply reply = getObject("k" + index);
            if (expectedPresence.get(index)) {
                assertThat(reply.body()).isEqualTo(createRandomBytes(40_000, index));
            } else {
                assertError(reply, 404, "NoSuchKey");
            }
        }
    }

    private static Void writeUntilDisconnected(
            URI endpoint, AtomicInteger nextIndex, Map<Integer, Boolean> expectedPresence) throws IOException {
        try (HttpConnection connection = new HttpConnection(endpoint)) {
            while (true) {
                int index = nextIndex.getAndIncrement();
                connection.sendRequest("PUT", "/b/k" + index, createRandomBytes(40_000, index));
                if (index % 3 == 0) {
                    connection.sendRequest("DELETE", "/b/k" + index, new byte[0]);
                }
                expectedPresence.put(index, index % 3 != 0);
            }
        }
    }

    /** The last record has a header of 26 bytes, a path of 6 and a body of 10. */
    @ParameterizedTest
    @CsvSource({"1,true", "12,true", "30,true", "1,false", "12,false", "42,false"})
    void dropsTornTailAndAppendsAfterIt(int lostByteCount, boolean isTruncated) throws Exception {
        SimulatorConfig config = createConfig().directory(directory);
        restartSimulator(config);
        String etag = putObject("intact", "a").headers().get("ETag");
        byte[] syncedRange = Files.readAllBytes(directory.resolve("synced"));
        putObject("torn", "0123456789");
        simulator.close();
        // A write can be torn only before its sync.
        Files.write(directory.resolve("synced"), syncedRange);
        Path file = directory.resolve("0000000000000000.objects");
        byte[] bytes = Files.readAllBytes(file);
        byte[] remaining = Arrays.copyOf(bytes, bytes.length - lostByteCount);
        Files.write(file, isTruncated ? remaining : Arrays.copyOf(remaining, bytes.length));

        restartSimulator(config);
        assertError(getObject("torn"), 404, "NoSuchKey");
        putObject("later", "b");
        restartSimulator(config);
        assertThat(getObject("intact", "If-Match: " + etag).getText()).isEqualTo("a");
        assertThat(getObject("later").getText()).isEqualTo("b");
    }
}
