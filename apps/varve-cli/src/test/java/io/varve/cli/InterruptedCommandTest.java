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
import java.util.List;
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

    @ParameterizedTest
    @ValueSource(strings = {"--add=-", "--from-command='cat /proc/$PPID/fd/0' --idempotency-key=job"})
    void signalBeforeEndOfStdinCommitsNothing(String input) throws Exception {
        Process process = startCommand("commit " + database + " --table=raw " + input);
        // The write exceeds the capacity of the pipe, so it returns once the command reads stdin.
        process.getOutputStream().write(new byte[2_000_000]);
        process.toHandle().destroy();
        process.getOutputStream().close();
        assertThat(process.waitFor()).isEqualTo(1);
        assertNothingCommitted(input);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "--from-command='cat /proc/$PPID/fd/0' --idempotency-key=job"})
    void importFromStdinReportsSignal(String input) throws Exception {
        Process process = startCommand("import " + database + " events --format=csv " + input);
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
    @ValueSource(
            strings = {
                "commit %s --table=raw --add=-",
                "import %s events - --format=csv",
                "commit %s --table=raw --from-command=\"trap '' TERM; cat /proc/\\$PPID/fd/0\" --idempotency-key=job",
                "import %s events --format=csv --from-command=\"trap '' TERM; cat /proc/\\$PPID/fd/0\" --idempotency-key=job"
            })
    void signalThatTheJvmHasNotHandledCommitsNothing(String input) throws Exception {
        Process process = startCommand(input.replace("%s", database));
        process.getOutputStream().write(("id,name\n" + "1,a\n".repeat(400_000)).getBytes(UTF_8));
        process.descendants().forEach(ProcessHandle::destroy);
        process.getOutputStream().close();

        awaitOutput(process, "interrupted by a signal");
        assertThat(process.waitFor()).isEqualTo(1);
        assertNothingCommitted(input);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kill $$",
                "exit 3",
                "false | cat",
                "false; true",
                "cat",
                "head -c 20000000 /dev/zero; false",
                "cat <(echo 2; false)",
                "cat <(echo 2; exit 1)",
                "cat <(false && echo 2)",
                "cat <(false) || exit 1",
                "echo 2 > >(cat; sleep 0.2; false)"
            })
    void failedProducerCommitsNothing(String ending) throws Exception {
        for (String command : List.of("commit %s --table=raw", "import %s events --format=csv")) {
            String arguments = command.replace("%s", database)
                    + " --idempotency-key=job --from-command='echo id; echo 1; " + ending + "'";
            Process process = startCommand(arguments);

            awaitOutput(process, "--from-command exited with");
            assertThat(process.waitFor()).isEqualTo(1);
            assertNothingCommitted(arguments);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "commit %s --table=raw --add=- --idempotency-key=job",
                "commit %s --table=raw --add=- --request-id=%i",
                "commit %s --table=raw --add=- --remove=2",
                "commit %s --table=raw --add=/dev/stdin --advance-offset=orders=0:1",
                "import %s events - --format=jsonl --replace-where=true",
                "import %s events - --format=json --upsert-key=id",
                "import %s events - --format=arrow --replace-where=true",
                "import %s events - --format=parquet --idempotency-key=job",
                "import %s events - --format=csv --idempotency-key=job",
                "import %s events - --format=jsonl --request-id=%i",
                "import %s events /dev/stdin --format=jsonl --advance-offset=orders=0:1"
            })
    void pipeIsRefusedUnlessItsCommitOnlyAppends(String command) throws Exception {
        runJson("import", database, "events", "--format=csv", "--from-command=echo id; echo 7")
                .assertExitCode(0);
        Path file = directory.resolve(
                "rows." + (command.contains("--format") ? command.replaceAll(".*--format=(\\w+).*", "$1") : "csv"));
        runJson("export", database, "events", "--file=" + file).assertExitCode(0);
        runJson("commit", database, "--table=raw", "--add=" + file).assertExitCode(0);
        String varve = formatCommand(command.replace("%s", database)
                .replace("%i", RequestId.generate().toString()));

        Process pipeline = startProcess("sh", "-c", "false | " + varve);
        awaitOutput(pipeline, "is a pipe");
        assertThat(pipeline.waitFor()).isEqualTo(2);
        assertThat(getLatestVersion()).isEqualTo(2);

        // A redirected file is complete, and the refusal has left the key or the id usable.
        assertThat(startProcess("sh", "-c", varve + " <" + file).waitFor()).isZero();
        assertThat(getLatestVersion()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit %s --table=raw", "import %s events --format=csv"})
    void producerOutputIsReplayedLikeAFile(String command) throws Exception {
        String arguments = command.replace("%s", database) + " --idempotency-key=job ";
        Path file = directory.resolve("rows.csv");
        assertThat(startCommand(arguments + "--from-command='(echo id; seq 3000000) | tee " + file + "'")
                        .waitFor())
                .isZero();

        Process rerun = startCommand(arguments + (command.startsWith("commit") ? "--add=" : "") + file);
        assertThat(rerun.waitFor()).isZero();
        assertThat(getLatestVersion()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo 3 > >(sleep 0.3; echo 2; sleep 0.3; cat)",
                "{ sleep 0.3; echo 2; sleep 0.3; echo 3; } &",
                "set +e; false; seq 2 3"
            })
    void producerOutputEndsWithItsLastWriter(String ending) {
        runJson("import", database, "events", "--format=csv", "--from-command=echo id; echo 1; " + ending)
                .assertExitCode(0);

        assertThat(queryRows("FROM events")).isEqualTo("[[1],[2],[3]]");
    }

    @Test
    @ExpectedToFail("Only the shell sees the exit code of a pipe's producer (journal/pipes.md)")
    void appendFromFailedPipeCommitsNothing() throws Exception {
        startProcess(
                        "sh",
                        "-c",
                        "{ echo id; echo 1; exit 3; } | "
                                + formatCommand("import " + database + " events - --format=csv"))
                .waitFor();

        assertThat(getLatestVersion()).isZero();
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
    void declinedExpiryRewritesNoMarkedRow() throws Exception {
        importText("t", "rows.csv", "id,name\n1,a\n2,b\n").assertExitCode(0);
        importText("t", "rows.csv", "id,name\n2,c\n", "--upsert-key=id").assertExitCode(0);
        Process terminal = startAtPrompt("expire " + database + " --keep-versions=1");

        terminal.getOutputStream().write("n\n".getBytes(UTF_8));
        terminal.getOutputStream().flush();

        assertThat(terminal.waitFor()).isOne();
        assertThat(getLatestVersion()).isEqualTo(2);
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

    private void assertNothingCommitted(String arguments) {
        assertThat(getLatestVersion()).isZero();
        if (arguments.contains("--idempotency-key=job")) {
            assertThat(runJson("outcome", database, "--idempotency-key=job")
                            .parseJson(0)
                            .get("outcome")
                            .textValue())
                    .isEqualTo("cancelled");
        }
    }

    private long getLatestVersion() {
        return runJson("db", "describe", database).parseJson(0).get("version").longValue();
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
