package io.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.varve.cli.command.Invocation;
import io.varve.localcluster.SimulatedStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/** The exit code and output of a command that ran in this process. */
public record CommandResult(int exitCode, ByteString stdout, String stderr) {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    static {
        // Without the plugin of varve-tools, nothing else supplies them.
        SimulatedStore.setProcessCredentials();
    }

    public static CommandResult runCommand(List<String> prefix, Object... arguments) {
        ByteString.Output stdout = ByteString.newOutput();
        ByteArrayOutputStream stderr = new ByteArrayOutputStream();
        List<String> commandLine = Stream.concat(
                        prefix.stream(), Stream.of(arguments).map(Object::toString))
                .toList();
        int exitCode = VarveCommand.executeCommand(new Invocation(stdout, stderr), commandLine);
        return new CommandResult(exitCode, stdout.toByteString(), stderr.toString(UTF_8));
    }

    public CommandResult assertExitCode(int expected) {
        assertThat(exitCode).as("exit code; stderr: %s", stderr).isEqualTo(expected);
        return this;
    }

    public JsonNode parseJson(int expectedExitCode) {
        assertExitCode(expectedExitCode);
        try {
            return JSON.readTree(stdout.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
