package io.varve.storage.azure;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

/** R30: a gateway on loopback leads a node's endpoint to an empty container. */
@SetSystemProperty(key = "AZURE_STORAGE_KEY", value = "a2V5")
class AzureServerSwitchTest {
    private final Set<String> originalBlobs = ConcurrentHashMap.newKeySet();
    private final Set<String> otherBlobs = ConcurrentHashMap.newKeySet();
    private volatile Function<HttpExchange, Set<String>> router = exchange -> originalBlobs;
    private HttpServer gateway;
    private ObjectStore store;

    @BeforeEach
    void writeNodeRecord() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> serveRequest(exchange, router.apply(exchange)));
        gateway.start();
        store = new AzureObjectStoreProvider()
                .open(URI.create("azure://account/container?endpoint=http://127.0.0.1:"
                        + gateway.getAddress().getPort() + "/account"));
        WriteResult result = createObject("nodes/first");
        if (!(result instanceof WriteResult.Applied)) {
            throw new IllegalStateException("The node record was not written: " + result);
        }
    }

    @AfterEach
    void stopGateway() {
        store.close();
        gateway.stop(0);
    }

    @Test
    void emptyContainerConfirmsNoWrite() {
        router = exchange -> otherBlobs;
        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Unknown.class);
    }

    /**
     * After a change of a DNS record, only new connections lead to the other server, and the SDK cannot read the marker on the
     * connection of a write. A write that is confirmed meanwhile is lost, which is outside the failure model.
     */
    @Test
    void writesAreRefusedOnceTheMarkerIsReadFromTheOtherServer() {
        router = exchange -> exchange.getRequestURI().getPath().endsWith("log/0") ? otherBlobs : originalBlobs;
        assertThat(createObject("log/0")).isInstanceOf(WriteResult.Applied.class);

        router = exchange -> otherBlobs;

        assertThat(createObject("log/1")).isInstanceOf(WriteResult.Unknown.class);
    }

    private WriteResult createObject(String key) {
        return store.putIfAbsent(key, ByteBuffer.allocate(1)).join();
    }

    /** Each of {@code blobs} has one byte. A listing fails, so only a read finds a marker. */
    private static void serveRequest(HttpExchange exchange, Set<String> blobs) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.getResponseHeaders().add("ETag", "\"token\"");
        String path = exchange.getRequestURI().getPath();
        if (exchange.getRequestMethod().equals("PUT")) {
            blobs.add(path);
            exchange.sendResponseHeaders(201, -1);
        } else if (!blobs.contains(path)) {
            exchange.getResponseHeaders().add("x-ms-error-code", "BlobNotFound");
            exchange.sendResponseHeaders(404, -1);
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            blobs.remove(path);
            exchange.sendResponseHeaders(202, -1);
        } else if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().add("Content-Length", "1");
            exchange.sendResponseHeaders(200, -1);
        } else {
            exchange.getResponseHeaders().add("Content-Type", "application/octet-stream");
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write(0);
        }
        exchange.close();
    }
}
