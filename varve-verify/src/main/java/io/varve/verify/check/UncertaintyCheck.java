package io.varve.verify.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.RecordedCall;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a leader reports "expired" (R8) and "superseded" (R10) only with cause, so that always answering
 * "uncertain" does not pass. {@link AvailabilityCheck} judges the outcomes that are uncertain for lack of an answer.
 */
final class UncertaintyCheck {
    // A request id has a time in whole milliseconds.
    private static final long ROUNDING_MILLIS = 2;

    private final RunContext context;
    private final ListMultimap<String, RecordedCall> fencingCallsByKey = ArrayListMultimap.create();

    private UncertaintyCheck(DatabaseHistory database) {
        context = database.context();
        for (RecordedCall call : database.calls()) {
            if (call.call().isMutation() && !call.call().key().isEmpty()) {
                fencingCallsByKey.put(call.call().key(), call);
            }
        }
    }

    static void checkUncertainOutcomes(DatabaseHistory database) {
        UncertaintyCheck check = new UncertaintyCheck(database);
        for (RecordedCall call : database.calls()) {
            if (call.hasError(FailureCode.LEDGER_EXPIRED) && !check.mayBeExpired(call)) {
                check.context.reportViolation(
                        Violation.Kind.UNJUSTIFIED_UNCERTAIN, "The request id is within the ledger retention", call);
            } else if (call.hasError(FailureCode.SUPERSEDED) && !check.mayBeFenced(call)) {
                check.context.reportViolation(
                        Violation.Kind.UNJUSTIFIED_UNCERTAIN, "No concurrent call can have fenced the key", call);
            }
        }
    }

    private boolean mayBeExpired(RecordedCall call) {
        // A transaction's id is the request id of its begin.
        String savedId = call.call().transactionId().isEmpty()
                ? call.call().requestId()
                : call.call().transactionId();
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(call.completeNanos() - call.invokeNanos());
        if (!savedId.isEmpty()) {
            // After a backward clock jump, the id of the call is older than that of its transaction.
            ageMillis += Math.max(
                    0, call.wallClockMillis() - RequestId.parse(savedId).getIssueTimeMillis());
        }
        return ageMillis + context.options.maxClockSkewMillis() + ROUNDING_MILLIS
                >= context.options.ledgerRetentionMillis();
    }

    private boolean mayBeFenced(RecordedCall call) {
        return call.call() instanceof ClientCall.Write write
                && fencingCallsByKey.get(write.key()).stream()
                        .anyMatch(other -> !other.equals(call)
                                && !context.isBefore(call.completeNanos(), other.invokeNanos())
                                && mayFenceAfter(other, call.invokeNanos()));
    }

    /** A resolve is not recorded under an id of its own, so a delayed copy of it fences the key again. */
    private boolean mayFenceAfter(RecordedCall call, long timeNanos) {
        boolean isRefusedWithoutResolve = call.call() instanceof ClientCall.Write write
                && write.requestId().isEmpty()
                && FailureCodes.isRefusal(call.result());
        boolean isSettled = isRefusedWithoutResolve || call.findReceipt() != null;
        return !isSettled || !context.isBefore(call.completeNanos(), timeNanos);
    }
}
