package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.varve.cli.command.ExitCodes;
import io.varve.cli.command.Invocation;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.RpcServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Fails each request of a command in turn, and checks what its exit code and its {@code resolve} command claim against the
 * versions that it made. Then runs the job again as the manual says, which must apply it exactly once.
 */
class ExitCodeTest extends TableCommandTestBase {
    private enum Fault {
        /** The request and all later ones are not admitted. */
        OUTAGE,
        /** Only this request is not admitted. */
        SINGLE_FAILURE,
        /** The request executes, and its reply is lost. */
        LOST_REPLY,
        /** The request gets no answer, and executes after the command and its resolve. */
        LATE_REQUEST,
        /** Another process resolves the job's key just before the request executes. */
        FENCE
    }

    private enum Identity {
        NONE,
        KEY,
        REQUEST_ID
    }

    // The client re-sends after neither of these, so no case waits for a timeout.
    private static final Response NOT_ADMITTED = Failures.newResponse(FailureCode.CORRUPT_DATA, "Injected failure");
    private static final Response NO_ANSWER =
            Failures.newResponse(Failure.newBuilder().setCodeValue(99).setMessage("Injected loss"));

    @AutoClose
    private final Transport transport = GrpcTransport.forClient(Credentials.NONE);

    private int databaseCount;

    @Tag("slow")
    @Test
    void exitCodesOfDeleteAreTrue() throws IOException {
        checkCommand("delete DB t --where=id=1", Identity.REQUEST_ID, List.of(Fault.LOST_REPLY));
    }

    @Test
    void supersededRunHasItsOwnExitCode() throws IOException {
        Object[] command = {"import", database, "t", writeFile("rows.csv", "id\n1\n"), "--idempotency-key=job"};
        try (FaultyProxy proxy = new FaultyProxy(Fault.FENCE, 1)) {
            JsonNode report = CommandResult.runCommand(
                            List.of("--output=json", "--endpoints=" + proxy.getAddress()), command)
                    .parseJson(6);

            assertThat(report.get("error").textValue()).isEqualTo("superseded");
            assertThat(report.has("resolve_command")).isFalse();
        }
        assertThat(getVersion()).isZero();
        assertThat(runJson(command).parseJson(0).get("replayed").booleanValue()).isFalse();
    }

    @Test
    void closedStdoutDoesNotHideChangeOfGrantsFile() throws IOException {
        OutputStream closed = OutputStream.nullOutputStream();
        closed.close();
        String file = "--grants-file=" + directory.resolve("grants");
        for (List<String> command : List.of(
                List.of("token", "create", "reader", "--permission=read", "--all-databases", file),
                List.of("token", "revoke", "reader", file))) {
            assertThat(VarveCommand.executeCommand(new Invocation(closed, OutputStream.nullOutputStream()), command))
                    .isEqualTo(4);
        }
    }

    @Tag("slow")
    @ParameterizedTest
    @CsvSource({
        "import DB t FILE, KEY",
        "import DB new LARGE_FILE, NONE",
        "import DB new LARGE_FILE, REQUEST_ID",
        "delete DB t --where=id=1, NONE",
        "delete DB t --where=id=1, KEY",
        "compact DB, NONE",
        "table add-column DB t note=VARCHAR, REQUEST_ID",
        "commit DB --table=raw --add FILE, KEY",
        "restore DB --tag=first, KEY"
    })
    void exitCodesAreTrue(String command, Identity identity) throws IOException {
        checkCommand(command, identity, List.of(Fault.values()));
    }

    private void checkCommand(String template, Identity identity, List<Fault> faults) throws IOException {
        Path file = writeFile("rows.csv", "id\n1\n2\n");
        Path largeFile = writeFile("large.csv", "text\n" + ("x".repeat(1000) + "\n").repeat(5000));
        for (Fault fault : faults) {
            boolean hasFailed = true;
            for (int index = 0; hasFailed; index++) {
                database = "exit-codes-" + databaseCount++;
                runJson("db", "create", database).assertExitCode(0);
                runJson("import", database, "t", file).assertExitCode(0);
                runJson("tag", "create", database, "first").assertExitCode(0);
                runJson("import", database, "t", file).assertExitCode(0);
                Map<String, Object> values = Map.of("DB", database, "FILE", file, "LARGE_FILE", largeFile);
                List<Object> command = new ArrayList<>();
                Splitter.on(' ').split(template).forEach(word -> command.add(values.getOrDefault(word, word)));
                if (identity != Identity.NONE) {
                    command.add(
                            identity == Identity.KEY
                                    ? "--idempotency-key=job"
                                    : "--request-id=" + RequestId.generate());
                }
                hasFailed = checkRun(command, identity, fault, index);
                assertThat(hasFailed || index > 0)
                        .as("a fault reached %s", command)
                        .isTrue();
            }
        }
    }

