package io.varve.engine.catalog;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ManifestHeader;
import io.varve.engine.format.TimeReset;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.WallTime;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Manifest;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Assigns commit times and searches versions by them. They never decrease, except at a {@link TimeReset}. */
final class CommitTimes {
    /** A search reads this many manifests in each store round trip. */
    private static final int SEARCH_FAN_OUT = 16;
    /** Every commit writes the resets of its database. */
    private static final int MAX_RESET_COUNT = 16;

    private CommitTimes() {}

    /** Returns the time of a new version. {@code database} has that version and the time of its predecessor. */
    static long assignTime(WallTime now, DatabaseEntry.Builder database, Manifest.Builder manifest) {
        long previousMillis = database.getCommitTimeMs();
        long timeMillis = Math.max(previousMillis, now.millis());
        if (previousMillis - now.millis() <= WallTime.TOLERANCE_MILLIS) {
            database.setHasDisputedTime(now.isDisputed());
        } else if (now.isDisputed()
                && !database.getHasDisputedTime()
                && previousMillis - now.highestMillis() <= WallTime.TOLERANCE_MILLIS) {
            // The previous time is an independent witness, and shows that the lower reading is the wrong one.
            timeMillis = Math.max(previousMillis, now.highestMillis());
        } else if (now.isConfirmed()) {
            timeMillis = now.millis();
            database.setHasDisputedTime(now.isDisputed());
            List<TimeReset> earlier = database.getTimeResetsList().stream()
                    .skip(Math.max(0, database.getTimeResetsCount() + 1 - MAX_RESET_COUNT))
                    .filter(reset -> reset.getCommitTimeMs() < now.millis())
                    .toList();
            database.clearTimeResets()
                    .addAllTimeResets(earlier)
                    .addTimeResets(TimeReset.newBuilder()
                            .setVersion(database.getVersion())
                            .setCommitTimeMs(timeMillis));
        }
        if (now.getMaxMillis() - timeMillis > WallTime.TOLERANCE_MILLIS) {
            manifest.setMaxCommitTimeMs(now.getMaxMillis());
        }
        return timeMillis;
    }

    /** Returns the newest version with a commit time of at most {@code timeMillis}, or the one below the horizon. */
    static long findVersion(IndexView view, String name, DatabaseEntry head, long timeMillis) {
        long low = Retention.getHorizon(head) - 1;
        for (TimeReset reset : head.getTimeResetsList()) {
            if (reset.getCommitTimeMs() <= timeMillis) {
                low = Math.max(low, reset.getVersion());
            }
        }
        return searchVersions(view, name, low, head.getVersion() + 1, header -> header.getCommitTimeMs() <= timeMillis);
    }

    /** Like {@link #findVersion}, but every clock that was read at the commit showed at most {@code timeMillis} (R15). */
    static long findVersionByAllClocks(IndexView view, String name, DatabaseEntry head, long timeMillis) {
        Predicate<ManifestHeader> isOld = header -> getMaxTimeMillis(header) <= timeMillis
                && LogDelays.findTakeoverTime(view, header.getLogPosition()) <= timeMillis;
        long low = Retention.getHorizon(head) - 1;
        long version = findVersion(view, name, head, timeMillis);
        return version == low || isOld.test(Versions.readHeader(view, name, version))
                ? version
                : searchVersions(view, name, low, version, isOld);
    }

    /** Like {@link #findVersion}, by the shard clock plus the {@link Downtime}. A version without a reading of that clock matches any time. */
    static long findVersionByShardClock(IndexView view, String name, DatabaseEntry head, long shardTimeMillis) {
        return searchVersions(
                view,
                name,
                Retention.getHorizon(head) - 1,
                head.getVersion() + 1,
                header -> Downtime.findStartMillis(view, header) <= Math.max(0, shardTimeMillis));
    }

    private static long getMaxTimeMillis(ManifestHeader header) {
        long issueTimeMillis = header.getRequestId().isEmpty()
                ? 0
                : RequestId.parse(header.getRequestId().toStringUtf8()).getIssueTimeMillis();
        return Longs.max(header.getCommitTimeMs(), header.getMaxCommitTimeMs(), issueTimeMillis);
    }

    /** Returns {@code low} or a matching version below {@code high}: the last one, if the matches are consecutive. */
    static long searchVersions(IndexView view, String name, long low, long high, Predicate<ManifestHeader> matches) {
        while (high - low > 1) {
            long step = Math.max(1, (high - low) / SEARCH_FAN_OUT);
            long end = high;
            List<Long> versions = LongStream.iterate(low + step, version -> version < end, version -> version + step)
                    .boxed()
                    .toList();
            view.prefetchKeys(
                    Family.MANIFESTS, Lists.transform(versions, version -> Versions.encodeKey(name, version)));
            for (long version : versions) {
                if (!matches.test(Versions.readHeader(view, name, version))) {
                    high = version;
                    break;
                }
                low = version;
            }
        }
        return low;
    }
}
