package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.varve.storage.ByteRange;
import io.varve.storage.ConnectionAffinity;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import io.varve.storage.TokenReader;
import io.varve.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that the simulator never sends. */
class S3ResponseTest {
    @AutoClose
    private final ScriptedServer server;

    @AutoClose
    private final ObjectStore store;

    S3ResponseTest() throws IOException {
        server = new ScriptedServer(HttpServer.create());
        store = S3ObjectStoreProvider.open(server.getStoreUri("http://127.0.0.1"), "key", "secret");
    }

    @ParameterizedTest
    @CsvSource({
        "404,<Error><Code>NoSuchBucket</Code></Error>,NoSuchBucket",
        "404,Not found,404",
        "404,'',404",
        "403,<Error><Code>AccessDenied</Code></Error>,AccessDenied",
        "301,<Error><Code>PermanentRedirect</Code></Error>,PermanentRedirect",
        "200,a page from a proxy,ETag",
        "416,'',416"
    })
    void neverMistakesAnErrorForAnAnswer(int status, String body, String expectedMessage) {
        server.setResponse(status, body, Map.of());
        assertThatThrownBy(store.get("key", new ByteRange.Slice(0, 5))::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(store.compareAndSwap("key", "token", ByteBuffer.allocate(1)).join())
                .isInstanceOf(WriteResult.Unknown.class)
                .asString()
                .contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<DeleteResult>",
        "''"
    })
    void failsAnInvalidDocumentWithStatus200(String body) {
        server.setResponse(200, body, Map.of());
        assertThatThrownBy(store.list("", null)::join).hasCauseInstanceOf(StorageException.class);
        assertThatThrownBy(store.delete(List.of("key"))::join).hasCauseInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @CsvSource({
        "200,Content-Type,application/octet-stream,no ETag",
        "200,Content-Type,text/html,text/html",
        "204,ETag,token,status 204",
        "301,ETag,token,status 301",
        "403,ETag,token,status 403"
    })
    void headFailsOnAnythingButAnObject(int status, String header, String value, String expectedMessage) {
        server.setResponse(status, "", Map.of(header, value));
        assertThatThrownBy(((TokenReader) store).readToken("key")::join)
                .hasCauseInstanceOf(StorageException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void headReturnsATokenOnlyWithStatus200() {
        server.setResponse(200, "", Map.of("ETag", "\"token\""));
        assertThat(((TokenReader) store).readToken("key").join()).contains("token");
        server.setResponse(404, "", Map.of("ETag", "\"token\""));
        assertThat(((TokenReader) store).readToken("key").join()).isEmpty();
    }

    @Test
    void classifiesTheRefusedDeletionOfOneKey() {
        server.setResponse(
                200, "<DeleteResult><Error><Key>key</Key><Code>AccessDenied</Code></Error></DeleteResult>", Map.of());
        assertThat(store.delete(List.of("key")).join().reason()).isEqualTo(WriteResult.Reason.REFUSED);
    }

    @Test
    void readsAnObjectThatACopyToolHasTypedAsADocument() {
        server.setResponse(200, "{}\0\2VRVE", Map.of("ETag", "\"a\"", "Content-Type", "application/json"));
        assertThat(store.get("key", ByteRange.all()).join().orElseThrow().objectSize())
                .isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"100,Content-Length: 0", "103,Link: </style.css>"})
    void skipsAnInterimResponse(int status, String header) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ObjectStore direct = S3ObjectStoreProvider.open(
                        URI.create("s3://bucket?region=us-east-1&endpoint=http://127.0.0.1:" + listener.getLocalPort()),
                        "key",
                        "secret")) {
            CompletableFuture<Optional<StoredObject>> read = direct.get("key", ByteRange.all());
            try (Socket socket = listener.accept()) {
                String responses = "HTTP/1.1 " + status + " Interim\r\n" + header + "\r\n\r\n"
                        + "HTTP/1.1 200 OK\r\nETag: a\r\nContent-Length: 3\r\n\r\nabc";
                socket.getOutputStream().write(responses.getBytes(StandardCharsets.UTF_8));
                assertThat(read.join()).contains(new StoredObject(StandardCharsets.UTF_8.encode("abc"), "a", 3));
            }
        }
    }

    @Test
    void readsTheTimeOfTheServerAndOfTheObject() {
        server.setResponse(200, "abc", Map.of("ETag", "a", "Last-Modified", "Thu, 01 Jan 1970 00:00:05 GMT"));
        Instant startTime = Instant.now();

        assertThat(FingerprintedStore.readServerTime(store, "key").join().orElseThrow())
                .isBetween(startTime.minusSeconds(1), Instant.now());
        assertThat(FingerprintedStore.readWriteTime(store, "key").join()).contains(Instant.ofEpochSecond(5));
    }

