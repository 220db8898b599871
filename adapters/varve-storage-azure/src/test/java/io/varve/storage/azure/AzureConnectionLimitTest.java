package io.varve.storage.azure;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A process with a low limit of open files starts many reads, which a server on loopback does not answer. */
class AzureConnectionLimitTest {
    private static final int MAX_FILE_COUNT = 1024;
    private static final int READ_COUNT = 256;

    /** A node leaves an eighth of its files to the store. */
    private static final int MAX_CONNECTION_COUNT = MAX_FILE_COUNT / 8;

    @Test
    @ExpectedToFail(
            value = "The adapter opens a connection for each concurrent request",
            withExceptions = AssertionError.class)
    void connectionsStayWithinTheLimitOfOpenFiles() throws IOException, InterruptedException {
        List<Socket> connections = new ArrayList<>();
        try (ServerSocket server = new ServerSocket(0, READ_COUNT, InetAddress.getLoopbackAddress())) {
            Process process = new ProcessBuilder(
                            "sh",
                            "-c",
                            "ulimit -n " + MAX_FILE_COUNT + " && exec \"$@\"",
                            "sh",
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx128m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            ReaderMain.class.getName(),
                            Integer.toString(server.getLocalPort()))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try {
                acceptConnections(server, connections);
            } finally {
                process.destroyForcibly().waitFor();
                for (Socket connection : connections) {
                    connection.close();
                }
            }
        }

        assertThat(connections.size()).isLessThanOrEqualTo(MAX_CONNECTION_COUNT);
    }

    private static void acceptConnections(ServerSocket server, List<Socket> connections) throws IOException {
        server.setSoTimeout(120_000);
        connections.add(server.accept());
        server.setSoTimeout(20_000);
        try {
            while (connections.size() <= MAX_CONNECTION_COUNT) {
                connections.add(server.accept());
            }
        } catch (SocketTimeoutException expected) {
            // The other reads wait for a connection.
        }
    }

    static final class ReaderMain {
        private ReaderMain() {}

        public static void main(String[] arguments) {
            ObjectStore store = AzureObjectStoreProvider.open(
                    URI.create("azure://account/container?endpoint=http://127.0.0.1:" + arguments[0] + "/account"),
                    "a2V5",
                    Duration.ofMinutes(3));
            CompletableFuture.allOf(IntStream.range(0, READ_COUNT)
                            .mapToObj(index -> store.get("key" + index, ByteRange.all()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }
}
