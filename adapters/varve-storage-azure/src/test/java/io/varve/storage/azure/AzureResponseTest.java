package io.varve.storage.azure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.varve.storage.ByteRange;
import io.varve.storage.InspectableStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import io.varve.storage.StoredObject;
import io.varve.storage.TokenReader;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reactor.core.publisher.Hooks;

/** Responses that Azurite never sends, from a scripted server on loopback. */
class AzureResponseTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicInteger requestCount = new AtomicInteger();
    private final ObjectStore store = openStore(Duration.ofMinutes(1));
    private volatile HttpHandler handler;

    AzureResponseTest() throws IOException {
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            requestCount.incrementAndGet();
            handler.handle(exchange);
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    private ObjectStore openStore(Duration timeout) {
        return AzureObjectStoreProvider.open(
                URI.create("azure://account/container?endpoint=http://127.0.0.1:"
                        + server.getAddress().getPort() + "/account"),
                "a2V5",
                timeout);
    }

    @ParameterizedTest
    @CsvSource({
        "404,ContainerNotFound,REFUSED",
        "403,AuthorizationPermissionMismatch,REFUSED",
        "409,BlobImmutableDueToPolicy,REFUSED",
        "412,LeaseIdMissing,REFUSED",
        "500,InternalError,OTHER",
        "500,OperationTimedOut,THROTTLED",
        "503,ServerBusy,THROTTLED"
    })
    void reportsAnErrorWithItsCauseAndDoesNotRetry(int status, String code, WriteResult.Reason expectedReason) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("x-ms-error-code", code);
            exchange.getResponseHeaders().add("x-ms-request-id", "id-7");
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        };
        String cause = "status " + status + " " + code + " (x-ms-request-id: id-7)";
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join())
                .isEqualTo(new WriteResult.Unknown(expectedReason, "Azure write of key failed: " + cause, status));
        assertThatThrownBy(store.get("key", ByteRange.all())::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining(cause);
        assertThatThrownBy(store.list("", null)::join).hasMessageContaining(cause);
        assertThat(store.delete(List.of("key")).join().toException())
                .hasMessageContaining(cause)
                .hasFieldOrPropertyWithValue("failureReason", expectedReason)
                .hasFieldOrPropertyWithValue("httpStatus", status);
        assertThat(requestCount).hasValue(4);
        assertThatThrownBy(((TokenReader) store).readToken("key")::join).hasMessageContaining(cause);
    }

    @Test
    void headReturnsATokenOnlyForAnObject() {
        TokenReader reader = (TokenReader) store;
        setHeadResponse(200, "Content-Type", "application/octet-stream");
        assertThat(reader.readToken("key").join()).contains("token");
        setHeadResponse(404, "x-ms-error-code", "BlobNotFound");
        assertThat(reader.readToken("key").join()).isEmpty();
        setHeadResponse(200, "Content-Type", "text/html");
        assertThatThrownBy(reader.readToken("key")::join).hasMessageContaining("text/html");
    }

    private void setHeadResponse(int status, String header, String value) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("ETag", "\"token\"");
            exchange.getResponseHeaders().add("Content-Length", "1");
            exchange.getResponseHeaders().add(header, value);
            exchange.sendResponseHeaders(exchange.getRequestMethod().equals("HEAD") ? status : 405, -1);
            exchange.close();
        };
    }

    @ParameterizedTest
    @CsvSource({
        "503,text/html,<html>secret<br></html>,THROTTLED,status 503",
        "403,application/xml,<Error><AuthenticationErrorDetail>Request date header too old: 'secret'</AuthenticationErrorDetail></Error>,REFUSED,Request date header too old"
    })
    void reportsTheCauseInABodyWithoutQuotingIt(
            int status, String contentType, String body, WriteResult.Reason expectedReason, String expectedMessage) {
        handler = exchange -> {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().add("Content-Type", contentType);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
            exchange.close();
        };
        WriteResult.Unknown result = (WriteResult.Unknown)
                store.putIfAbsent("key", ByteBuffer.allocate(1)).join();
        assertThat(result.toException())
                .hasFieldOrPropertyWithValue("failureReason", expectedReason)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource({"Standard_LRS,false,WARNING,PASSED", "Standard_ZRS,true,PASSED,WARNING"})
    void findsRedundancyAndHierarchicalNamespace(
            String skuName, String isHierarchical, Verdict expectedRedundancy, Verdict expectedNamespace) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("x-ms-sku-name", skuName);
            exchange.getResponseHeaders().add("x-ms-is-hns-enabled", isHierarchical);
            exchange.sendResponseHeaders(exchange.getRequestMethod().equals("GET") ? 200 : 403, -1);
            exchange.close();
        };
        assertThat(((InspectableStore) store).inspectSettings().join())
                .extracting(StoreFinding::name, StoreFinding::verdict)
                .contains(tuple("redundancy", expectedRedundancy), tuple("hierarchical namespace", expectedNamespace));
    }

    @Test
    void sendsAWriteOnceWhenAReusedConnectionCloses() {
        handler = serveBlob(new byte[1], "a");
        store.get("key", new ByteRange.Suffix(1)).join();
        handler = exchange -> exchange.close();
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
        assertThat(requestCount).hasValue(2);
    }

    @ParameterizedTest
    @CsvSource({"0", "100000"})
    void declaresTheLengthOfAWriteAsAzureRequires(int length) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("ETag", "a");
            exchange.sendResponseHeaders(
                    Integer.toString(length).equals(exchange.getRequestHeaders().getFirst("Content-Length"))
                            ? 201
                            : 411,
                    -1);
            exchange.close();
        };
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(length)).join())
                .isInstanceOf(WriteResult.Applied.class);
    }

    @Test
    void timesOutHungRequests() {
        handler = exchange -> {};
        ObjectStore shortTimeoutStore = openStore(Duration.ofMillis(100));
        assertThat(shortTimeoutStore.putIfAbsent("key", ByteBuffer.allocate(1)).join())
                .asString()
                .contains("timed out");
        assertThatThrownBy(shortTimeoutStore.get("key", ByteRange.all())::join).hasMessageContaining("timed out");
    }

    /** Reactor logs a stack trace for each error that reaches this hook. */
    @Test
    void dropsNoErrorAfterATimeout() {
        handler = exchange -> {};
        List<Throwable> droppedErrors = new CopyOnWriteArrayList<>();
        Hooks.onErrorDropped(droppedErrors::add);
        try {
            ObjectStore shortTimeoutStore = openStore(Duration.ofMillis(100));
            for (int index = 0; index < 5; index++) {
                assertThatThrownBy(shortTimeoutStore.get("key", ByteRange.all())::join)
                        .hasMessageContaining("timed out");
            }
        } finally {
            Hooks.resetOnErrorDropped();
        }
        assertThat(droppedErrors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"/account,/account/container/key", "'',/container/key"})
    void addressesBlobsUnderThePathOfTheEndpoint(String endpointPath, String expectedPath) {
        List<String> paths = new CopyOnWriteArrayList<>();
        handler = exchange -> {
            paths.add(exchange.getRequestURI().getPath());
            serveBlob(new byte[1], "a").handle(exchange);
        };
        URI uri = URI.create("azure://account/container?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort() + endpointPath);
        AzureObjectStoreProvider.open(uri, "a2V5")
                .get("key", new ByteRange.Suffix(1))
                .join();
        assertThat(paths).containsExactly(expectedPath);
    }

    /** Like a SAS token for one container, the server refuses requests for the account's properties. */
    @ParameterizedTest
    @CsvSource({
        ",true,PASSED,PASSED",
        ",false,PASSED,WARNING",
        "2027-01-01T00:00:00Z,true,WARNING,PASSED",
        ",,PASSED,UNCHECKED"
    })
    void findsVersioningAndSoftDeleteWithAccessToOneContainer(
            String versionId, String isPermanent, Verdict expectedVersioning, Verdict expectedSoftDelete) {
        handler = exchange -> {
            exchange.getResponseHeaders().add("ETag", "a");
            Optional.ofNullable(versionId)
                    .ifPresent(id -> exchange.getResponseHeaders().add("x-ms-version-id", id));
            Optional.ofNullable(isPermanent)
                    .ifPresent(value -> exchange.getResponseHeaders().add("x-ms-delete-type-permanent", value));
            exchange.sendResponseHeaders(
                    Map.of("PUT", 201, "DELETE", 202).getOrDefault(exchange.getRequestMethod(), 403), -1);
            exchange.close();
        };
        assertThat(((InspectableStore) store).inspectSettings().join())
                .extracting(StoreFinding::name, StoreFinding::verdict)
                .contains(tuple("versioning", expectedVersioning), tuple("soft delete", expectedSoftDelete));
    }

    @Test
    void failsATruncatedRead() {
        handler = exchange -> {
            exchange.getResponseHeaders().add("ETag", "a");
            exchange.sendResponseHeaders(200, 10);
            exchange.getResponseBody().write(new byte[5]);
            exchange.getResponseBody().flush();
            throw new IOException("Closes the connection");
        };
        assertThatThrownBy(store.get("key", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);
    }

    @Test
    void returnsTheSuffixOfOneVersionWhenTheBlobIsReplacedDuringTheRead() {
        byte[] replacement = new byte[300_000];
        new Random(1).nextBytes(replacement);
        handler = exchange -> (requestCount.get() == 1
                        ? serveBlob(new byte[200_000], "old")
                        : serveBlob(replacement, "new"))
                .handle(exchange);
        assertThat(store.get("key", new ByteRange.Suffix(100)).join())
                .contains(new StoredObject(ByteBuffer.wrap(replacement, 299_900, 100), "new", 300_000));
    }

    @Test
    void listsOnePageWithOneRequestAndOmitsDirectories() {
        handler = serveXml("""
                <EnumerationResults><Blobs>
                <Blob><Name>log</Name><Properties><Content-Length>0</Content-Length></Properties>
                <Metadata><hdi_isfolder>true</hdi_isfolder></Metadata></Blob>
                <Blob><Name>log/1</Name><Properties><Content-Length>7</Content-Length></Properties></Blob>
                </Blobs><NextMarker>next</NextMarker></EnumerationResults>
                """);
        for (int index = 0; index < 3; index++) {
            assertThat(store.list("", null).join())
                    .isEqualTo(new ListPage(List.of(new ListPage.Entry("log/1", 7)), "next"));
        }
        assertThat(requestCount).hasValue(3);
    }

    @Test
    void keepsTheMarkerOfAnEmptyPage() {
        handler = serveXml("<EnumerationResults><Blobs /><NextMarker>next</NextMarker></EnumerationResults>");
        assertThat(store.list("", null).join()).isEqualTo(new ListPage(List.of(), "next"));
        handler = serveXml("<EnumerationResults><Blobs /><NextMarker /></EnumerationResults>");
        assertThat(store.list("", "next").join()).isEqualTo(new ListPage(List.of(), null));
    }

    private static HttpHandler serveXml(String xml) {
        byte[] body = xml.replace("\n", "").getBytes(StandardCharsets.UTF_8);
        return exchange -> {
            exchange.getResponseHeaders().add("Content-Type", "application/xml");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        };
    }

    private static HttpHandler serveBlob(byte[] blob, String token) {
        return exchange -> {
            String[] range = exchange.getRequestHeaders().getFirst("x-ms-range").split("[=-]", -1);
            int start = Integer.parseInt(range[1]);
            int end = Math.min(Integer.parseInt(range[2]) + 1, blob.length);
            exchange.getResponseHeaders().add("ETag", '"' + token + '"');
            exchange.getResponseHeaders().add("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + blob.length);
            exchange.sendResponseHeaders(206, end - start);
            exchange.getResponseBody().write(blob, start, end - start);
            exchange.close();
        };
    }

    private static HttpHandler servePage(int status, String contentType, String body) {
        return exchange -> {
            exchange.getResponseHeaders().add("Content-Type", contentType);
            exchange.getResponseHeaders().add("ETag", "a");
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        };
    }

    @ParameterizedTest
    @CsvSource({
        "application/json,{}",
        "application/xml,<Error><Code>InternalError</Code></Error>",
        "application/xml,<EnumerationResults></EnumerationResults>",
        "application/xml,''",
        "text/html,<html>Down for maintenance</html>"
    })
    void rejectsAnErrorPageWithStatus200(String contentType, String body) {
        handler = servePage(200, contentType, body);

        assertThatThrownBy(store.list("", null)::join).hasCauseInstanceOf(StorageException.class);
        assertThatThrownBy(store.get("key", ByteRange.all())::join).hasCauseInstanceOf(StorageException.class);
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
        assertThat(store.delete(List.of("key")).join().failures()).containsOnlyKeys("key");
    }

    @Test
    void rejectsAConfirmationWithABodyOrAnotherChecksum() {
        handler = servePage(201, "application/json", "{}");
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
        handler = servePage(202, "application/json", "{}");
        assertThat(store.delete(List.of("key")).join().failures()).containsOnlyKeys("key");
        handler = exchange -> {
            exchange.getResponseHeaders().add("Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA==");
            servePage(201, "", "").handle(exchange);
        };
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
    }
}
