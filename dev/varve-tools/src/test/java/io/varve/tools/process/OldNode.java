package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import io.varve.protocol.v1.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A process that runs a node of an earlier release. This release's client refuses it, so requests use HTTP. */
final class OldNode implements AutoCloseable {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final String address = "127.0.0.1:" + Ports.allocatePorts(1);
    final Process process;

    /** The default port is not reserved, and can be an ephemeral one. */
    private final String httpAddress = "127.0.0.1:" + Ports.allocatePorts(1);

    private final String executable;

    OldNode(String release, URI storeUri, Path logFile, List<String> options) throws IOException, InterruptedException {
        executable = runProgram(List.of("../../.ci/build-previous-release", release)) + "/bin/varve";
        List<String> command = new ArrayList<>(List.of(
                executable,
                "node",
                "--store=" + storeUri,
                "--listen=" + address,
                "--http-listen=" + httpAddress,
                "--shards=4"));
        command.addAll(options);
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    void waitUntilReady() {
        Polling.waitUntil(
                "the start of the old node",
                Duration.ofMinutes(1),
                () -> sendRequest("get_cluster_status", "{}")
                        .filter(Response::hasCluster)
                        .isPresent());
    }

    /** Runs a command of this node's release against it, and returns its output. */
    String runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(executable));
        command.addAll(List.of(arguments));
        command.add("--endpoints=" + address);
        return runProgram(command);
    }

    /** The result is empty if the node does not answer within 5 s. */
    Optional<Response> sendRequest(String operation, String json) {
        return sendRequest(httpAddress, operation, json);
    }

    static Optional<Response> sendRequest(String httpAddress, String operation, String json) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + httpAddress + "/v1/" + operation))
                .header("Content-Type", "application/json")
                .timeout(Duration.ofSeconds(5))
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        String body;
        try {
            body = HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
        } catch (IOException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        try {
            Response.Builder response = Response.newBuilder();
            JsonFormat.parser().ignoringUnknownFields().merge(body, response);
            return Optional.of(response.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void sendSignal(String name) throws IOException, InterruptedException {
        runProgram(List.of("sh", "-c", "kill -s " + name + " " + process.pid()));
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    static String runProgram(List<String> command) throws IOException, InterruptedException {
        Process program = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(program.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(program.waitFor()).as("exit code of %s", command).isZero();
        return output.strip();
    }
}
