package io.varve.bench.run;

import io.varve.bench.report.Report;
import io.varve.localcluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's memory. Measuring it forces a full collection. */
public record NodeMemory(double liveHeapMib, double residentMib, double peakResidentMib, String classHistogram) {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+) kB");
    private static final Pattern PEAK_RESIDENT_KIB = Pattern.compile("VmHWM:\\s+(\\d+) kB");
    private static final Pattern LIVE_HEAP_BYTES = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");

    public static NodeMemory measureNode(ServerProcess node) {
        // A node that crashed under load invalidates the run, even if the others took over.
        node.getProcess().checkAlive();
        String pid = Long.toString(node.getProcess().getPid());
        Path statusFile = Path.of("/proc", pid, "status");
        try {
            String status = Files.exists(statusFile) ? Files.readString(statusFile) : "";
            String histogram = readClassHistogram(pid);
            return new NodeMemory(
                    findNumber(LIVE_HEAP_BYTES, histogram) / (1 << 20),
                    findNumber(RESIDENT_KIB, status) / 1024,
                    findNumber(PEAK_RESIDENT_KIB, status) / 1024,
                    histogram);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot measure the memory of " + node.getName(), e);
        }
    }

    /** Reports the largest node's memory. */
    public static Report measureNodes(List<ServerProcess> nodes) {
        List<NodeMemory> samples = nodes.stream().map(NodeMemory::measureNode).toList();
        return new Report()
                .put(
                        "node_peak_resident_mib",
                        samples.stream()
                                .mapToDouble(NodeMemory::peakResidentMib)
                                .max()
                                .orElse(Double.NaN))
                .put(
                        "node_live_heap_mib",
                        samples.stream()
                                .mapToDouble(NodeMemory::liveHeapMib)
                                .max()
                                .orElse(Double.NaN));
    }

    private static String readClassHistogram(String pid) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process process = new ProcessBuilder(jcmd, pid, "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static double findNumber(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Double.parseDouble(matcher.group(1)) : Double.NaN;
    }
}
