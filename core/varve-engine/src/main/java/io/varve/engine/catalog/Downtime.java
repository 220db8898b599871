package io.varve.engine.catalog;

import io.varve.engine.format.Counter;
import io.varve.engine.format.DowntimeEntry;
import io.varve.engine.format.DowntimeEntry.ClockOffsets;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.engine.state.WallTime;
import io.varve.protocol.runtime.HostUptime;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a shard has had no leader, which its clock omits. A period counts only as far as both the uptime of one
 * boot and the time of day show it, so one wrong clock adds nothing (R15).
 */
final class Downtime {
    private static final byte[] KEY = {63};
    private static final StateFamily<DowntimeEntry> ENTRIES = new StateFamily<>(Family.SHARD, DowntimeEntry.parser());

    /** By the log position of each increase, the shard clock plus the new downtime. */
    private static final StateFamily<Counter> READINGS = new StateFamily<>(Family.SHARD, Counter.parser());

    private Downtime() {}

    /** Returns the downtime that earlier decisions have recorded. */
    static long getSavedMillis(IndexView view) {
        return readEntry(view).getDowntimeMs();
    }

    /**
     * Returns the shard clock plus the downtime at which the age of a version starts. If its leader left no record of its
     * durability, its write may have stalled during the next downtime, which therefore does not count for it.
     */
    static long findStartMillis(IndexView view, ManifestHeader header) {
        Counter nextReading = LogDelays.findTakeoverTime(view, header.getLogPosition()) == 0
                ? null
                : READINGS.getFirst(
                        view, Keys.append(KEY, header.getLogPosition() + 1), Keys.append(KEY, Long.MAX_VALUE));
        return nextReading == null ? header.getShardTimeMs() : nextReading.getValue();
    }

    /** Returns the total downtime, and records it. No later call adds a period from before this one. */
    static long measureMillis(Decision decision) {
        DowntimeEntry saved = readEntry(decision.getView());
        DowntimeEntry.Builder entry = saved.toBuilder().clearOffsets();
        decision.readHostUptime().ifPresent(uptime -> entry.setOffsets(computeOffsets(decision, uptime)));
        if (saved.hasOffsets()
                && entry.hasOffsets()
                && saved.getOffsets().getBootId() == entry.getOffsets().getBootId()) {
            long uptimeSkewMillis =
                    entry.getOffsets().getUptimeMs() - saved.getOffsets().getUptimeMs();
            long timeOfDaySkewMillis =
                    entry.getOffsets().getTimeOfDayMs() - saved.getOffsets().getTimeOfDayMs();
            if (Math.max(Math.abs(uptimeSkewMillis), Math.abs(timeOfDaySkewMillis)) <= WallTime.TOLERANCE_MILLIS) {
                return saved.getDowntimeMs();
            }
            // An earlier call may have ignored the tolerance.
            entry.setDowntimeMs(saved.getDowntimeMs()
                    + Math.max(0, Math.min(uptimeSkewMillis, timeOfDaySkewMillis) - WallTime.TOLERANCE_MILLIS));
        }
        if (entry.getDowntimeMs() > saved.getDowntimeMs()) {
            READINGS.put(
                    decision.getBatch(),
                    Keys.append(KEY, decision.getLogPosition()),
                    Counter.newBuilder()
                            .setValue(decision.getLeaseTimeMillis() + entry.getDowntimeMs())
                            .build());
        }
        if (saved.hasOffsets() || entry.hasOffsets()) {
            ENTRIES.put(decision.getBatch(), KEY, entry.build());
        }
        return entry.getDowntimeMs();
    }

    private static DowntimeEntry readEntry(IndexView view) {
        return Objects.requireNonNullElse(ENTRIES.get(view, KEY), DowntimeEntry.getDefaultInstance());
    }

    private static ClockOffsets computeOffsets(Decision decision, HostUptime uptime) {
        long shardMillis = TimeUnit.MICROSECONDS.toMillis(decision.getLeaderUptimeMicros());
        return ClockOffsets.newBuilder()
                .setBootId(uptime.bootId())
                .setUptimeMs(uptime.millis() - shardMillis)
                .setTimeOfDayMs(decision.getWallTime().nodeMillis() - shardMillis)
                .build();
    }
}
