package io.varve.verify.check;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordedCall;

/** Checks that the final read of a database succeeded and left nothing out. */
final class FinalReadCheck {
    private FinalReadCheck() {}

    static void checkFinalRead(DatabaseHistory database) {
        RunContext context = database.context();
        boolean isAbsent = false;
        boolean hasManifests = false;
        boolean hasContent = false;
        long unreadBlockCount = 0;
        for (RecordedCall call :
                database.calls().stream().filter(context::isFinalRead).toList()) {
            isAbsent |= call.hasError(FailureCode.DATABASE_NOT_FOUND);
            hasContent |= call.result() instanceof CallResult.Content;
            if (call.result() instanceof CallResult.VersionList list) {
                hasManifests = true;
                unreadBlockCount += list.versions().stream()
                        .mapToLong(CallResult.VersionEntry::addedBlockCount)
                        .sum();
            } else if (call.call() instanceof ClientCall.FetchBlock && call.result() != null) {
                unreadBlockCount--;
                if (FailureCodes.isUnavailability(call.result())) {
                    context.reportViolation(
                            Violation.Kind.MISSING_BLOCK, "A block is unreadable after all faults ended", call);
                }
            }
        }
        if (!isAbsent && (!hasManifests || !hasContent || unreadBlockCount > 0)) {
            context.reportViolation(
                    Violation.Kind.INCOMPLETE_HISTORY,
                    "The final read lacks manifests, listings or blocks of database "
                            + database.calls().get(0).database());
        }
    }
}
