package io.varve.engine.catalog;

import io.varve.engine.format.ActivityRecord;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.UsageEntry;
import io.varve.engine.format.UsageSample;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.engine.state.WallTime;
import io.varve.protocol.UsageResolution;
import io.varve.protocol.v1.Activity;
import io.varve.protocol.v1.UsageDescriptor;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers what a database has used since a given time (journal/usage-periods.md).
 *
 * <p>The counters in its entry only grow. Their first change in each minute, hour and day also stores their values before that change,
 * as a <b>sample</b>. The activity since a time is then the counters less the first sample from that time on, or nothing without one.
 *
 * <p>The samples of one resolution form a ring of keys. So a commit writes one without a read, and none needs to be deleted.
 */
public final class UsageSamples {
    private static final StateFamily<UsageSample> SAMPLES =
            new StateFamily<>(Family.USAGE_SAMPLES, UsageSample.parser());

    private UsageSamples() {}

    /** Call this in each decision that changes a counter of {@code name}, with its new entry {@code database}. */
    static void sampleIfDue(Decision decision, String name, DatabaseEntry.Builder database) {
        long nowMillis = decision.getWallTime().millis();
        long lastMillis = TimeUnit.MINUTES.toMillis(database.getUsage().getSampleMinute());
        // A leader whose clock is slightly behind must not replace a sample. One from a clock far ahead must not stop
        // them.
        boolean isReset = lastMillis - nowMillis > WallTime.MAX_SKEW.toMillis();
        boolean isNewMinute =
                UsageResolution.MINUTE.getPeriod(nowMillis) > UsageResolution.MINUTE.getPeriod(lastMillis);
        // The activity of a branch counts for its parent.
        if (!(isNewMinute || isReset) || database.hasFork()) {
            return;
        }

        DatabaseEntry previous = Databases.findEntry(decision.getView(), name);
        UsageSample sample = UsageSample.newBuilder()
                .setFirstVersion(database.getFirstVersion())
                .setTimeMs(nowMillis)
                .setTotals(getTotals(previous == null || previous.getDropped() ? database.build() : previous))
                .build();
        for (UsageResolution resolution : UsageResolution.values()) {
            long period = resolution.getPeriod(nowMillis);
            if (period != resolution.getPeriod(lastMillis)) {
                SAMPLES.put(decision.getBatch(), encodeKey(name, resolution, resolution.getSlot(period)), sample);
            }
        }
        database.setUsage(Usage.getUsage(database.build()).toBuilder()
                .setSampleMinute(UsageResolution.MINUTE.getPeriod(nowMillis)));
    }

    /** Returns the activity of {@code database} since {@code startMillis}, rounded down to the finest resolution that reaches back to it. */
    static Activity.Builder describeActivity(IndexView view, String name, DatabaseEntry database, long startMillis) {
        UsageSample first = findFirstSample(view, name, database, startMillis);
        if (first == null) {
            return Activity.newBuilder();
        }
        ActivityRecord totals = getTotals(database);
        ActivityRecord start = first.getTotals();
        return Activity.newBuilder()
                .setCommitCount(totals.getCommitCount() - start.getCommitCount())
                .setWrittenBytes(totals.getWrittenBytes() - start.getWrittenBytes())
                .setReadCount(totals.getReadCount() - start.getReadCount())
                .setReadBytes(totals.getReadBytes() - start.getReadBytes())
                .setCpuTimeUs(totals.getCpuTimeUs() - start.getCpuTimeUs());
    }

    /** Adds {@code counts}, which the leader has not saved yet, to {@code usage}. */
    public static void addCounts(UsageDescriptor.Builder usage, ActivityRecord counts) {
        usage.setReadCount(usage.getReadCount() + counts.getReadCount());
        if (usage.hasActivity()) {
            Activity.Builder activity = usage.getActivityBuilder();
            activity.setReadCount(activity.getReadCount() + counts.getReadCount())
                    .setReadBytes(activity.getReadBytes() + counts.getReadBytes())
                    .setCpuTimeUs(activity.getCpuTimeUs() + counts.getCpuTimeUs());
        }
    }

    private static @Nullable UsageSample findFirstSample(
            IndexView view, String name, DatabaseEntry database, long startMillis) {
        long lastMillis = TimeUnit.MINUTES.toMillis(database.getUsage().getSampleMinute());
        UsageResolution resolution = UsageResolution.selectFinest(startMillis, lastMillis, 1);
        long lastPeriod = resolution.getPeriod(lastMillis);
        long firstPeriod = Math.max(resolution.getPeriod(startMillis), lastPeriod - resolution.getSlotCount() + 1);
        // The slots from the first period to the last wrap around at most once.
        for (long period = firstPeriod; period <= lastPeriod; ) {
            long slot = resolution.getSlot(period);
            long slotCount = Math.min(resolution.getSlotCount() - slot, lastPeriod - period + 1);
            Iterator<UsageSample> samples = SAMPLES.scanValues(
                    view, encodeKey(name, resolution, slot), encodeKey(name, resolution, slot + slotCount));
            while (samples.hasNext()) {
                UsageSample sample = samples.next();
                long samplePeriod = resolution.getPeriod(sample.getTimeMs());
                if (sample.getFirstVersion() == database.getFirstVersion()
                        && samplePeriod >= firstPeriod
                        && samplePeriod <= lastPeriod) {
                    return sample;
                }
            }
            period += slotCount;
        }
        return null;
    }

    private static ActivityRecord getTotals(DatabaseEntry database) {
        UsageEntry usage = database.getUsage();
        return ActivityRecord.newBuilder()
                .setCommitCount(Usage.countCommits(database) + usage.getBranchCommitCount())
                .setWrittenBytes(usage.getWrittenBytes())
                .setReadCount(usage.getReadCount())
                .setReadBytes(usage.getReadBytes())
                .setCpuTimeUs(usage.getCpuTimeUs())
                .build();
    }

    private static byte[] encodeKey(String name, UsageResolution resolution, long slot) {
        return Keys.append(Keys.append(Keys.encode(name), resolution.getPeriodMillis()), slot);
    }
}
