package io.varve.tools;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.azure.AzureObjectStoreProvider;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The HTTP adapters against a server that transfers a body slowly, or not at all. */
class SlowTransferTest {
    private static final int BODY_BYTES = 2 << 20;
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

    /** A body takes 8 s at this rate. */
    private static final int CHUNK_BYTES = 32 << 10;

    private static final long CHUNK_MILLIS = 125;

    enum Adapter {
        S3("200 OK"),
        AZURE("201 Created");

        final String writeStatus;

        Adapter(String writeStatus) {
            this.writeStatus = writeStatus;
        }
    }

    @AutoClose
    private final ServerSocket server = new ServerSocket();

    private final RequestContext context = new RequestContext();
    private final ObjectBody body = ObjectBody.of(ByteBuffer.allocate(BODY_BYTES));

    SlowTransferTest() throws IOException {
        server.setReceiveBufferSize(CHUNK_BYTES);
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @Tag("slow")
    @ParameterizedTest
    @EnumSource
    void writeThatMakesProgressOutlastsTheTimeout(Adapter adapter) throws Exception {
        try (ObjectStore store = openStore(adapter, SHORT_TIMEOUT)) {
            CompletableFuture<WriteResult> write = store.putIfAbsent("key", body, context);
            try (Socket connection = acceptRequest()) {
                for (int offset = 0; offset < BODY_BYTES; offset += CHUNK_BYTES) {
                    Thread.sleep(CHUNK_MILLIS);
                    assertThat(connection.getInputStream().readNBytes(CHUNK_BYTES))
                            .hasSize(CHUNK_BYTES);
                }
                writeResponseHead(connection, adapter.writeStatus, 0);
                assertThat(write.join()).isInstanceOf(WriteResult.Applied.class);
            }
            assertThat(context.getTransferredBytes()).isEqualTo(BODY_BYTES);
        }
    }

    @Tag("slow")
    @ParameterizedTest
    @EnumSource
    void readThatMakesProgressOutlastsTheTimeout(Adapter adapter) throws Exception {
        try (ObjectStore store = openStore(adapter, SHORT_TIMEOUT)) {
            CompletableFuture<Optional<StoredObject>> read = store.get("key", ByteRange.all(), context);
            try (Socket connection = acceptRequest()) {
                writeResponseHead(connection, "200 OK", BODY_BYTES);
                for (int offset = 0; offset < BODY_BYTES; offset += CHUNK_BYTES) {
                    Thread.sleep(CHUNK_MILLIS);
                    connection.getOutputStream().write(new byte[CHUNK_BYTES]);
                }
                assertThat(read.join().orElseThrow().bytes().remaining()).isEqualTo(BODY_BYTES);
            }
            assertThat(context.getTransferredBytes()).isEqualTo(BODY_BYTES);
        }
    }

    @ParameterizedTest
    @EnumSource
    void cancelledWriteSendsNoFurtherBytes(Adapter adapter) throws Exception {
        try (ObjectStore store = openStore(adapter, LONG_TIMEOUT)) {
            CompletableFuture<WriteResult> write = store.putIfAbsent("key", body, context);
            try (Socket connection = acceptRequest()) {
                // The socket's buffers fill meanwhile.
                Thread.sleep(300);
                context.cancel();
                assertThat(write.join()).isInstanceOf(WriteResult.Unknown.class);
                Thread.sleep(300);
                // The JDK's HTTP client cannot reset a connection, so its socket's buffer is still sent.
                assertThat(countRemainingBytes(connection))
                        .isLessThan(adapter == Adapter.S3 ? 4 * CHUNK_BYTES : BODY_BYTES / 2);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void cancelledReadClosesItsConnection(Adapter adapter) throws Exception {
        try (ObjectStore store = openStore(adapter, LONG_TIMEOUT)) {
            CompletableFuture<Optional<StoredObject>> read = store.get("key", ByteRange.all(), context);
            try (Socket connection = acceptRequest()) {
                writeResponseHead(connection, "200 OK", BODY_BYTES);
                connection.getOutputStream().write(new byte[CHUNK_BYTES]);
                while (context.getTransferredBytes() == 0 && !read.isDone()) {
                    Thread.sleep(10);
                }
                context.cancel();
                assertThatThrownBy(read::join).hasMessageContaining("cancelled");
                assertThat(countRemainingBytes(connection)).isZero();
            }
        }
    }

    private ObjectStore openStore(Adapter adapter, Duration timeout) {
        String endpoint = "endpoint=http://127.0.0.1:" + server.getLocalPort();
        return adapter == Adapter.S3
                ? S3ObjectStoreProvider.open(
                        URI.create("s3://bucket?region=us-east-1&" + endpoint), "key", "secret", timeout)
                : AzureObjectStoreProvider.open(
                        URI.create("azure://account/container?" + endpoint + "/account"), "a2V5", timeout);
    }

    /** Returns a connection whose request has been read up to its body. */
    private Socket acceptRequest() throws IOException {
        Socket connection = server.accept();
        connection.setSoTimeout(60_000);
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) connection.getInputStream().readNBytes(1)[0]);
        }
        return connection;
    }

    private static void writeResponseHead(Socket connection, String status, int contentLength) throws IOException {
        connection
                .getOutputStream()
                .write(("HTTP/1.1 " + status + "\r\nETag: \"token\"\r\nContent-Type: application/octet-stream\r\n"
                                + "x-ms-request-server-encrypted: true\r\nContent-Length: " + contentLength
                                + "\r\n\r\n")
                        .getBytes(US_ASCII));
    }

    private static long countRemainingBytes(Socket connection) throws IOException {
        InputStream input = connection.getInputStream();
        byte[] buffer = new byte[CHUNK_BYTES];
        long byteCount = 0;
        try {
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                byteCount += length;
            }
        } catch (SocketException e) {
            // The client has reset the connection.
        }
        return byteCount;
    }
}
