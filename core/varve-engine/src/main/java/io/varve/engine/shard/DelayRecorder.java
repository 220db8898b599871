package io.varve.engine.shard;

import io.varve.engine.catalog.LogDelays;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.WallTime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures how long an epoch's decisions wait for the log, and produces their {@link LogDelays}. Confined to the shard's event loop. */
final class DelayRecorder {
    private static final long MIN_DELAY_MILLIS = 2000;
    /** A period that has not ended is extended in steps of this length. */
    private static final long STEP_MILLIS = 2000;

    private static final long GROUP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Consecutive decisions, with the clock readings of the first. */
    private static final class Group {
        final WallTime time;
        final long startNanos;
        long endPosition;

        Group(WallTime time, long startNanos) {
            this.time = time;
            this.startNanos = startNanos;
        }
    }

    private final Deque<Group> pendingGroups = new ArrayDeque<>();
    private long periodStartMillis;
    private long periodEndMillis;

    void recordDecision(long position, WallTime time, long nowNanos) {
        if (pendingGroups.isEmpty() || nowNanos - pendingGroups.getLast().startNanos > GROUP_NANOS) {
            pendingGroups.add(new Group(time, nowNanos));
        }
        pendingGroups.getLast().endPosition = position;
    }

    /** Returns the records to append if a decision has waited long, and forgets those up to {@code durablePosition}. */
    @Nullable
    WriteBatch pollRecords(long durablePosition, long nowNanos) {
        Group oldest = pendingGroups.peek();
        while (!pendingGroups.isEmpty() && pendingGroups.element().endPosition <= durablePosition) {
            pendingGroups.remove();
        }
        if (oldest == null) {
            return null;
        }
        long delayMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - oldest.startNanos);
        long nowMillis = oldest.time.getMaxMillis() + delayMillis;
        if (delayMillis < MIN_DELAY_MILLIS || nowMillis < periodEndMillis) {
            return null;
        }
        WriteBatch batch = new WriteBatch();
        if (oldest.time.getMaxMillis() <= periodEndMillis) {
            LogDelays.deletePeriod(batch, periodEndMillis);
        } else {
            periodStartMillis = oldest.time.getMaxMillis();
        }
        periodEndMillis = nowMillis + STEP_MILLIS;
        LogDelays.putPeriod(batch, periodStartMillis - WallTime.TOLERANCE_MILLIS, periodEndMillis);
        return batch;
    }
}
