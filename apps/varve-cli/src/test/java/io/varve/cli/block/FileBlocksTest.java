package io.varve.cli.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.varve.cli.command.SignalProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileBlocksTest {
    @Test
    void refusesFileThatIsOverwrittenBetweenBlocks(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "a".repeat(5_000_000));
        List<String> names = List.of(file.toString());
        try (SignalProbe signals = new SignalProbe(names, false)) {
            FileBlocks blocks = new FileBlocks(names, null, signals);
            assertThat(blocks.next()).hasSize(4_000_000);

            Files.writeString(file, "b".repeat(6_000_000));

            assertThatThrownBy(() -> ImmutableList.copyOf(blocks))
                    .hasMessageContaining("the file changed during the commit");
        }
    }
}