    @Test
    void leasedConnectionServesNoOtherRequest() {
        ((ConnectionAffinity) store)
                .runOnOneConnection(leased -> leased.get("first", ByteRange.all())
                        .thenCompose(ignored -> store.get("other", ByteRange.all()))
                        .thenCompose(ignored -> leased.get("second", ByteRange.all())))
                .join();

        assertThat(server.requests.get(0).clientPort())
                .isEqualTo(server.requests.get(2).clientPort())
                .isNotEqualTo(server.requests.get(1).clientPort());
    }

    @Test
    void closedLeasedConnectionIsNotReplacedByAnOlderOne() {
        String notFoundBody = "<Error><Code>NoSuchKey</Code></Error>";
        ((ConnectionAffinity) store)
                .runOnOneConnection(leased -> leased.get("first", ByteRange.all())
                        .thenCompose(ignored -> store.get("other", ByteRange.all()))
                        .thenRun(() -> server.setResponse(404, notFoundBody, Map.of("Connection", "close")))
                        .thenCompose(ignored -> leased.get("closing", ByteRange.all()))
                        .thenCompose(ignored -> leased.get("last", ByteRange.all())))
                .join();

        assertThat(server.requests.get(3).clientPort())
                .isNotEqualTo(server.requests.get(1).clientPort());
    }

    @Test
    void returnsOnlyTheRequestedRange() {
        server.setResponse(200, "0123456789", Map.of("ETag", "\"a\""));
        assertThat(store.get("key", new ByteRange.Slice(2, 3)).join())
                .contains(new StoredObject(StandardCharsets.UTF_8.encode("234"), "a", 10));
        server.setResponse(206, "23", Map.of("ETag", "\"a\"", "Content-Range", "bytes 2-3/10"));
        assertThatThrownBy(store.get("key", new ByteRange.Slice(2, 3))::join)
                .hasMessageContaining("expected 3 bytes at offset 2");
    }

    @ParameterizedTest
    @CsvSource({"301,REFUSED", "403,REFUSED", "500,OTHER", "503,THROTTLED"})
    void reportsTheStatusRequestIdAndRegion(int status, WriteResult.Reason expectedReason) {
        server.setResponse(
                status,
                "<Error><Code>Cause</Code></Error>",
                Map.of("x-amz-request-id", "id-7", "x-amz-bucket-region", "eu-west-1"));
        List<Throwable> failures = new ArrayList<>();
        failures.add(((WriteResult.Unknown)
                        store.putIfAbsent("key", ByteBuffer.allocate(1)).join())
                .toException());
        for (CompletableFuture<?> result :
                List.of(store.get("key", ByteRange.all()), store.list("", null), store.delete(List.of("key")))) {
            failures.add(result.handle((value, failure) -> failure.getCause()).join());
        }
        assertThat(failures)
                .allSatisfy(failure -> assertThat(failure)
                        .hasMessageEndingWith(
                                status + " Cause (x-amz-request-id: id-7, x-amz-bucket-region: eu-west-1)")
                        .hasFieldOrPropertyWithValue("failureReason", expectedReason)
                        .hasFieldOrPropertyWithValue("httpStatus", status));
    }

