package io.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeConfigurationTest {
    @TempDir
    private Path directory;

    @Test
    void flagOverridesEnvironmentWhichOverridesFile() throws IOException {
        CommandLine.Model.CommandSpec command = parseOptions(
                "# comment\r\nstore = file:///data \r\nlisten=file:1\r\nshards=1\r\ninsecure=true\r\n",
                Map.of("VARVE_NODE_LISTEN", "environment:1", "VARVE_NODE_SHARDS", "2", "VARVE_ENDPOINTS", "other"));

        assertThat(Stream.of("--store", "--listen", "--shards", "--insecure")
                        .<Object>map(name -> command.findOption(name).getValue()))
                .containsExactly("file:///data", "environment:1", 3, true);
    }

    @ParameterizedTest
    @CsvSource({"--insecure, true", "--insecure=false, false"})
    void flagDoesNotInvertConfiguredBoolean(String flag, boolean expectedValue) {
        CommandLine commandLine = new CommandLine(new NodeCommand());
        commandLine.getCommandSpec().preprocessor(new NodeConfiguration(Map.of("VARVE_NODE_INSECURE", "true")));
        commandLine.parseArgs("--store=file:///data", flag);

        assertThat(commandLine.getCommandSpec().findOption("--insecure").<Boolean>getValue())
                .isEqualTo(expectedValue);
    }

    @Test
    void unknownKeysAreRefused() {
        assertThatThrownBy(() -> parseOptions("ledger_retention=1d", Map.of()))
                .hasMessageContainingAll("'ledger_retention'", "ledger-retention");
        assertThatThrownBy(() -> parseOptions("", Map.of("VARVE_NODE_SHARD", "1")))
                .hasMessageContaining("VARVE_NODE_SHARD is not one of");
    }

    private CommandLine.Model.CommandSpec parseOptions(String content, Map<String, String> variables)
            throws IOException {
        CommandLine commandLine = new CommandLine(new NodeCommand());
        commandLine.getCommandSpec().preprocessor(new NodeConfiguration(variables));
        commandLine.parseArgs(
                "--shards=3",
                "--config",
                Files.writeString(directory.resolve("node.properties"), content).toString());
        return commandLine.getCommandSpec();
    }
}
