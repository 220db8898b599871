package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.cli.command.Invocation;
import io.varve.cli.command.SignalHook;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.RpcServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits to a server that never answers them, and to a port with no server. */
class UncertainCommitTest {
    private final CompletableFuture<Request> receivedCommit = new CompletableFuture<>();

    @AutoClose
    private final RpcServer server =
            RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), this::handleRequest);

    @Test
    void printsResolveCommandAfterTimeout() {
        CommandResult result = CommandResult.runCommand(
                createArguments(server.getPort()), "--timeout=1s", "--idempotency-key=it's $1");

        JsonNode report = result.parseJson(4);
        String expected = "varve resolve acme --request-id %s --idempotency-key 'it'\\''s $1' --endpoints 127.0.0.1:%d"
                .formatted(report.get("request_id").textValue(), server.getPort());
        assertThat(report.get("idempotency_key").textValue()).isEqualTo("it's $1");
        assertThat(report.get("resolve_command").textValue()).isEqualTo(expected);
        assertThat(result.stderr()).contains(expected);
    }

    // The JVM handles SIGINT in the same way, but a background build would pass it on as ignored.
    @Test
    void printsResolveCommandAfterSignal(@TempDir Path directory) throws Exception {
        try (JavaProcess process = new JavaCommand(VarveCommand.class.getName(), directory.resolve("log"))
                .addArguments(createArguments(server.getPort()))
                .start()) {
            String requestId = receivedCommit.get(1, TimeUnit.MINUTES).getRequestId();
            process.terminate();

            assertThat(process.waitForExit(Duration.ofMinutes(1))).isEqualTo(4);
            assertThat(process.readLogTail()).contains("varve resolve acme --request-id " + requestId);
        }
    }

    @Test
    void keepsExitCodeIfSignalFollowsTheCommand(@TempDir Path directory) {
        try (JavaProcess process = new JavaCommand(LateSignal.class.getName(), directory.resolve("log")).start()) {
            assertThat(process.waitForExit(Duration.ofMinutes(1))).isEqualTo(4);
        }
    }

    /** Exits from another thread, as the JVM's signal handler does, after the command has its exit code. */
    static final class LateSignal {
        public static void main(String[] arguments) {
            Invocation invocation = new Invocation(System.out, System.err);
            invocation.enableInterrupts();
            Runtime.getRuntime().addShutdownHook(new SignalHook(invocation, CompletableFuture.completedFuture(4)));
            new Thread(() -> System.exit(143)).start();
        }
    }

    @Test
    void reportsUnreachableClusterAsPlainErrorOnlyForNewRequest() throws IOException {
        try (Socket unconnected = new Socket()) {
            unconnected.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            List<String> arguments = createArguments(unconnected.getLocalPort());

            CommandResult.runCommand(arguments, "--timeout=200ms").assertExitCode(1);
            CommandResult.runCommand(arguments, "--timeout=200ms", "--idempotency-key=job")
                    .assertExitCode(4);
            CommandResult.runCommand(arguments, "--timeout=200ms", "--request-id", RequestId.generate())
                    .assertExitCode(4);
        }
    }

    private static List<String> createArguments(int port) {
        return List.of("commit", "acme", "--table=events", "--output=json", "--endpoints=127.0.0.1:" + port);
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        if (request.hasCommit()) {
            receivedCommit.complete(request);
            return new CompletableFuture<>();
        }
        Response.Builder response = Response.newBuilder();
        if (request.hasGetLogPosition()) {
            response.getLogStatusBuilder().setLogPosition(1);
        } else {
            response.getClusterBuilder().addShardsBuilder();
        }
        return CompletableFuture.completedFuture(response.build());
    }
}
