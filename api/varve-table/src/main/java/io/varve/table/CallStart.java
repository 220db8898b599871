package io.varve.table;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.time.Instant;

/** When a write was called, which decides the columns that its names denote. */
record CallStart(Instant time, Stopwatch timer) {
    static CallStart readClocks() {
        return new CallStart(Instant.ofEpochMilli(System.currentTimeMillis()), Stopwatch.createStarted());
    }

    /**
     * Returns this start by the leader's clock, from the reply to a read by {@code age}. The age omits the latency of its own
     * request, so the start precedes {@code ageTime} by at most that read's duration. This host's clock decides within that
     * range. If it is outside, the earliest time counts, which can refuse a valid write but misses no change.
     */
    Instant estimateLeaderTime(Duration age, Instant ageTime) {
        Instant earliestTime = ageTime.minus(timer.elapsed().minus(age));
        // The age and both clocks are truncated to milliseconds.
        boolean isConsistent = !time.isAfter(ageTime) && !time.isBefore(earliestTime.minusMillis(2));
        return isConsistent ? time : earliestTime;
    }
}
