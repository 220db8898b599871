package io.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.RpcServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands in their own processes, which get a signal or wait at a prompt while the database changes. */
@Tag("slow")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class InterruptedCommandTest extends TableCommandTestBase {
    private @Nullable Process lastProcess;

    @AfterEach
    void killProcess() {
        if (lastProcess != null) {
            lastProcess.descendants().forEach(ProcessHandle::destroyForcibly);
            lastProcess.destroyForcibly();
        }
    }

    @Test
    void signalBeforeEndOfStdinCommitsNothing() throws Exception {
        Process process = startCommand("commit " + database + " --table=raw --add=- --idempotency-key=job");
        // The write exceeds the capacity of the pipe, so it returns once the command reads stdin.
        process.getOutputStream().write(new byte[2_000_000]);
        process.toHandle().destroy();
        process.getOutputStream().close();
        assertThat(process.waitFor()).isEqualTo(1);
        assertThat(runJson("outcome", database, "--idempotency-key=job")
                        .parseJson(0)
                        .get("outcome")
                        .textValue())
                .isEqualTo("cancelled");
    }

    @Test
    void importFromStdinReportsSignal() throws Exception {
        Process process = startCommand("import " + database + " events - --format=csv --idempotency-key=job");
        process.getOutputStream().write(("id,name\n" + "1,a\n".repeat(400_000)).getBytes(UTF_8));
        process.getOutputStream().flush();
        process.toHandle().destroy();
        // The shutdown hook deletes the temporary copy while the command still waits for the end of stdin.
        boolean unused = process.waitFor(1, TimeUnit.SECONDS);
        process.getOutputStream().close();

        awaitOutput(process, "interrupted by a signal");
        assertThat(process.waitFor()).isEqualTo(1);
    }

    @Test
    void pipeNeedsNoProgramOnPath() throws Exception {
        Process process = startProcess(
                "sh", "-c", "PATH=/nonexistent; " + formatCommand("commit " + database + " --table=raw --add=-"));
        process.getOutputStream().write(1);
        process.getOutputStream().close();

        assertThat(process.waitFor()).isZero();
    }

    /** The signal reaches the rest of the process group, and the JVM is too slow to handle its own. */
    @ParameterizedTest
    @ValueSource(strings = {"commit %s --table=raw --add=-", "import %s events - --format=csv"})
    void signalThatTheJvmHasNotHandledCommitsNothing(String command) throws Exception {
        Process process = startCommand(command.replace("%s", database) + " --idempotency-key=job");
        process.getOutputStream().write(("id,name\n" + "1,a\n".repeat(400_000)).getBytes(UTF_8));
        process.descendants().forEach(ProcessHandle::destroy);
        process.getOutputStream().close();

        awaitOutput(process, "interrupted by a signal");
        assertThat(process.waitFor()).isEqualTo(1);
        assertThat(runJson("outcome", database, "--idempotency-key=job")
                        .parseJson(0)
                        .get("outcome")
                        .textValue())
                .isEqualTo("cancelled");
    }

    @Test
    @ExpectedToFail(
            value = "The end of a pipe does not show why its producer ended",
            withExceptions = AssertionError.class)
    void signalThatReachesOnlyTheProducerCommitsNothing() throws Exception {
        Process pipeline = startProcess(
                "sh",
                "-c",
                "sh -c 'printf half; kill $$' | " + formatCommand("commit " + database + " --table=raw --add=-"));

        assertThat(pipeline.waitFor()).isEqualTo(1);
    }

    @Test
    void signalEndsPrompt() throws Exception {
        Process terminal = startAtPrompt("db drop " + database);
        terminal.descendants().forEach(ProcessHandle::destroy);
        awaitOutput(terminal, "interrupted by a signal");
        assertThat(terminal.waitFor()).isEqualTo(1);
        runJson("history", database).assertExitCode(0);
    }

    @Test
    void confirmedDropIsRefusedAfterCommit() throws Exception {
        Process terminal = startAtPrompt("db drop " + database);
        runJson("commit", database, "--table=raw").assertExitCode(0);
        assertThat(confirmPrompt(terminal)).isEqualTo(3);
        assertThat(confirmPrompt(startAtPrompt("db drop " + database))).isZero();
    }

    @Test
    void confirmedExpiryStopsAtHorizonOfPrompt() throws Exception {
        runJson("commit", database, "--table=raw").assertExitCode(0);
        String idOption = "--request-id=" + RequestId.generate();
        Process terminal = startAtPrompt("expire " + database + " --keep-versions=1 " + idOption);
        runJson("commit", database, "--table=raw").assertExitCode(0);
        assertThat(confirmPrompt(terminal)).isZero();
        assertThat(runJson("expire", database, "--keep-versions=1", "--yes", idOption)
                        .parseJson(0)
                        .get("horizon")
                        .longValue())
                .isEqualTo(1);
    }

    @Test
    void interruptedRestoreIsUncertain() throws Exception {
        URI backup = Files.createDirectory(directory.resolve("backup")).toUri();
        runJson("backup", "create", database, "--to=" + backup, "--store=" + storeUri)
                .assertExitCode(0);
        CompletableFuture<Void> firstPage = new CompletableFuture<>();
        try (RpcServer server = RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), request -> {
            if (request.hasRestorePage()) {
                firstPage.complete(null);
                return new CompletableFuture<>();
            }
            Response.Builder status = Response.newBuilder();
            status.getClusterBuilder().addShardsBuilder();
            return CompletableFuture.completedFuture(status.build());
        })) {
            Process process = startCommand(
                    "backup restore --as=copy --from=" + backup + " --endpoints=127.0.0.1:" + server.getPort());
            firstPage.get();
            process.toHandle().destroy();
            assertThat(process.waitFor()).isEqualTo(4);
            awaitOutput(process, "run it again");
        }
    }

    private Process startCommand(String arguments) throws IOException {
        return startProcess("sh", "-c", formatCommand(arguments));
    }

    private Process startAtPrompt(String arguments) throws IOException {
        ExternalPrograms.requirePrograms("script");
        Process terminal =
                startProcess("script", "--quiet", "--return", "--command", formatCommand(arguments), "/dev/null");
        awaitOutput(terminal, "[y/N]");
        return terminal;
    }

    private Process startProcess(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("VARVE_ENDPOINTS", node.getAddress());
        lastProcess = builder.start();
        return lastProcess;
    }

    private static String formatCommand(String arguments) {
        return "exec '%s' --add-opens=java.base/java.nio=ALL-UNNAMED %s %s"
                .formatted(
                        Path.of(System.getProperty("java.home"), "bin", "java"),
                        VarveCommand.class.getName(),
                        arguments);
    }

    private static int confirmPrompt(Process terminal) throws IOException, InterruptedException {
        terminal.getOutputStream().write("y\n".getBytes(UTF_8));
        terminal.getOutputStream().flush();
        return terminal.waitFor();
    }

    private static void awaitOutput(Process process, String text) throws IOException {
        StringBuilder output = new StringBuilder();
        while (output.indexOf(text) < 0) {
            int next = process.getInputStream().read();
            assertThat(next).as("the byte after: %s", output).isNotNegative();
            output.append((char) next);
        }
    }
}
