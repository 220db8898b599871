package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.DOUBLE_APPLY;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.REJECTED_BUT_APPLIED;
import static io.varve.verify.check.Violation.Kind.STALE_PRECONDITION;
import static io.varve.verify.check.Violation.Kind.STALE_READ;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_REFUSAL;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.TagCall;
import io.varve.verify.history.RecordedCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that tags and expiries take effect as reported. A tag is created once, and its calls do not overlap. */
final class TagCheck {
    private final DatabaseHistory database;
    private final RunContext context;
    private final Map<String, RecordedCall> creates = new HashMap<>();
    private final Map<String, RecordedCall> deletes = new HashMap<>();

    private TagCheck(DatabaseHistory database) {
        this.database = database;
        context = database.context();
    }

    static void checkTags(DatabaseHistory database) {
        TagCheck check = new TagCheck(database);
        for (RecordedCall call : database.calls()) {
            if (call.call() instanceof TagCall tag) {
                check.checkCall(call, tag);
            }
        }
        check.checkExpiries();
    }

    private void checkCall(RecordedCall call, TagCall tag) {
        RecordedCall create = creates.putIfAbsent(tag.tag(), call);
        RecordedCall delete = deletes.get(tag.tag());
        if (create == null) {
            if (call.hasError(FailureCode.TAG_EXISTS)) {
                context.reportViolation(DOUBLE_APPLY, "The only create of a tag found that tag", call);
            } else if (FailureCodes.isRefusal(call.result())
                    && !database.retention().mayBeAbsent(tag.version(), call.invokeNanos(), call.completeNanos())) {
                context.reportViolation(UNJUSTIFIED_REFUSAL, "The version to tag exists", call);
            }
        } else if (tag.step() == ClientCall.TagStep.DELETE_PREDECESSOR
                && (isSuccess(call) || call.hasError(FailureCode.VERSION_CONFLICT))) {
            if (isSuccess(call)) {
                context.reportViolation(STALE_PRECONDITION, "The id of a deleted tag removed its namesake", call);
            } else if (create.hasError(ErrorClass.REJECTED)) {
                context.reportViolation(REJECTED_BUT_APPLIED, "A rejected tag exists", create, call);
            }
        } else if (call.hasError(FailureCode.VERSION_CONFLICT)) {
            context.reportViolation(UNJUSTIFIED_REFUSAL, "No other tag had the name during the call", call);
        } else if (FailureCodes.isRefusal(call.result())) {
            if (isSuccess(create)
                    && (delete == null || delete.hasError(ErrorClass.REJECTED))
                    && !database.timeline().mayBeDropped(tag.version(), Long.MAX_VALUE, call.completeNanos())) {
                context.reportViolation(LOST_COMMIT, "An acknowledged tag is missing", call);
            }
        } else if (isSuccess(call)) {
            if (create.hasError(ErrorClass.REJECTED)) {
                context.reportViolation(REJECTED_BUT_APPLIED, "A rejected tag exists", create, call);
            } else if (isSuccess(delete)
                    || (call.result() instanceof CallResult.OpenedVersion opened
                            && opened.version() != tag.version())) {
                context.reportViolation(STALE_READ, "A tag was deleted or names another version", call);
            }
        }
        // A refused repetition says nothing about an uncertain deletion.
        if (tag.step() == ClientCall.TagStep.DELETE && (delete == null || !call.hasError(ErrorClass.REJECTED))) {
            deletes.put(tag.tag(), call);
        }
    }

    private void checkExpiries() {
        Set<Long> taggedVersions = new HashSet<>();
        long horizon = 0;
        for (RecordedCall call : database.calls()) {
            if (call.call() instanceof TagCall tag && !isSuccess(deletes.get(tag.tag()))) {
                taggedVersions.add(tag.version());
            } else if (call.result() instanceof CallResult.Horizon result) {
                horizon = Math.max(horizon, result.version());
            } else if (context.isFinalRead(call) && call.result() instanceof CallResult.VersionList list) {
                for (CallResult.VersionEntry entry : list.versions()) {
                    if (entry.version() < horizon && !taggedVersions.contains(entry.version())) {
                        context.reportViolation(
                                LOST_COMMIT, "An acknowledged expiry left a version in " + call.database(), entry);
                    }
                }
            }
        }
    }

    private static boolean isSuccess(@Nullable RecordedCall call) {
        return call != null && call.result() != null && !(call.result() instanceof CallResult.Thrown);
    }
}
