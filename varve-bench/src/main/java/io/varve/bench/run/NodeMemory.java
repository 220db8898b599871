package io.varve.bench.run;

import io.varve.bench.report.Report;
import io.varve.cluster.ServerProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the largest node's memory. It forces a full collection, so it runs after the load. */
final class NodeMemory {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmHWM:\\s+(\\d+) kB");
    private static final Pattern LIVE_HEAP_BYTES = Pattern.compile("(?m)^Total\\s+\\d+\\s+(\\d+)");

    private NodeMemory() {}

    static Report measureNodes(List<ServerProcess> nodes) throws IOException {
        double residentMib = nodes.isEmpty() ? Double.NaN : 0;
        double liveHeapMib = residentMib;
        for (ServerProcess node : nodes) {
            // A node that crashed under load invalidates the run, even if the others took over.
            node.getProcess().checkAlive();
            String pid = Long.toString(node.getProcess().getPid());
            Path status = Path.of("/proc", pid, "status");
            residentMib = Math.max(
                    residentMib, findNumber(RESIDENT_KIB, Files.exists(status) ? Files.readString(status) : "") / 1024);
            liveHeapMib = Math.max(liveHeapMib, findNumber(LIVE_HEAP_BYTES, readClassHistogram(pid)) / (1 << 20));
        }
        return new Report().put("node_peak_resident_mib", residentMib).put("node_live_heap_mib", liveHeapMib);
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
