package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.UNEXPLAINED_VERSION;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the state of one database at each time: a version exists at the latest when a call has returned it, and at the
 * earliest when its write was invoked. Version -1 precedes the first create.
 */
final class Timeline {
    final Watermark acknowledged;
    final Watermark observed;
    private final RunContext context;
    private final VersionLog log;
    private final Watermark acknowledgedDrops;
    private final NavigableMap<Long, Long> versionsByEarliestNanos = new TreeMap<>();
    // For each version after which the database may have been dropped: the earliest time of that drop.
    private final NavigableMap<Long, Long> earliestDropNanos = new TreeMap<>();
    private final List<SentWrite> undecidedWrites;
    private final boolean isFinallyAbsent;

    Timeline(RunContext context, List<RecordedCall> calls, VersionLog log) {
        this.context = context;
        this.log = log;
        acknowledged = new Watermark(context, calls, Timeline::getReceiptVersion);
        observed = new Watermark(context, calls, Timeline::getObservedVersion);
        acknowledgedDrops = new Watermark(
                context, calls, call -> call.call() instanceof ClientCall.Drop ? getReceiptVersion(call) : -1);
        undecidedWrites = log.writesByLabel.values().stream()
                .filter(SentWrite::isUndecided)
                .toList();
        isFinallyAbsent = calls.stream()
                .anyMatch(call -> context.isFinalRead(call) && call.hasError(FailureCode.DATABASE_NOT_FOUND));
        orderVersions();
        locateDrops();
        checkUnattributedVersions();
    }

    /** Returns the highest version that the database can have reached at {@code timeNanos}. */
    long getMaxVersionAt(long timeNanos) {
        long toleranceNanos = TimeUnit.MILLISECONDS.toNanos(context.options.clockToleranceMillis());
        Map.Entry<Long, Long> next = versionsByEarliestNanos.higherEntry(timeNanos + toleranceNanos);
        if (next != null) {
            return next.getValue() - 1;
        }
        return observed.getMaximum() + (isFinallyAbsent ? undecidedWrites.size() : 0);
    }

    /** Whether a drop can have followed a version from {@code minVersion} to {@code maxVersion} by {@code timeNanos}. */
    boolean mayBeDropped(long minVersion, long maxVersion, long timeNanos) {
        return minVersion <= maxVersion
                && earliestDropNanos.subMap(minVersion, true, maxVersion, true).values().stream()
                        .anyMatch(dropNanos -> !context.isBefore(timeNanos, dropNanos));
    }

    /** Whether {@code version} can have left the history by {@code timeNanos}. */
    boolean mayBeRemoved(long version, long timeNanos) {
        return mayBeDropped(version, Long.MAX_VALUE, timeNanos);
    }

    /** Whether the database can have been absent at some time in the interval. */
    boolean mayBeAbsent(long startNanos, long endNanos) {
        long minVersion = observed.getValueBefore(startNanos);
        return minVersion < 0 || mayBeDropped(minVersion, getMaxVersionAt(endNanos), endNanos);
    }

    /** Returns the lowest version that can be the latest one of an existing database after {@code timeNanos}. */
    long getMinVersionAt(long timeNanos) {
        return Math.max(observed.getValueBefore(timeNanos), getMinAcknowledgedVersionAt(timeNanos));
    }

    /** Like {@link #getMinVersionAt}, but ignores what reads returned. */
    long getMinAcknowledgedVersionAt(long timeNanos) {
        return Math.max(acknowledged.getValueBefore(timeNanos), acknowledgedDrops.getValueBefore(timeNanos) + 1);
    }

    private void orderVersions() {
        for (ObservedVersion version : log.versions.values()) {
            if (version.writer == null) {
                continue;
            }
            long invokeNanos = version.writer.getFirstInvokeNanos();
            long earlierVersion = observed.getValueBefore(invokeNanos);
            if (version.getNumber() <= earlierVersion) {
                context.reportViolation(
                        VERSION_ORDER, "Version " + earlierVersion + " was returned before this write began", version);
            }
            if (versionsByEarliestNanos.isEmpty() || invokeNanos > versionsByEarliestNanos.lastKey()) {
                versionsByEarliestNanos.put(invokeNanos, version.getNumber());
            }
        }
    }

