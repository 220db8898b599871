package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.varve.client.VarveClient;
import io.varve.protocol.Limits;
import io.varve.server.NodeServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the curl and Python examples against secured nodes. It needs curl, jq and python3. */
class HttpExamplesTest {
    private static final Path CURL_EXAMPLE = Path.of("../../examples/curl/commit.sh");
    private static final Path PYTHON_EXAMPLE = Path.of("../../examples/python/worker.py");

    @TempDir
    private static Path directory;

    private static SecuredCluster cluster;
    private static String url;

    @BeforeAll
    static void startCluster() {
        cluster = new SecuredCluster(directory);
        url = "https://" + cluster.nodes.get(0).getHttpAddress();
        ExternalPrograms.requirePrograms("curl", "jq", "python3");
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @Test
    void curlCommitsOnceThroughAnyNode() throws IOException {
        createDatabase("curl \"quoted\"");
        byte[] content = new byte[2 << 20];
        new Random(1).nextBytes(content);
        Path file = Files.write(directory.resolve("random"), content);
        for (int index = 0; index < 2; index++) {
            String nodeUrl = "https://" + cluster.nodes.get(index).getHttpAddress();
            CommandResult result = runProgram(CURL_EXAMPLE, nodeUrl, "curl \"quoted\"", "events", "job", file)
                    .assertExitCode(0);

            assertThat(result.stderr()).contains("\"version\":\"1\"", "\"replayed\":" + (index > 0));
            assertThat(result.stdout().toByteArray()).isEqualTo(content);
        }
    }

    @Test
    void curlCommitsAfterRefusal() throws IOException {
        Path file = Files.writeString(directory.resolve("refused"), "content");
        runProgram(CURL_EXAMPLE, url, "late", "events", "job", file).assertExitCode(4);
        createDatabase("late");
        runProgram(CURL_EXAMPLE, url, "late", "events", "job", file).assertExitCode(0);
    }

    @Test
    void httpEnforcesTokens() throws IOException {
        Path token = cluster.createToken("tenant", "read", "--database=tenant");
        Path config = Files.writeString(directory.resolve("curlrc"), "user = browser:" + Files.readString(token));
        List<String> command = List.of(
                "curl",
                "--silent",
                "--cacert",
                cluster.secrets.getCaFile().toString(),
                "--header",
                "Content-Type: application/json",
                "--data",
                "{\"database\": \"other\"}",
                "--write-out",
                "%{http_code}",
                url + "/v1/get_snapshot");

        assertThat(runProgram(command.toArray()).stdout().toStringUtf8())
                .contains("UNAUTHENTICATED")
                .endsWith("401");
        assertThat(runProgram(Stream.concat(command.stream(), Stream.of("--config", config))
                                .toArray())
                        .stdout()
                        .toStringUtf8())
                .contains("PERMISSION_DENIED")
                .endsWith("403");
    }

    @Test
    void pythonWorkerReportsEachOutcomeClass() throws IOException {
        // A stopped node comes first, so every run must re-send.
        cluster.startNode("127.0.0.1:0", cluster.secrets.getNodeTokenFile());
        NodeServer stoppedNode = cluster.nodes.remove(2);
        stoppedNode.close();
        String stoppedUrl = "https://" + stoppedNode.getHttpAddress();
        Path file = Files.writeString(directory.resolve("job"), "first");
        Object[] command = {PYTHON_EXAMPLE, "--urls", stoppedUrl + "," + url, "python", "events", file};

        assertThat(runProgram(command).assertExitCode(1).stderr()).contains("RejectedError");
        createDatabase("python");
        assertThat(runProgram(command).parseJson(0).toString()).contains("\"version\":1,\"replayed\":false");
        assertThat(runProgram(command).parseJson(0).toString()).contains("\"version\":1,\"replayed\":true");
        runProgram(PYTHON_EXAMPLE, "--urls", stoppedUrl, "--timeout=0.1", "python", "events", file)
                .assertExitCode(4);
        Files.writeString(file, "second");
        runProgram(command).assertExitCode(5);
        byte[] oversized = new byte[Limits.MAX_STORED_BLOCK_BYTES + 1];
        new Random(1).nextBytes(oversized);
        Files.write(file, oversized);
        assertThat(runProgram(command).assertExitCode(5).stderr()).contains("this request is invalid");
    }

    @Test
    void supersededRunHasItsOwnExitCode() throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext(
                "/v1/get_log_position",
                exchange -> sendResponse(exchange, 200, "\"log_status\": {\"log_position\": 1}"));
        node.createContext(
                "/v1/commit",
                exchange -> sendResponse(
                        exchange,
                        409,
                        "\"failure\": {\"outcome_class\": \"UNCERTAIN\", \"code\": \"SUPERSEDED\", \"message\": \"\"}"));
        node.start();
        try {
            String nodeUrl = "http://127.0.0.1:" + node.getAddress().getPort();
            Path file = Files.writeString(directory.resolve("superseded"), "content");
            runWithEnvironment(Map.of(), CURL_EXAMPLE, nodeUrl, "acme", "events", "job", file)
                    .assertExitCode(6);
            runWithEnvironment(Map.of(), PYTHON_EXAMPLE, "--urls", nodeUrl, "acme", "events", file)
                    .assertExitCode(6);
        } finally {
            node.stop(0);
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String result) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody()
                    .write(("{\"replayed\": false, " + result + "}").getBytes(StandardCharsets.UTF_8));
        }
    }

    private static void createDatabase(String name) {
        try (VarveClient client = cluster.openClient(cluster.secrets.getAdminTokenFile())) {
            client.createDatabase(name);
        }
    }

    private static CommandResult runProgram(Object... command) throws IOException {
        return runWithEnvironment(cluster.secrets.getAdminCredentials().toEnvironment(), command);
    }

    private static CommandResult runWithEnvironment(Map<String, String> environment, Object... command)
            throws IOException {
        Path stderr = Files.createTempFile(directory, "stderr", "");
        ProcessBuilder builder =
                new ProcessBuilder(Stream.of(command).map(Object::toString).toList()).redirectError(stderr.toFile());
        builder.environment().putAll(environment);
        builder.environment().put("no_proxy", "*");
        Process process = builder.start();
        ByteString stdout = ByteString.readFrom(process.getInputStream());
        return new CommandResult(process.onExit().join().exitValue(), stdout, Files.readString(stderr));
    }
}
