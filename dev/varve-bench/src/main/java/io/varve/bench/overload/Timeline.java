package io.varve.bench.overload;

import com.google.common.primitives.Longs;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The commits of each second of a window: acknowledgements by the time of the reply, latencies by the scheduled time. */
final class Timeline {
    /** A second has recovered if its p99 is within this factor of the baseline's. A failed commit is infinitely slow. */
    private static final double RECOVERED_P99_FACTOR = 2;

    private static final int RECOVERED_SECONDS = 3;
    static final int PEAK_SECONDS = 5;

    private final long[] acknowledgedCounts;
    private final List<Latencies> latencies;

    Timeline(Window window, List<OperationLog> logs) {
        acknowledgedCounts = new long[(int) window.getSeconds()];
        latencies =
                Stream.generate(Latencies::new).limit(acknowledgedCounts.length).toList();
        logs.stream().flatMap(List::stream).filter(LoggedOperation::isCommit).forEach(commit -> {
            if (commit.isAcknowledgedCommit() && window.contains(commit.getCompletionMicros())) {
                acknowledgedCounts[(int) ((commit.getCompletionMicros() - window.startMicros()) / 1_000_000)]++;
            }
            if (window.contains(commit.getScheduledMicros())) {
                latencies
                        .get((int) ((commit.getScheduledMicros() - window.startMicros()) / 1_000_000))
                        .recordOperation(commit);
            }
        });
    }

    double getGoodput(int startSecond, int endSecond) {
        return Arrays.stream(acknowledgedCounts, startSecond, endSecond)
                .average()
                .orElseThrow();
    }

    /** Returns the highest goodput of {@link #PEAK_SECONDS} consecutive seconds. */
    double findPeakGoodput() {
        return IntStream.rangeClosed(0, acknowledgedCounts.length - PEAK_SECONDS)
                .mapToDouble(start -> getGoodput(start, start + PEAK_SECONDS))
                .max()
                .orElseThrow();
    }

    /** Returns the time until the first of {@link #RECOVERED_SECONDS} recovered seconds, or NaN if there are none. */
    double findRecoverySeconds(int startSecond, int endSecond, double baselineP99Millis) {
        return IntStream.rangeClosed(startSecond, endSecond - RECOVERED_SECONDS)
                .filter(first -> latencies.subList(first, first + RECOVERED_SECONDS).stream()
                        .allMatch(second -> second.getMillis(99) <= RECOVERED_P99_FACTOR * baselineP99Millis))
                .mapToDouble(first -> first - startSecond)
                .findFirst()
                .orElse(Double.NaN);
    }

    Report toReport() {
        return new Report()
                .put("acknowledged_by_second", Longs.join(" ", acknowledgedCounts))
                .put(
                        "p99_ms_by_second",
                        Longs.join(
                                " ",
                                latencies.stream()
                                        .mapToLong(second -> (long) second.getMillis(99))
                                        .toArray()));
    }
}
