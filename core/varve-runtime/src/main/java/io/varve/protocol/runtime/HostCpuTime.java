package io.varve.protocol.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** The CPU time of all of a host's processors since its boot: what ran, and what a hypervisor withheld from runnable work. */
public record HostCpuTime(long busyMillis, long stealMillis) {
    public static final HostCpuTime UNKNOWN = new HostCpuTime(0, 0);

    private static final int MILLIS_PER_TICK = 10;
    private static final int COLUMN_COUNT = 8;

    /** Reads a Linux kernel's {@code statFile}. The result is {@link #UNKNOWN} on other systems. */
    static HostCpuTime readFile(Path statFile) {
        try (BufferedReader reader = Files.newBufferedReader(statFile)) {
            // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
            long[] ticks = Arrays.stream(
                            Objects.requireNonNullElse(reader.readLine(), "").split(" +", -1))
                    .skip(1)
                    .limit(COLUMN_COUNT)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return ticks.length < COLUMN_COUNT
                    ? UNKNOWN
                    : new HostCpuTime(
                            (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) * MILLIS_PER_TICK,
                            ticks[7] * MILLIS_PER_TICK);
        } catch (IOException | NumberFormatException e) {
            return UNKNOWN;
        }
    }
}
