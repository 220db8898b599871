package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.server.EmbeddedVarve;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreRepairTest {
    @TempDir
    private Path directory;

    @Test
    void repairCreatesLostRevisionRecord() throws IOException {
        EmbeddedVarve.open(directory).close();
        Files.delete(directory.resolve("revisions/0"));
        assertThat(runCommand("fsck").assertExitCode(1).stdout().toStringUtf8())
                .contains("revisions/0", "varve store repair");

        assertThat(runCommand("store", "repair").assertExitCode(0).stdout().toStringUtf8())
                .contains("\"created_count\":1", "revisions/0");

        runCommand("fsck").assertExitCode(0);
        assertThat(runCommand("store", "repair").assertExitCode(0).stdout().toStringUtf8())
                .contains("\"created_count\":0");
    }

    private CommandResult runCommand(String... command) {
        return CommandResult.runCommand(List.of(command), "--store", directory.toUri(), "--output=json");
    }
}
