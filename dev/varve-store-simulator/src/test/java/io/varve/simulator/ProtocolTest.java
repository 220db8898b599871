package io.varve.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.varve.simulator.HttpConnection.Reply;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolTest extends SimulatorTestBase {
    private static final String CHUNKED_HEADER = "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 64, 65, 16_383, 16_384, 16_385, 9_000_001})
    void returnsStoredBytes(int size) throws Exception {
        byte[] bytes = createRandomBytes(size, size);
        String etag = sendRequest("PUT", "/b/k", bytes).headers().get("ETag");
        assertThat(getObject("k").body()).isEqualTo(bytes);
        assertThat(sendRequest("HEAD", "/b/k").headers())
                .containsEntry("ETag", etag)
                .containsEntry("Content-Length", "" + size);
        if (size > 0) {
            assertThat(getObject("k", "Range: bytes=" + size / 3 + "-" + size / 2)
                            .body())
                    .isEqualTo(Arrays.copyOfRange(bytes, size / 3, size / 2 + 1));
        }
        assertError(sendRequest("GET", "/other/k"), 404, "NoSuchKey");
    }

    @Test
    void connectionBeyondTheLimitGetsSlowDown() throws Exception {
        restartSimulator(createConfig().maxConnectionCount(0));

        assertError(putObject("key", "bytes"), 503, "SlowDown");
        assertThat(simulator.getControl().getCounters().objectCount()).isZero();
    }

    @Test
    void enforcesConditionsByContentHash() throws Exception {
        assertError(putObject("k", "a", "If-Match: \"0\""), 404, "NoSuchKey");
        String etag = putObject("k", "a", "If-None-Match: *").headers().get("ETag");
        assertThat(getObject("k", "If-None-Match: " + etag).status()).isEqualTo(304);
        assertError(putObject("k", "b", "If-None-Match: *"), 412, "PreconditionFailed");
        assertThat(putObject("k", "b", "If-Match: " + etag).status()).isEqualTo(200);
        assertError(putObject("k", "c", "If-Match: " + etag), 412, "PreconditionFailed");
        assertError(getObject("k", "If-Match: " + etag), 412, "PreconditionFailed");
        assertThat(getObject("k").getText()).isEqualTo("b");
        putObject("k", "a");
        assertThat(putObject("k", "d", "If-Match: " + etag).status()).isEqualTo(200);
    }

    @Test
    void concurrentCompareAndSwapLosesNoIncrement() throws Exception {
        putObject("k", "0");
        Callable<Void> incrementer = () -> {
            try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
                int successCount = 0;
                while (successCount < 200) {
                    Reply current = connection.sendRequest("GET", "/b/k", new byte[0]);
                    byte[] next = Integer.toString(Integer.parseInt(current.getText()) + 1)
                            .getBytes(UTF_8);
                    successCount += connection
                                            .sendRequest(
                                                    "PUT",
                                                    "/b/k",
                                                    next,
                                                    "If-Match: "
                                                            + current.headers().get("ETag"))
                                            .status()
                                    == 200
                            ? 1
                            : 0;
                }
            }
            return null;
        };
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<Void>> results = executor.invokeAll(Collections.nCopies(8, incrementer));
        executor.shutdown();
        for (Future<Void> result : results) {
            result.get();
        }
        assertThat(getObject("k").getText()).isEqualTo("1600");
    }

    @ParameterizedTest
    @CsvSource({
        "2-4,206,234,bytes 2-4/10",
        "7-,206,789,bytes 7-9/10",
        "8-9223372036854775807,206,89,bytes 8-9/10",
        "-3,206,789,bytes 7-9/10",
        "-99,206,0123456789,bytes 0-9/10",
        "5-2,200,0123456789,"
    })
    void servesRanges(String range, int status, String expectedText, String contentRange) throws Exception {
        putObject("k", "0123456789");
        Reply reply = getObject("k", "Range: bytes=" + range);
        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.getText()).isEqualTo(expectedText);
        assertThat(reply.headers().get("Content-Range")).isEqualTo(contentRange);
    }

    @ParameterizedTest
    @ValueSource(strings = {"3-", "3-9", "-0"})
    void refusesUnsatisfiableRange(String range) throws Exception {
        putObject("k", "abc");
        assertError(getObject("k", "Range: bytes=" + range), 416, "InvalidRange");
    }

    /** The checksums are the standard check values of "123456789". */
    @ParameterizedTest
    @CsvSource({"x-amz-checksum-crc32,y/Q5Jg==", "x-amz-checksum-crc32c,4waSgw=="})
    void verifiesChecksumsInHeadersAndChunkedTrailers(String name, String checksum) throws Exception {
        String body = "4;chunk-signature=ab\r\n1234\r\n5\r\n56789\r\n0\r\n" + name + ":" + checksum + "\r\n\r\n";
        String[] headers = {CHUNKED_HEADER, "x-amz-trailer: " + name, "x-amz-decoded-content-length: 9"};
        assertError(putObject("k", body.replace("1234", "1235"), headers), 400, "BadDigest");
        assertError(putObject("k", "123456780", name + ": " + checksum), 400, "BadDigest");
        assertError(putObject("k", "9\r\n1234", headers), 400, "IncompleteBody");
        assertError(putObject("k", "z\r\n", headers), 400, "InvalidRequest");
        assertError(getObject("k"), 404, "NoSuchKey");
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            connection.writeHead("PUT", "/b/k", body.length(), headers);
            for (byte value : body.getBytes(UTF_8)) {
                connection.writeBody(new byte[] {value});
            }
            assertThat(connection.readReply(true).status()).isEqualTo(200);
        }
        assertThat(getObject("k").getText()).isEqualTo("123456789");
        assertThat(putObject("plain", "123456789", name + ": " + checksum).headers())
                .containsEntry("ETag", getObject("k").headers().get("ETag"));
    }

    @Test
    void answersExpectContinueAndKeepsConnectionAfterErrors() throws Exception {
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            connection.writeHead("PUT", "/b/k", 3, "Expect: 100-continue");
            connection.writeBody(new byte[0]);
            assertThat(connection.readReply(false).status()).isEqualTo(100);
            connection.writeBody(new byte[3]);
            assertThat(connection.readReply(true).status()).isEqualTo(200);
            assertThat(connection.sendRequest("HEAD", "/b/absent", new byte[0]).status())
                    .isEqualTo(404);
            assertError(connection.sendRequest("PUT", "/b/k?tagging", new byte[100_000]), 501, "NotImplemented");
            assertThat(connection.sendRequest("GET", "/b/k", new byte[0]).body())
                    .hasSize(3);
        }
    }

    @Test
    void listsAtMostOneThousandKeysPerPage() throws Exception {
        List<String> keys = putObjects(1_001);
        List<Reply> pages = listPages("&max-keys=5000");
        assertThat(getElements(pages, "KeyCount")).containsExactly("1000", "1");
        assertThat(getElements(pages, "Key")).isEqualTo(keys);
        assertThat(getElements(listPages("&start-after=k10998"), "Key")).containsExactly("k10999", "k11000");
    }

    @Test
    void groupsKeysByDelimiterAcrossPages() throws Exception {
        for (String key : List.of("o", "p/a", "p/b/1", "p/b/2", "p/b0", "p/c/1/2", "q")) {
            putObject(key, "x");
        }
        List<Reply> pages = listPages("&prefix=p/&delimiter=/&max-keys=1");
        assertThat(getElements(pages, "Key")).containsExactly("p/a", "p/b0");
        assertThat(getElements(pages, "CommonPrefixes"))
                .containsExactly("<Prefix>p/b/</Prefix>", "<Prefix>p/c/</Prefix>");
    }

    @Test
    void escapesKeys() throws Exception {
        putObject("a+%20%3C%26%C3%A9", "x");
        assertThat(getElements(listPages(""), "Key")).containsExactly("a+ &#60;&#38;é");
        assertThat(getElements(listPages("&encoding-type=url"), "Key")).containsExactly("a%2B+%3C%26%C3%A9");
        deleteObjects(List.of("a+ &lt;&amp;é"));
        assertThat(control.getCounters().objectCount()).isZero();
    }

    @Test
    void deletesPresentAndAbsentKeys() throws Exception {
        List<String> keys = putObjects(3);
        assertThat(sendRequest("DELETE", "/b/" + keys.get(0)).status()).isEqualTo(204);
        assertThat(deleteObjects(keys.subList(0, 2)).getElements("Deleted")).hasSize(2);
        assertThat(getElements(listPages(""), "Key")).containsExactly(keys.get(2));
    }

    @Test
    void everyBucketExists() throws Exception {
        assertThat(sendRequest("HEAD", "/new").status()).isEqualTo(200);
        assertThat(sendRequest("PUT", "/new").status()).isEqualTo(200);
    }

    @Test
    void refusesInvalidRequests() throws Exception {
        assertError(putObject("k".repeat(1_025), "x"), 400, "KeyTooLongError");
        assertError(putObject("%zz", "x"), 400, "InvalidURI");
        assertError(putObject("k", "", "x-amz-copy-source: /b/other"), 501, "NotImplemented");
        assertError(sendRequest("GET", "/b?list-type=2&max-keys=-1"), 400, "InvalidArgument");
        assertError(sendRequest("GET", "/b?list-type=2&continuation-token=!"), 400, "InvalidArgument");
        assertError(deleteObjects(Collections.nCopies(1_001, "k")), 400, "MalformedXML");
        assertError(deleteObjects(List.of("<")), 400, "MalformedXML");
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            connection.writeHead("PUT", "/b/k", 1L << 40);
            connection.writeBody(new byte[0]);
            assertError(connection.readReply(true), 400, "EntityTooLarge");
        }
        assertThat(control.getCounters().objectCount()).isZero();
    }

    @Test
    void reportsMemoryLimitAndReusesFreedMemory() throws Exception {
        restartSimulator(createConfig().memoryLimitMib(8));
        try (HttpConnection connection = new HttpConnection(simulator.getEndpoint())) {
            for (int iteration = 0; iteration < 4; iteration++) {
                byte[] bytes = createRandomBytes(6 << 20, iteration);
                assertThat(connection.sendRequest("PUT", "/b/k", bytes).status())
                        .isEqualTo(200);
                Reply refusal = connection.sendRequest("PUT", "/b/second", bytes);
                assertError(refusal, 507, "InsufficientStorage");
                assertThat(refusal.getText()).contains("limit of 8 MiB");
                assertThat(connection.sendRequest("GET", "/b/k", new byte[0]).body())
                        .isEqualTo(bytes);
                connection.sendRequest("DELETE", "/b/k", new byte[0]);
            }
        }
    }

    @Test
    void countsRequestsBytesAndCost() throws Exception {
        putObject("data/shards/1/log/2/3", "12345");
        putObject("shards/1/root", "123");
        getObject("shards/1/root", "Range: bytes=-2");
        getObject("nodes/absent");
        listPages("&prefix=shards/1/index/");
        waitUntil(() -> control.getCounters().overhead().sampleCount() == 5);
        Counters counters = control.getCounters();
        assertThat(counters.requests())
                .containsExactly(
                        new Counters.Row(Operation.PUT, KeyClass.LOG, 1, 5),
                        new Counters.Row(Operation.PUT, KeyClass.ROOT, 1, 3),
                        new Counters.Row(Operation.GET, KeyClass.ROOT, 1, 2),
                        new Counters.Row(Operation.GET, KeyClass.NODES, 1, 0),
                        new Counters.Row(Operation.LIST, KeyClass.INDEX, 1, 0));
        assertThat(counters.getRequestCount(Operation.PUT, KeyClass.LOG)).isEqualTo(1);
        assertThat(counters.getByteCount(Operation.PUT)).isEqualTo(8);
        assertThat(counters.statusCounts()).isEqualTo(Map.of(200, 3L, 206, 1L, 404, 1L));
        assertThat(counters.costUsd() * 1e6).isCloseTo(15.8, within(1e-6));
        control.resetCounters();
        assertThat(control.getCounters().requests()).isEmpty();
        assertThat(control.getCounters().storedBytes()).isEqualTo(8);
    }
}
