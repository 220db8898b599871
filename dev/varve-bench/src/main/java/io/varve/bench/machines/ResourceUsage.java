package io.varve.bench.machines;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.math.Quantiles;
import io.varve.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The utilization of a whole Linux machine, from samples of /proc. Each figure is the 90th percentile of the intervals between
 * samples, because a mean would hide the seconds that make a p99.
 */
final class ResourceUsage {
    private static final String NOT_SATURATED = "none";
    private static final long START_NANOS = System.nanoTime();

    /** /proc counts in hundredths of a second on every architecture that Java supports. */
    private static final double TICK_MILLIS = 10;

    private static final Splitter WORDS =
            Splitter.on(CharMatcher.whitespace().or(CharMatcher.is(':'))).omitEmptyStrings();

    private record Resource(String name, String field, double saturationThreshold, List<Double> samples) {
        Resource(String name, String field, double saturationThreshold) {
            this(name, field, saturationThreshold, new ArrayList<>());
        }

        double getUtilization() {
            return samples.isEmpty()
                    ? Double.NaN
                    : Quantiles.percentiles().index(90).compute(samples);
        }

        void addSample(double utilization) {
            if (Double.isFinite(utilization)) {
                samples.add(utilization);
            }
        }
    }

    /** Totals since the boot, except for {@code memoryUtilization}. The kernel ticks are also busy, and the disk wait idle. */
    record Counters(
            long nanos,
            long busyTicks,
            long idleTicks,
            long stealTicks,
            long receivedBytes,
            long sentBytes,
            double memoryUtilization,
            long kernelTicks,
            long diskWaitTicks,
            long retransmitCount) {
        void recordTotals(CounterTotals totals) {
            totals.recordCounter("elapsed_ms", (nanos - START_NANOS) / 1e6);
            totals.recordCounter("busy_ms", busyTicks * TICK_MILLIS);
            totals.recordCounter("idle_ms", idleTicks * TICK_MILLIS);
            totals.recordCounter("steal_ms", stealTicks * TICK_MILLIS);
            totals.recordCounter("kernel_ms", kernelTicks * TICK_MILLIS);
            totals.recordCounter("disk_wait_ms", diskWaitTicks * TICK_MILLIS);
            totals.recordCounter("received_kib", receivedBytes / 1024.0);
            totals.recordCounter("sent_kib", sentBytes / 1024.0);
            totals.recordCounter("tcp_retransmits", (double) retransmitCount);
        }
    }

    private final Resource cpu = new Resource("cpu", "cpu_utilization", 0.9);
    private final Resource steal = new Resource("steal", "steal_share", 0.1);
    private final Resource link = new Resource("link", "link_utilization", 0.8);
    private final Resource memory = new Resource("memory", "memory_utilization", 0.95);
    private final double linkBytesPerSecond;

    ResourceUsage(double linkMbitPerSecond) {
        linkBytesPerSecond = linkMbitPerSecond * 1e6 / Byte.SIZE;
    }

    /** Takes the busiest interface other than loopback, because a tunnel and its carrier count the same bytes. */
    static Counters readCounters(Path procDirectory, long nanos) throws IOException {
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        long[] ticks = findRow(readRows(procDirectory.resolve("stat")), "cpu");
        List<List<String>> memory = readRows(procDirectory.resolve("meminfo"));
        List<List<String>> interfaces = readRows(procDirectory.resolve("net/dev")).stream()
                .skip(2)
                .filter(row -> !row.get(0).equals("lo"))
                .toList();
        return new Counters(
                nanos,
                ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
                ticks[3] + ticks[4],
                ticks[7],
                findColumnMaximum(interfaces, 1),
                findColumnMaximum(interfaces, 9),
                1 - (double) findRow(memory, "MemAvailable")[0] / findRow(memory, "MemTotal")[0],
                ticks[2] + ticks[5] + ticks[6],
                ticks[4],
                readRetransmitCount(procDirectory.resolve("net/snmp")));
    }

    /** The processors of one cloud differ in speed. */
    static String readProcessorName(Path procDirectory) throws IOException {
        return readRows(procDirectory.resolve("cpuinfo")).stream()
                .filter(row -> row.indexOf("model") == 0 && row.indexOf("name") == 1)
                .map(row -> String.join(" ", row.subList(2, row.size())))
                .findFirst()
                .orElse("");
    }

    /** The file has a row of names and a row of values for each protocol. */
    private static long readRetransmitCount(Path file) throws IOException {
        List<List<String>> rows =
                readRows(file).stream().filter(row -> row.indexOf("Tcp") == 0).toList();
        return Long.parseLong(rows.get(1).get(rows.get(0).indexOf("RetransSegs")));
    }

    void addInterval(Counters start, Counters end) {
        double busyTicks = (double) end.busyTicks - start.busyTicks;
        double grantedTicks = busyTicks + end.idleTicks - start.idleTicks;
        double stealTicks = (double) end.stealTicks - start.stealTicks;
        long bytes = Math.max(end.receivedBytes - start.receivedBytes, end.sentBytes - start.sentBytes);
        cpu.addSample(busyTicks / grantedTicks);
        steal.addSample(stealTicks / (grantedTicks + stealTicks));
        link.addSample(bytes / ((end.nanos - start.nanos) / 1e9) / linkBytesPerSecond);
        memory.addSample(end.memoryUtilization);
    }

    Report toReport() {
        List<Resource> resources = List.of(cpu, steal, link, memory);
        String saturated = resources.stream()
                .filter(resource -> resource.getUtilization() >= resource.saturationThreshold())
                .map(Resource::name)
                .collect(Collectors.joining(","));
        String otherwise = memory.samples().isEmpty() ? "not measured" : NOT_SATURATED;
        Report report = new Report().put("saturated", saturated.isEmpty() ? otherwise : saturated);
        resources.forEach(resource -> report.put(resource.field(), resource.getUtilization()));
        return report;
    }

    private static List<List<String>> readRows(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            return lines.map(WORDS::splitToList).toList();
        }
    }

    private static long[] findRow(List<List<String>> rows, String name) throws IOException {
        return rows.stream()
                .filter(row -> row.indexOf(name) == 0)
                .findFirst()
                .orElseThrow(() -> new IOException("/proc has no row named " + name))
                .stream()
                .skip(1)
                .filter(word -> !word.equals("kB"))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    private static long findColumnMaximum(List<List<String>> rows, int columnIndex) {
        return rows.stream()
                .mapToLong(row -> Long.parseLong(row.get(columnIndex)))
                .max()
                .orElse(0);
    }
}