    /** Returns whether the command sent the request with {@code faultIndex}. */
    private boolean checkRun(List<Object> command, Identity identity, Fault fault, int faultIndex) {
        String description = command + " with " + fault + " at request " + faultIndex;
        try (FaultyProxy proxy = new FaultyProxy(fault, faultIndex)) {
            boolean claimsCommit = runAndResolve(proxy, command);
            proxy.lateRequests.forEach(request -> forwardRequest(request).join());
            assertThat(getVersion()).as(description).isEqualTo(claimsCommit ? 3 : 2);

            if (!claimsCommit) {
                if (identity == Identity.REQUEST_ID) {
                    command.set(command.size() - 1, "--request-id=" + RequestId.generate());
                }
                runJson(command.toArray()).assertExitCode(0);
            }
            if (identity != Identity.NONE) {
                try (FaultyProxy secondProxy = new FaultyProxy(fault, faultIndex)) {
                    assertThat(runAndResolve(secondProxy, command))
                            .as("repeated %s", description)
                            .isTrue();
                }
                assertThat(runJson(command.toArray())
                                .parseJson(0)
                                .get("replayed")
                                .booleanValue())
                        .isTrue();
            }
            assertThat(getVersion()).as(description).isEqualTo(3);
            return proxy.requestCount.get() > faultIndex;
        }
    }

    /** Returns whether the command, or the resolve that it asks for, says that the job committed. */
    private boolean runAndResolve(FaultyProxy proxy, List<Object> command) {
        CommandResult result = CommandResult.runCommand(
                List.of("--output=json", "--endpoints=" + proxy.getAddress()), command.toArray());
        if (result.exitCode() != ExitCodes.UNCERTAIN_OUTCOME) {
            return result.exitCode() == ExitCodes.SUCCESS || result.exitCode() == ExitCodes.IDENTITY_REUSED;
        }
        String resolve =
                result.parseJson(4).get("resolve_command").textValue().replace(proxy.getAddress(), node.getAddress());
        List<String> words = Splitter.on(' ').splitToList(resolve);
        return CommandResult.runCommand(words.subList(1, words.size()), "--output=json")
                .parseJson(0)
                .get("outcome")
                .textValue()
                .equals("committed");
    }

    private long getVersion() {
        return forwardRequest(Request.newBuilder()
                        .setDatabase(database)
                        .setGetSnapshot(GetSnapshot.getDefaultInstance())
                        .build())
                .join()
                .getSnapshot()
                .getVersion();
    }

    private CompletableFuture<Response> forwardRequest(Request request) {
        return transport.send(node.getAddress(), request, Duration.ofMinutes(1).toNanos());
    }

    /** Hides the node's address, so that the client sends every request here. */
    private final class FaultyProxy implements AutoCloseable {
        final AtomicInteger requestCount = new AtomicInteger();
        final List<Request> lateRequests = new CopyOnWriteArrayList<>();
        private final RpcServer server;

        FaultyProxy(Fault fault, int faultIndex) {
            server = RpcServer.start(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    request -> handleRequest(request, fault, faultIndex));
        }

        String getAddress() {
            return "127.0.0.1:" + server.getPort();
        }

        private CompletableFuture<Response> handleRequest(Request request, Fault fault, int faultIndex) {
            if (request.hasGetClusterStatus()) {
                Response.Builder status = Response.newBuilder();
                status.getClusterBuilder().addShardsBuilder();
                return CompletableFuture.completedFuture(status.build());
            }
            int index = requestCount.getAndIncrement();
            if (index < faultIndex || (index > faultIndex && fault != Fault.OUTAGE)) {
                return forwardRequest(request);
            }
            return switch (fault) {
                case OUTAGE, SINGLE_FAILURE -> CompletableFuture.completedFuture(NOT_ADMITTED);
                case LOST_REPLY -> forwardRequest(request).thenApply(response -> NO_ANSWER);
                case FENCE ->
                    forwardRequest(Request.newBuilder()
                                    .setDatabase(database)
                                    .setIdempotencyKey("job")
                                    .setResolve(Resolve.getDefaultInstance())
                                    .build())
                            .thenCompose(resolution -> forwardRequest(request));
                case LATE_REQUEST -> {
                    lateRequests.add(request);
                    yield CompletableFuture.completedFuture(NO_ANSWER);
                }
            };
        }

        @Override
        public void close() {
            server.close();
        }
    }
}
