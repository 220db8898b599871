package io.varve.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.machines.ResourceUsage.Counters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceUsageTest {
    @Test
    void readsTheCountersOfProc(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("stat"), "cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 0 0 0 0 0 0 0 0 0 0\n");
        Files.writeString(directory.resolve("meminfo"), "MemTotal:  1000 kB\nMemFree:  1 kB\nMemAvailable:  250 kB\n");
        Files.writeString(Files.createDirectory(directory.resolve("net")).resolve("dev"), """
                Inter-| Receive | Transmit
                 face |bytes packets errs drop fifo frame compressed multicast|bytes packets
                    lo: 9000 1 0 0 0 0 0 0 9000 1
                  eth0:700 1 0 0 0 0 0 0 300 1
                  tun0: 600 1 0 0 0 0 0 0 200 1
                """);

        Files.writeString(
                directory.resolve("net/snmp"), "Ip: RetransSegs\nIp: 1\nTcp: MaxConn RetransSegs\nTcp: -1 77\n");
        assertThat(ResourceUsage.readCounters(directory, 5))
                .isEqualTo(new Counters(5, 103, 24, 128, 700, 300, 0.75, 100, 16, 77));
    }

    @ParameterizedTest
    @CsvSource({
        "50, 50, 0, 500000, 500000, 0.5, none",
        "95, 5, 0, 0, 0, 0.5, cpu",
        "20, 50, 30, 0, 0, 0.5, steal",
        "50, 0, 50, 0, 0, 0.5, 'cpu,steal'",
        "50, 50, 0, 900000, 0, 0.5, link",
        "50, 50, 0, 0, 900000, 0.5, link",
        "50, 50, 0, 0, 0, 0.97, memory"
    })
    void namesTheSaturatedResources(
            long busyTicks,
            long idleTicks,
            long stealTicks,
            long receivedBytes,
            long sentBytes,
            double memoryUtilization,
            String expected) {
        ResourceUsage usage = new ResourceUsage(/* linkMbitPerSecond= */ 8);
        usage.addInterval(
                new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
                new Counters(
                        1_000_000_000,
                        busyTicks,
                        idleTicks,
                        stealTicks,
                        receivedBytes,
                        sentBytes,
                        memoryUtilization,
                        0,
                        0,
                        0));

        assertThat(usage.toReport().getText("saturated")).isEqualTo(expected);
    }
}
