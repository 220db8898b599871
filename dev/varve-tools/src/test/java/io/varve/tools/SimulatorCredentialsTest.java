package io.varve.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Credentials are process-wide, so a child JVM opens the stores. */
class SimulatorCredentialsTest {
    private final Map<String, String> authorizationsByServer = new ConcurrentHashMap<>();

    static final class KeyReader {
        public static void main(String[] uris) {
            for (String uri : uris) {
                new ToolsPlugin().prepareStore(uri);
                try (ObjectStore store = ObjectStores.open(URI.create(uri))) {
                    store.get("key", ByteRange.all())
                            .handle((object, error) -> null)
                            .join();
                }
            }
        }
    }

    @Test
    void placeholderKeysApplyOnlyToTheSimulator() throws Exception {
        HttpServer simulator = startServer("simulator");
        HttpServer destination = startServer("destination");
        try {
            ProcessBuilder command = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            KeyReader.class.getName(),
                            formatUri("varve-simulator", simulator),
                            formatUri("backups", destination))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD);
            command.environment()
                    .putAll(Map.of(
                            "CLASSPATH", System.getProperty("java.class.path"),
                            "AWS_ACCESS_KEY_ID", "user-key",
                            "AWS_SECRET_ACCESS_KEY", "secret",
                            "AWS_REGION", "us-east-1"));

            assertThat(command.start().waitFor()).isZero();

            assertThat(authorizationsByServer.get("simulator")).contains("Credential=cli/");
            assertThat(authorizationsByServer.get("destination")).contains("Credential=user-key/");
        } finally {
            simulator.stop(0);
            destination.stop(0);
        }
    }

    private HttpServer startServer(String name) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            authorizationsByServer.put(name, exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
        });
        server.start();
        return server;
    }

    private static String formatUri(String bucket, HttpServer server) {
        return "s3://" + bucket + "?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort();
    }
}