    @ParameterizedTest
    @CsvSource({
        "400,RequestTimeout,OTHER",
        "400,ThrottlingException,THROTTLED",
        "400,KMS.ThrottlingException,THROTTLED",
        "400,InvalidArgument,REFUSED"
    })
    void classifiesTransientErrorsByCode(int status, String code, WriteResult.Reason expectedReason) {
        server.setResponse(status, "<Error><Code>" + code + "</Code></Error>", Map.of());
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join())
                .hasFieldOrPropertyWithValue("reason", expectedReason);
        assertThatThrownBy(store.get("key", ByteRange.all())::join)
                .cause()
                .hasFieldOrPropertyWithValue("failureReason", expectedReason);
    }

    @Test
    void detectsThrottlingInAnErrorDocumentWithStatus200() {
        server.setResponse(200, "<Error><Code>SlowDown</Code></Error>", Map.of());
        assertThatThrownBy(store.delete(List.of("key"))::join)
                .cause()
                .hasFieldOrPropertyWithValue("failureReason", WriteResult.Reason.THROTTLED);
    }

    @Test
    void signsEncryptionHeadersOnWritesOnly() {
        URI uri = URI.create(server.getStoreUri("http://127.0.0.1") + "&kms-key-id=alias/varve");
        try (ObjectStore encrypted = S3ObjectStoreProvider.open(uri, "key", "secret")) {
            encrypted.putIfAbsent("key", ByteBuffer.allocate(1)).join();
            encrypted.get("key", ByteRange.all()).join();
        }
        ScriptedServer.Request write = server.requests.get(0);
        Map.of("", "aws:kms", "-aws-kms-key-id", "alias/varve", "-bucket-key-enabled", "true")
                .forEach((suffix, expected) -> {
                    assertThat(write.headers().getFirst("x-amz-server-side-encryption" + suffix))
                            .isEqualTo(expected);
                    assertThat(write.authorization()).contains("x-amz-server-side-encryption" + suffix);
                });
        assertThat(server.requests.get(1).authorization()).doesNotContain("encryption");
    }

    @ParameterizedTest
    @ValueSource(strings = {"log--use1-az4--x-s3", "access-point--use1-az4--xa-s3"})
    void signsWithOneSessionAndRecoversFromAFailedCreateSession(String bucket) {
        URI uri = URI.create("s3://" + bucket + "?region=us-east-1&kms-key-id=1234abcd&endpoint=http://127.0.0.1:"
                + server.getPort());
        try (ObjectStore express = S3ObjectStoreProvider.open(uri, "key", "secret")) {
            assertThatThrownBy(express.get("key", ByteRange.all())::join)
                    .hasMessageContaining("CreateSession failed: status 404");
            server.setResponse(200, """
                    <CreateSessionResult><Credentials><SessionToken>token</SessionToken><AccessKeyId>session-key</AccessKeyId>
                    <SecretAccessKey>secret</SecretAccessKey></Credentials></CreateSessionResult>""", Map.of("ETag", "a"));
            express.putIfAbsent("first", ByteBuffer.allocate(1)).join();
            express.putIfAbsent("second", ByteBuffer.allocate(1)).join();
        }
        assertThat(server.requests).hasSize(4);
        assertThat(server.requests.get(1).authorization())
                .contains("Credential=key/", "/s3express/", "x-amz-server-side-encryption");
        assertThat(server.requests.get(3).authorization())
                .contains("Credential=session-key/", "/s3express/", "x-amz-s3session-token");
    }

    @Test
    void reusesConnections() {
        for (int index = 0; index < 12; index++) {
            assertThat(store.get("key", ByteRange.all()).join()).isEmpty();
        }
        assertThat(server.requests.stream()
                        .map(ScriptedServer.Request::clientPort)
                        .distinct())
                .hasSizeLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "text/html,<html>Down for maintenance</html>",
        "application/xml,<Error><Code>InternalError</Code></Error>",
        "application/problem+json,{}"
    })
    void rejectsAnErrorPageWithStatus200AndAnEntityTag(String contentType, String body) {
        server.setResponse(200, body, Map.of("ETag", "a", "Content-Type", contentType));

        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);
        assertThatThrownBy(store.get("key", ByteRange.all())::join).hasMessageContaining(contentType);
    }

    @Test
    void requiresTheChecksumFromAServerThatEchoesIt() {
        server.setResponse(200, "", Map.of("ETag", "a", "x-amz-checksum-crc32c", "AAAAAA=="));
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(0)).join()).isInstanceOf(WriteResult.Applied.class);
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(1)).join()).isInstanceOf(WriteResult.Unknown.class);

        server.setResponse(200, "", Map.of("ETag", "a"));
        assertThat(store.putIfAbsent("key", ByteBuffer.allocate(0)).join()).isInstanceOf(WriteResult.Unknown.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://varve?endpoint=http://admin:hidden@127.0.0.1:1",
                "s3://varve?endpoint=http://admin:hidden",
                "s3://varve?endpoint=http://hidden%7C",
                "s3://varve?endpoint=http://admin:hidden#1@127.0.0.1:1",
                "s3://varve?endpoint=http://admin:1&hidden@127.0.0.1:1",
                "s3://key:hidden/1@varve",
                "s3://varve?region=hidden/",
                "s3://varve?kms-key-id=hidden!",
                "s3a://key:hidden@varve",
                "file:///store?password=hidden"
            })
    void errorAboutAUriQuotesNoValue(String uri) {
        assertThat(catchThrowable(() -> ObjectStores.open(URI.create(uri))))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageNotContaining("hidden");
    }
}
