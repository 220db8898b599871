package io.varve.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.varve.protocol.RequestId;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
    private static final NodeOptions OPTIONS =
            NodeOptions.builder().shardCount(1).pendingRequestBytes(128 << 20).build();
    private static final NodeServer NODE = NodeServer.start(
            new MemoryObjectStore(),
            NodeAddresses.resolve("127.0.0.1:0", null, null),
            SecurityConfig.LOOPBACK_ONLY,
            OPTIONS);
    private static final URI BASE_URI = URI.create("http://" + NODE.getHttpAddress() + "/v1/");
    private static final HttpClient CLIENT = HttpClient.newHttpClient();
    private static final String COMMIT = """
            {"database": "%s", "idempotency_key": "job", %s
             "changes": [{"table": "events", "added_blocks": [{"uncompressed_data": "%s"}]}]}""";

    @AfterAll
    static void closeNode() {
        NODE.close();
    }

    @Test
    void keyedCommitAppliesOnceAndItsBytesAreReadable() throws Exception {
        createDatabase("once");
        String commit = COMMIT.formatted("once", "", "aGVsbG8=");

        assertThat(postJson("commit", commit, 200).get("replayed").getAsBoolean())
                .isFalse();
        JsonObject replay = postJson("commit", commit, 200);
        assertThat(replay.get("replayed").getAsBoolean()).isTrue();
        assertThat(replay.getAsJsonObject("receipt").get("version").getAsLong()).isEqualTo(1);
        assertFailure(postJson("commit", COMMIT.formatted("once", "", "b3RoZXI="), 422), "IDENTITY_REUSED");

        String read =
                "{\"database\": \"once\", \"readBlock\": {\"version\": 1, \"table\": \"events\", \"blockId\": 1}}";
        assertThat(postJson("execute", read, 200).has("block_content")).isTrue();
        assertThat(sendPost("execute", read, "application/octet-stream").body()).isEqualTo("hello");
    }

    @Test
    void refusedJobRunsAgainOnlyWithTheReturnedLogPosition() throws Exception {
        createDatabase("fenced");
        JsonObject refusal = assertFailure(
                postJson("commit", COMMIT.formatted("fenced", "\"expected_version\": 7,", "eA=="), 409), "REFUSED");

        // UNCERTAIN is the enum's default value, which the JSON mapping normally omits.
        assertFailure(postJson("commit", COMMIT.formatted("fenced", "", "eA=="), 500), "UNCERTAIN");
        postJson(
                "commit",
                COMMIT.formatted("fenced", "\"log_position\": " + refusal.get("log_position") + ",", "eA=="),
                200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"database\": \"a\", \"commit\": {}}",
                "{\"database\": \"a\", \"idempotency_key\": \"k\", \"internal\": {}, \"commit\": {}}",
                "{\"peer\": {}}",
                "{}"
            })
    void invalidRequestIsRefused(String body) throws Exception {
        assertFailure(postJson("execute", body, 400), "INVALID");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "} {}",
                ", \"expected_verison\": 1}",
                ", \"database\": \"b\"}",
                ", message: 1}",
                ", \"expected_version\": -1}"
            })
    void undecodedBodyClaimsNothingAboutItsKey(String suffix) throws Exception {
        assertFailure(
                postJson("commit", "{\"database\": \"a\", \"idempotency_key\": \"k\"" + suffix, 400), "NOT_ADMITTED");
    }

    @Test
    void expectedMetadataThatNoTableCanHaveIsInvalid() throws Exception {
        String commit =
                "{\"database\": \"a\", \"idempotency_key\": \"k\", \"changes\": [{\"table\": \"t\", \"expected_metadata\": \"%s\"}]}";
        assertThat(postJson("commit", commit.formatted("A".repeat(400_000)), 400)
                        .toString())
                .contains("expected_metadata");
    }

    @Test
    void oversizedBodiesAreRefusedAndReleaseTheirMemory() throws Exception {
        assertThat(postJson("commit", "{\"changes\": " + "[".repeat(100_000), 400)
                        .toString())
                .contains("nesting limit");
        assertThat(postJson("commit", "{\"changes\": [" + "{},".repeat(300_000), 400)
                        .toString())
                .contains("500000 tokens");
        String largest = "{}" + " ".repeat(HttpConnectionHandler.MAX_BODY_BYTES - 2);
        assertFailure(postJson("commit", largest + " ", 413), "NOT_ADMITTED");
        String chunked = formatHead("localhost", "Transfer-Encoding: chunked\r\nConnection: close");
        assertThat(exchangeText(chunked + "2\r\n{}\r\n0\r\n\r\n", false)).startsWith("HTTP/1.1 200");
        String truncated = formatHead("localhost", "Content-Length: " + largest.length()) + "{";
        for (int index = 0; index <= OPTIONS.getMemoryPoolBytes() / largest.length(); index++) {
            assertThat(exchangeText(truncated, true)).isEmpty();
        }
        postJson("get_cluster_status", largest, 200);
    }

    @Test
    void connectionLimitEvictsAnonymousConnectionsBeforeAnyOther() {
        ConnectionTable table = new ConnectionTable();
        Channel busy = new EmbeddedChannel();
        Channel idle = new EmbeddedChannel();
        for (Channel connection : List.of(busy, idle)) {
            table.addConnection(connection);
            assertThat(table.tryStartRequest(connection, "worker")).isTrue();
        }
        table.finishRequest(idle);
        List<Channel> flood = Stream.<Channel>generate(EmbeddedChannel::new)
                .limit(ConnectionTable.MAX_CONNECTION_COUNT)
                .toList();

        assertThat(flood.stream()
                        .map(table::addConnection)
                        .filter(Objects::nonNull)
                        .toList())
                .isEqualTo(flood.subList(0, 2));
        assertThat(flood.stream()
                        .filter(connection -> table.tryStartRequest(connection, "flood"))
                        .count())
                .isEqualTo(ConnectionTable.MAX_CONNECTION_COUNT / 2);
        assertThat(table.tryStartRequest(idle, "worker")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:1, Origin: http://localhost:1, 200",
        "[::1]:1, Accept: */*, 200",
        "rebound.invalid, Accept: */*, 403",
        "127.0.0.1.rebound.invalid, Origin: http://127.0.0.1.rebound.invalid, 403",
        "localhost:1, Origin: http://localhost:2, 403",
        "localhost:1, Origin: null, 403",
        "localhost:1, Content-Type: text/plain, 415"
    })
    void foreignPageIsRefused(String host, String header, int expectedStatus) throws IOException {
        assertThat(exchangeText(formatHead(host, header + "\r\nConnection: close"), true))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .doesNotContainIgnoringCase("access-control");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String requests = formatHead("localhost", "Accept: */*").repeat(2)
                + formatHead("localhost", "Content-Length: 1\r\nConnection: close") + "x";

        assertThat(exchangeText(requests, false))
                .containsSubsequence("HTTP/1.1 200", NODE.getHttpAddress(), "HTTP/1.1 200", "HTTP/1.1 400");
    }

    private static String formatHead(String host, String headers) {
        return "POST /v1/get_cluster_status HTTP/1.1\r\nHost: %s\r\n%s\r\nContent-Type: application/json\r\n\r\n"
                .formatted(host, headers);
    }

    private static String exchangeText(String request, boolean closesOutput) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), BASE_URI.getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            if (closesOutput) {
                socket.shutdownOutput();
            }
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static void createDatabase(String name) throws Exception {
        postJson(
                "create_database",
                "{\"database\": \"%s\", \"request_id\": \"%s\"}".formatted(name, RequestId.generate()),
                200);
    }

    private static JsonObject assertFailure(JsonObject response, String expectedClass) {
        JsonObject failure = response.getAsJsonObject("failure");
        assertThat(failure.get("outcome_class").getAsString()).isEqualTo(expectedClass);
        return failure;
    }

    private static JsonObject postJson(String operation, String body, int expectedStatus) throws Exception {
        HttpResponse<String> response = sendPost(operation, body, "*/*");
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return JsonParser.parseString(response.body()).getAsJsonObject();
    }

    private static HttpResponse<String> sendPost(String operation, String body, String accept) throws Exception {
        return CLIENT.send(
                HttpRequest.newBuilder(BASE_URI.resolve(operation))
                        .headers("Content-Type", "application/json", "Accept", accept)
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
