package io.varve.bench.overload;

import com.google.common.primitives.Longs;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.Window;
import io.varve.bench.report.Latencies;
import io.varve.bench.report.Report;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The commits of each second of a window: acknowledgements by the time of the reply, latencies by the scheduled time. */
final class Timeline {
    /** A second has recovered if its p99 is within this factor of the baseline's. A failed commit is infinitely slow. */
    private static final double RECOVERED_P99_FACTOR = 2;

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

    /** Returns the seconds from {@code startSecond} until latency stays recovered up to {@code endSecond}. */
    int findRecoverySeconds(int startSecond, int endSecond, double baselineP99Millis) {
        int second = endSecond;
        while (second > startSecond
                && latencies.get(second - 1).getMillis(99) <= RECOVERED_P99_FACTOR * baselineP99Millis) {
            second--;
        }
        return second - startSecond;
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
