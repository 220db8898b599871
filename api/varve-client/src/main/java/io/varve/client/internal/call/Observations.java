package io.varve.client.internal.call;

import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;

/**
 * Turns a removal, a publication or a policy change by name into the conditional request that a leader requires (R19, R33). The call reads its
 * target once, and sends what it saw.
 *
 * <p>It sends the request even if the target was absent, with a value that matches nothing. The target may be absent because an
 * earlier run with the same saved request id removed it, and the leader then replays that run. Otherwise it records a refusal.
 *
 * <p>If the leader finds a namesake of the target, the name had no target at some moment of the call. The call takes effect at that
 * moment: it fails with "not found", and leaves the namesake alone.
 */
final class Observations {
    /** No version and no tag id reaches this value. */
    private static final long ABSENT_TARGET = Long.MAX_VALUE;

    private Observations() {}

    /** Returns whether {@code mutation} gives only the name of its target. */
    static boolean isByName(Request mutation) {
        return switch (mutation.getOperationCase()) {
            case PUBLISH_BRANCH ->
                !mutation.getPublishBranch().hasObservedVersion()
                        && !mutation.getPublishBranch().hasBranchVersion();
            case DELETE_HOLD -> !mutation.hasLogPosition();
            default -> Requests.findMissingObservation(mutation).isPresent();
        };
    }

    /** Returns the read whose answer {@code mutation} needs. */
    static Request newRead(Request mutation) {
        Request.Builder read = Request.newBuilder().setDatabase(mutation.getDatabase());
        if (mutation.hasPublishBranch()) {
            read.setDatabase(BranchNames.joinName(
                    mutation.getDatabase(), mutation.getPublishBranch().getBranch()));
        }
        if (mutation.hasSetPolicy() || mutation.hasDeleteHold()) {
            read.setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true));
        } else if (mutation.hasDeleteTag()) {
            read.getGetSnapshotBuilder().setTag(mutation.getDeleteTag().getName());
        } else {
            read.setGetSnapshot(GetSnapshot.getDefaultInstance());
        }
        return read.build();
    }

    /** Returns whether the response to {@link #newRead} describes the target or proves its absence. */
    static boolean isConclusive(Response observation) {
        return !observation.hasFailure()
                || Failures.hasCode(observation, FailureCode.DATABASE_NOT_FOUND)
                || Failures.hasCode(observation, FailureCode.TAG_NOT_FOUND);
    }

    /** Returns {@code mutation} with the target that the conclusive {@code observation} names. */
    static Request addObservation(Request mutation, Response observation) {
        Request.Builder request = mutation.toBuilder();
        Failure absence = observation.getFailure();
        long version = observation.hasSnapshot() ? observation.getSnapshot().getVersion() : ABSENT_TARGET;
        long importId = observation.getSnapshot().getImportId();
        if (mutation.hasSetPolicy() || mutation.hasDeleteHold()) {
            request.setLogPosition(observation.getLogStatus().getLogPosition());
        } else if (mutation.hasDeleteTag()) {
            request.getDeleteTagBuilder()
                    .setTagId(
                            observation.hasSnapshot()
                                    ? observation.getSnapshot().getTagId()
                                    : ABSENT_TARGET);
        } else if (mutation.hasExpireVersions()) {
            request.getExpireVersionsBuilder().setObservedVersion(version).setObservedImportId(importId);
        } else if (mutation.hasPublishBranch()) {
            request.getPublishBranchBuilder().setObservedVersion(version);
        } else if (absence.hasUnfinishedRestoreId()) {
            request.getDropDatabaseBuilder().setUnfinishedRestoreId(absence.getUnfinishedRestoreId());
        } else {
            request.getDropDatabaseBuilder().setObservedVersion(version).setObservedImportId(importId);
        }
        return request.build();
    }

    /** Returns the outcome of the call by name whose conditional {@code request} got {@code response}. */
    static Response describeOutcome(Request request, Response response) {
        // These conflicts are with a change of the same target during the call.
        boolean hasOtherCondition = request.hasSetPolicy()
                || request.hasPublishBranch()
                || request.getDropDatabase().hasUnfinishedRestoreId()
                || request.getDropDatabase().hasMaxHorizon();
        if (hasOtherCondition || !Failures.hasCode(response, FailureCode.VERSION_CONFLICT)) {
            return response;
        }
        String target = request.hasDeleteTag()
                ? "Tag '%s' of database '%s'".formatted(request.getDeleteTag().getName(), request.getDatabase())
                : "Database '%s'".formatted(request.getDatabase());
        return response.toBuilder()
                .setFailure(response.getFailure().toBuilder()
                        .setCode(request.hasDeleteTag() ? FailureCode.TAG_NOT_FOUND : FailureCode.DATABASE_NOT_FOUND)
                        .setMessage(target
                                + " did not exist during this call. The one that was created since is unchanged"))
                .build();
    }
}
