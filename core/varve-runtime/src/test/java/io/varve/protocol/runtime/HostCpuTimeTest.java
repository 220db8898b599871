package io.varve.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCpuTimeTest {
    @TempDir
    Path directory;

    @Test
    void addsTheBusyColumnsOfAllProcessors() throws IOException {
        Path file = Files.writeString(
                directory.resolve("stat"), "cpu  1 2 4 8000 1600 32 64 128 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n");

        assertThat(HostCpuTime.readFile(file)).isEqualTo(new HostCpuTime(1030, 1280));
    }

    @Test
    void missingOrShortFileIsUnknown() throws IOException {
        assertThat(HostCpuTime.readFile(directory.resolve("missing"))).isEqualTo(HostCpuTime.UNKNOWN);
        assertThat(HostCpuTime.readFile(Files.writeString(directory.resolve("stat"), "cpu  1 2 3 4\n")))
                .isEqualTo(HostCpuTime.UNKNOWN);
    }
}
