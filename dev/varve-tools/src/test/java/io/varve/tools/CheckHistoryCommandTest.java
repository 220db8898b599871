package io.varve.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.varve.cli.CommandResult;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckHistoryCommandTest {
    private static Path workerFile;
    private static Path finalFile;

    @BeforeAll
    static void recordHistories(@TempDir Path directory) {
        workerFile = directory.resolve("worker.jsonl");
        finalFile = directory.resolve("final.jsonl");
        try (LocalCluster cluster = LocalCluster.start(
                new ClusterConfig(directory).nodeCount(1).shardCount(2).profile(LatencyProfile.NONE))) {
            List<String> command = List.of(
                    "record-history", "--endpoints", cluster.getEndpoints(), "--run", "test", "--databases", "4");
            CommandResult.runCommand(command, workerFile, "--duration", "1s", "--mix", "commits")
                    .assertExitCode(0);
            CommandResult.runCommand(command, finalFile, "--final-read").assertExitCode(0);
        }
    }

    @Test
    void acceptsMergedHistoriesInAnyOrder() {
        JsonNode report =
                runCheck(finalFile, workerFile, "--clock-tolerance", "10ms").parseJson(0);

        assertThat(report.get("violation_count").longValue()).isZero();
        assertThat(report.get("acknowledged_count").longValue()).isGreaterThanOrEqualTo(8);
    }

    @Test
    void exitsWith1WhenVersionsHaveNoRecordedWriter() {
        assertThat(runCheck(finalFile).parseJson(1).get("violation_count").longValue())
                .isPositive();
    }

    @Test
    void namesMalformedLine(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("bad.jsonl"), "{\"type\":\"Invoke\"}\n" + Files.readString(finalFile));

        assertThat(runCheck(file).parseJson(2).toString()).contains("Line 1 of");
    }

    private static CommandResult runCheck(Object... arguments) {
        return CommandResult.runCommand(List.of("check-history", "--output", "json"), arguments);
    }
}
