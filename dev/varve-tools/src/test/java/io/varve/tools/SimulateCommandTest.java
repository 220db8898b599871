package io.varve.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cli.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulateCommandTest {
    private static final List<String> SIMULATE = List.of("simulate", "--output", "json");

    @Tag("slow")
    @Test
    void tracingReplaysTheSameRun() {
        CommandResult plain = CommandResult.runCommand(SIMULATE, "--seeds", "1..1");
        CommandResult traced = CommandResult.runCommand(SIMULATE, "--seed", 1, "--trace");

        assertThat(plain.parseJson(0).get("seed_count").numberValue()).isEqualTo(1);
        assertThat(traced.parseJson(0)).isEqualTo(plain.parseJson(0));
        assertThat(traced.stderr()).contains("PUT shards/0/root");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--seeds=5..1", "--seed=x", "--threads=0", "--trace"})
    void refusesInvalidArgument(String argument) {
        CommandResult.runCommand(SIMULATE, argument).assertExitCode(2);
    }
}
