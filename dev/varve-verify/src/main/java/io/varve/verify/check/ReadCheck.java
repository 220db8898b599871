package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.BACKWARD_READ;
import static io.varve.verify.check.Violation.Kind.CROSS_TENANT;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.MISSING_BLOCK;
import static io.varve.verify.check.Violation.Kind.STALE_READ;
import static io.varve.verify.check.Violation.Kind.TORN_READ;
import static io.varve.verify.check.Violation.Kind.VERSION_ORDER;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.VersionEntry;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.FetchBlock;
import io.varve.verify.history.ClientCall.ListVersions;
import io.varve.verify.history.RecordedCall;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks that reads are current (P1), whole and ordered (P2), and find their blocks (P4). */
final class ReadCheck {
    private final RunContext context;
    private final Timeline timeline;
    private final Retention retention;
    private final DatabaseModel model;

    private ReadCheck(DatabaseHistory database) {
        context = database.context();
        timeline = database.timeline();
        retention = database.retention();
        model = database.model();
    }

    static void checkReads(DatabaseHistory database) {
        ReadCheck check = new ReadCheck(database);
        for (RecordedCall call : database.calls()) {
            boolean isAnswered = call.result() instanceof CallResult.Thrown
                    ? FailureCodes.isRefusal(call.result())
                    : call.result() != null;
            if (isAnswered) {
                check.checkRead(call);
            }
        }
    }

    private void checkRead(RecordedCall call) {
        if (call.call() instanceof ClientCall.OpenSnapshot open) {
            Long version = open.version();
            if (version == null) {
                checkLatest(call, call.result() instanceof CallResult.OpenedVersion opened ? opened.version() : -1);
            } else if (!isVersionAbsent(call, version)
                    && !new CallResult.OpenedVersion(version).equals(call.result())) {
                context.reportViolation(TORN_READ, "A snapshot is not the requested version", call);
            }
        } else if (call.call() instanceof ClientCall.ListContent list) {
            checkContent(call, list.version());
        } else if (call.call() instanceof FetchBlock fetch) {
            checkBlock(call, fetch);
        } else if (call.call() instanceof ClientCall.FetchOffset fetch) {
            checkOffset(call, fetch);
        } else if (call.call() instanceof ListVersions list) {
            checkVersionList(call, list);
        } else if (call.call() instanceof ClientCall.PollFeed poll) {
            checkPoll(call, poll.afterVersion());
        }
    }

    /** Checks the claim that {@code version} is the latest or, if it is -1, that the database does not exist. */
    private void checkLatest(RecordedCall call, long version) {
        long minVersion = timeline.getMinVersionAt(call.invokeNanos());
        boolean isCurrent = version < 0
                ? call.hasError(FailureCode.DATABASE_NOT_FOUND)
                        && timeline.mayBeAbsent(call.invokeNanos(), call.completeNanos())
                : version >= minVersion;
        if (!isCurrent) {
            reportMissedVersion(call, version + 1, minVersion);
        }
    }

    /** Returns whether {@code call} was told that {@code version} does not exist, and checks that claim. */
    private boolean isVersionAbsent(RecordedCall call, long version) {
        if (!call.hasError(FailureCode.DATABASE_NOT_FOUND)
                && !call.hasError(FailureCode.VERSION_NOT_FOUND)
                && !call.hasError(FailureCode.VERSION_EXPIRED)) {
            return false;
        }
        if (!retention.mayBeAbsent(version, call.invokeNanos(), call.completeNanos())) {
            reportMissedVersion(call, version, version);
        }
        return true;
    }

    private void reportMissedVersion(RecordedCall call, long firstMissedVersion, long expectedVersion) {
        boolean isAcknowledged = firstMissedVersion <= timeline.getMinAcknowledgedVersionAt(call.invokeNanos());
        Violation.Kind kind = isAcknowledged ? STALE_READ : BACKWARD_READ;
        context.reportViolation(
                context.isFinalRead(call) ? LOST_COMMIT : kind, "A read missed version " + expectedVersion, call);
    }

    private void checkContent(RecordedCall call, long version) {
        if (isVersionAbsent(call, version)) {
            return;
        }
        if (!(call.result() instanceof CallResult.Content content)
                || (model.isKnown(version) && content.digest() != model.getDigest(version))) {
            context.reportViolation(
                    TORN_READ, "A listing differs from the result of the commits up to its version", call);
        }
    }

    private void checkBlock(RecordedCall call, FetchBlock fetch) {
        if (isVersionAbsent(call, fetch.version()) || !model.isKnown(fetch.version())) {
            return;
        }
        OptionalLong expectedHash = model.getTable(fetch.table()).findHash(fetch.version(), fetch.blockId());
        if (!(call.result() instanceof CallResult.BlockHash block)) {
            if (expectedHash.isPresent()) {
                context.reportViolation(MISSING_BLOCK, "A block of a retained version was not found", call);
            }
        } else if (!expectedHash.equals(OptionalLong.of(block.hash()))) {
            boolean isForeign = context.isForeign(call.database(), block.hash());
            Violation.Kind kind = expectedHash.isPresent() ? MISSING_BLOCK : TORN_READ;
            context.reportViolation(
                    isForeign ? CROSS_TENANT : kind, "The hash of this block should be " + expectedHash, call);
        }
    }

    private void checkOffset(RecordedCall call, ClientCall.FetchOffset fetch) {
        long expectedValue = model.offsets.getValue(fetch.version(), fetch.name());
        if (!isVersionAbsent(call, fetch.version())
                && model.isKnown(fetch.version())
                && !new CallResult.OffsetValue(expectedValue).equals(call.result())) {
            context.reportViolation(TORN_READ, "The value of this offset should be " + expectedValue, call);
        }
    }

    private void checkPoll(RecordedCall call, long afterVersion) {
        List<VersionEntry> versions =
                call.result() instanceof CallResult.VersionList list ? list.versions() : List.of();
        if (IntStream.range(0, versions.size())
                .anyMatch(index -> versions.get(index).version() != afterVersion + 1 + index)) {
            context.reportViolation(VERSION_ORDER, "A change feed has a gap or a repeat", call);
        } else if (versions.isEmpty()
                && !retention.mayBeAbsent(afterVersion + 1, call.invokeNanos(), call.completeNanos())
                && !timeline.mayBeDropped(afterVersion, afterVersion, call.completeNanos())) {
            reportMissedVersion(call, afterVersion + 1, afterVersion + 1);
        }
    }

    private void checkVersionList(RecordedCall call, ListVersions query) {
        if (!(call.result() instanceof CallResult.VersionList list)) {
            checkLatest(call, -1);
            return;
        }
        long nextVersion = query.minVersion();
        for (VersionEntry entry : list.versions()) {
            boolean isSkipping = LongStream.range(nextVersion, entry.version())
                    .anyMatch(version -> !retention.mayBeRemoved(version, call.completeNanos()));
            if (entry.version() < nextVersion || isSkipping) {
                context.reportViolation(
                        isSkipping && context.isFinalRead(call) ? LOST_COMMIT : VERSION_ORDER,
                        "Version %d arrived in place of version %d".formatted(entry.version(), nextVersion),
                        call);
            }
            nextVersion = entry.version() + 1;
        }
        // A listing that ends below its limit claims that no later version exists.
        if (list.versions().size() < query.limit() && nextVersion <= timeline.getMinVersionAt(call.invokeNanos())) {
            reportMissedVersion(call, nextVersion, nextVersion);
        }
    }
}
