package io.varve.verify.check;

import java.util.List;
import java.util.SortedMap;

/**
 * The verdict on a history.
 *
 * @param violations the first violations of each kind; {@code violationCount} counts all
 * @param acknowledgedCount writes that returned a receipt, including the {@code replayedCount} replayed ones
 * @param uncertainCounts mutations with an uncertain outcome, by failure code. Those that a deposed leader's log
 *     position explains are counted as {@code STALE_LOG_POSITION} instead of {@code SUPERSEDED}
 * @param openCount calls whose process died before they returned
 */
public record CheckReport(
        List<Violation> violations,
        long violationCount,
        long callCount,
        long acknowledgedCount,
        long replayedCount,
        long rejectedCount,
        SortedMap<String, Long> uncertainCounts,
        long openCount,
        long faultCount) {

    public long uncertainCount() {
        return uncertainCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