    private void locateDrops() {
        List<SentWrite> undecidedDrops = new ArrayList<>();
        for (SentWrite sent : log.writesByLabel.values()) {
            if (sent.write instanceof ClientCall.Drop) {
                sent.findOwnReceipt().ifPresent(receipt -> addDrop(sent, receipt.version()));
                if (sent.isUndecided()) {
                    undecidedDrops.add(sent);
                }
            }
        }
        long unacknowledgedCount = 0;
        List<SentWrite> candidates = undecidedDrops;
        for (long version = 0; version <= observed.getMaximum(); version++) {
            SentWrite writer = log.findWriter(version);
            if (writer != null && writer.write instanceof ClientCall.Create) {
                long firstVersion = version;
                candidates = candidates.stream()
                        .filter(drop -> mayHaveSeen(drop, firstVersion, writer))
                        .toList();
            }
            SentWrite next = log.findWriter(version + 1);
            boolean isLast = version == observed.getMaximum();
            boolean isDropped = isLast ? isFinallyAbsent : next != null && next.write instanceof ClientCall.Create;
            boolean isUnknown = !isLast && next == null;
            if (earliestDropNanos.containsKey(version)) {
                if (!isDropped && !isUnknown) {
                    context.reportViolation(
                            LOST_COMMIT, "An acknowledged drop had no effect", describeVersion(version));
                }
            } else if (isDropped && (++unacknowledgedCount > undecidedDrops.size() || candidates.isEmpty())) {
                context.reportViolation(
                        LOST_COMMIT, "The database disappeared without a drop", describeVersion(version));
            } else if ((isDropped || isUnknown) && !undecidedDrops.isEmpty()) {
                earliestDropNanos.put(version, undecidedDrops.get(0).getFirstInvokeNanos());
            }
        }
    }

    /** A drop removes only a database that its caller or its own read saw (R19). {@code creation} made {@code firstVersion}. */
    private boolean mayHaveSeen(SentWrite drop, long firstVersion, SentWrite creation) {
        Long observedVersion = ((ClientCall.Drop) drop.write).observedVersion();
        return observedVersion == null
                ? !drop.hasEndedBefore(creation.calls.get(0), context)
                : observedVersion >= firstVersion;
    }

    private void addDrop(SentWrite drop, long version) {
        if (earliestDropNanos.put(version, drop.getFirstInvokeNanos()) != null
                || version < observed.getValueBefore(drop.getFirstInvokeNanos())) {
            context.reportViolation(VERSION_ORDER, "The version of a drop was not the latest", drop);
        }
    }

    /** A version without a known writer needs an undecided write of its own, or some write applied twice. */
    private void checkUnattributedVersions() {
        long attributedCount = log.versions.values().stream()
                .filter(version -> version.writer != null)
                .count();
        long unattributedCount = observed.getMaximum() + 1 - attributedCount;
        if (unattributedCount > undecidedWrites.size()) {
            context.reportViolation(
                    UNEXPLAINED_VERSION,
                    "%d versions have no known writer, but only %d writes are undecided"
                            .formatted(unattributedCount, undecidedWrites.size()),
                    describeVersion(observed.getMaximum()));
        }
    }

    private Object describeVersion(long number) {
        ObservedVersion version = log.versions.get(number);
        return version == null ? "version " + number : version;
    }

    private static long getReceiptVersion(RecordedCall call) {
        Receipt receipt = call.findReceipt();
        return receipt == null ? -1 : receipt.version();
    }

    private static long getObservedVersion(RecordedCall call) {
        if (call.result() instanceof CallResult.VersionList list) {
            return list.versions().stream()
                    .mapToLong(CallResult.VersionEntry::version)
                    .max()
                    .orElse(-1);
        }
        return call.result() instanceof CallResult.OpenedVersion opened ? opened.version() : getReceiptVersion(call);
    }
}
