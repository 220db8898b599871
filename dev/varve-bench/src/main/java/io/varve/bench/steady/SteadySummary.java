package io.varve.bench.steady;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The commit latency of each size class in a window, and how much of the written data was removed and read. */
public final class SteadySummary {
    private enum SizeClass {
        SMALL,
        MEDIUM,
        LARGE;

        static SizeClass classifyBytes(int nominalBytes) {
            return nominalBytes <= 64 << 10 ? SMALL : nominalBytes <= BlockSizes.MAX_MEDIUM_BYTES ? MEDIUM : LARGE;
        }

        String getPrefix() {
            return name().toLowerCase(Locale.ROOT) + "_commit";
        }
    }

    private final Map<SizeClass, Latencies> latencies = new EnumMap<>(SizeClass.class);
    private long addedCount;
    private long removedCount;
    private long writtenBytes;
    private long readBytes;

    SteadySummary(Window window, List<OperationLog> logs) {
        logs.stream()
                .flatMap(List::stream)
                .filter(operation -> window.contains(operation.getScheduledMicros()))
                .forEach(this::addOperation);
    }

    /** Divides the p99 of each size class in {@code run} by that in {@code control}. */
    public static Report compareRuns(Report run, Report control) {
        Report ratios = new Report();
        for (SizeClass sizeClass : SizeClass.values()) {
            String field = sizeClass.getPrefix() + "_p99_ms";
            ratios.put(
                    sizeClass.getPrefix() + "_to_control_p99_ratio", run.getNumber(field) / control.getNumber(field));
        }
        return ratios;
    }

    Report toReport() {
        Report report = new Report();
        latencies.forEach((sizeClass, commits) -> report.putAll(commits.toReport(sizeClass.getPrefix()))
                .put(sizeClass.getPrefix() + "_count", commits.getCount()));
        return report.put("removed_to_added_block_ratio", (double) removedCount / addedCount)
                .put("read_to_written_byte_ratio", (double) readBytes / writtenBytes);
    }

    private void addOperation(LoggedOperation operation) {
        if (!operation.isCommit()) {
            readBytes += operation.getReadBytes();
            return;
        }
        latencies
                .computeIfAbsent(SizeClass.classifyBytes(operation.getNominalBytes()), unused -> new Latencies())
                .recordOperation(operation);
        if (operation.isAcknowledgedCommit()) {
            addedCount++;
            removedCount += operation.getRemovedBlockId() == 0 ? 0 : 1;
            writtenBytes += operation.getNominalBytes();
        }
    }
}
