package io.varve.verify.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.Marker;
import io.varve.verify.history.RecordedCall;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a leader reports "expired" (R8) and "superseded" (R10) only with cause, so that always answering
 * "uncertain" does not pass. {@link AvailabilityCheck} judges the outcomes that are uncertain for lack of an answer.
 */
final class UncertaintyCheck {
    // A request id has a time in whole milliseconds.
    private static final long ROUNDING_MILLIS = 2;

    private final RunContext context;
    private final long firstReceiptNanos;
    private final Map<String, RecordedCall> runStartsByOwner;
    private final ListMultimap<String, RecordedCall> fencingCallsByKey = ArrayListMultimap.create();
    private final ListMultimap<String, RecordedCall> stalePositionCallsByProcess = ArrayListMultimap.create();

    private UncertaintyCheck(DatabaseHistory database) {
        context = database.context();
        firstReceiptNanos = context.calls.stream()
                .filter(call -> call.findReceipt() != null)
                .mapToLong(RecordedCall::completeNanos)
                .min()
                .orElse(Long.MAX_VALUE);
        runStartsByOwner = database.log().runStartsByOwner;
        for (RecordedCall call : database.calls()) {
            if (call.call().isMutation() && !call.call().key().isEmpty()) {
                fencingCallsByKey.put(call.call().key(), call);
            }
        }
    }

    /** Returns the superseded calls that only a stale log position explains. */
    static Collection<RecordedCall> checkUncertainOutcomes(DatabaseHistory database) {
        UncertaintyCheck check = new UncertaintyCheck(database);
        database.calls().forEach(check::checkCall);
        return check.stalePositionCallsByProcess.values();
    }

    private void checkCall(RecordedCall call) {
        if (call.hasError(FailureCode.LEDGER_EXPIRED) && !mayBeExpired(call)) {
            context.reportViolation(
                    Violation.Kind.UNJUSTIFIED_UNCERTAIN, "The request id is within the ledger retention", call);
        } else if (FailureCodes.isStoppedByOtherRun(call.result())
                && !mayBeFenced(call)
                && !hasOwnResolve(call)
                && !hasOwnAbort(call)) {
            if (mayHaveStalePosition(call)) {
                stalePositionCallsByProcess.put(call.process(), call);
            } else {
                context.reportViolation(
                        Violation.Kind.UNJUSTIFIED_UNCERTAIN, "No concurrent call can have fenced the key", call);
            }
        }
    }

    /**
     * A deposed leader reports a position before its successor's fences (R10). That requires a fault, then a refusal of
     * the key, then {@code call}, all before healing. The successor answers {@code call}, so the process then knows it,
     * and a repetition in a later call is reported.
     */
    private boolean mayHaveStalePosition(RecordedCall call) {
        return call.call() instanceof ClientCall.Write write
                && !context.isAfterHealing(call)
                && fencingCallsByKey.get(write.key()).stream()
                        .anyMatch(other -> FailureCodes.isRefusal(other.result())
                                && context.isBefore(other.completeNanos(), call.invokeNanos())
                                && context.hasMarkerBefore(Marker.Kind.FAULT, other.completeNanos()))
                && stalePositionCallsByProcess.get(call.process()).stream()
                        .noneMatch(other -> other.completeNanos() <= call.invokeNanos());
    }

    private boolean mayBeExpired(RecordedCall call) {
        long ageMillis = getAgeMillis(call, call.call().requestId());
        if (!call.call().transactionId().isEmpty()) {
            // A transaction's id is the request id of its begin. After a backward clock jump, it is the newer id.
            ageMillis = Math.max(ageMillis, getAgeMillis(call, call.call().transactionId()));
        }
        if (call.call() instanceof ClientCall.CommitEdits commit
                && !commit.jobArguments().isEmpty()) {
            // All attempts of a job have one id.
            ageMillis = Math.max(
                    ageMillis,
                    TimeUnit.NANOSECONDS.toMillis(
                            call.invokeNanos() - findRunStart(call).invokeNanos()));
        }
        ageMillis += TimeUnit.NANOSECONDS.toMillis(call.completeNanos() - call.invokeNanos());
        ageMillis += context.options.maxClockSkewMillis() + ROUNDING_MILLIS;
        return ageMillis >= context.options.ledgerRetentionMillis() || mayPrecedeCluster(call, ageMillis);
    }

    /** R8: the cluster was created before it returned its first receipt. */
    private boolean mayPrecedeCluster(RecordedCall call, long maxAgeMillis) {
        return call.result() instanceof CallResult.Thrown thrown
                && thrown.message().contains("before this cluster was created")
                && call.completeNanos() - TimeUnit.MILLISECONDS.toNanos(maxAgeMillis) < firstReceiptNanos;
    }

    /** Returns the age of {@code id} at the start of {@code call}. An empty id is generated by the call. */
    private static long getAgeMillis(RecordedCall call, String id) {
        return id.isEmpty() ? 0 : call.wallClockMillis() - RequestId.parse(id).getIssueTimeMillis();
    }

    /** A client's resolve also ends its own runs that have no log position yet, such as the begin of a transaction. */
    private boolean hasOwnResolve(RecordedCall call) {
        return startsRun(call)
                && fencingCallsByKey.get(call.call().key()).stream()
                        .anyMatch(other -> other.call() instanceof ClientCall.LookUp
                                && other.process().equals(call.process())
                                && other.invokeNanos() >= call.invokeNanos()
                                && other.invokeNanos() <= call.completeNanos());
    }

    /** The former owner's abort fails once a resume has replaced it. Its job then resolves the key, like the call above. */
    private boolean hasOwnAbort(RecordedCall call) {
        return isStep(call, ClientCall.TransactionStep.RESUME)
                && context.calls.stream()
                        .anyMatch(other -> isStep(other, ClientCall.TransactionStep.ABORT)
                                && other.hasError(FailureCode.TRANSACTION_FENCED)
                                && other.process().equals(call.process())
                                && other.call()
                                        .transactionId()
                                        .equals(call.call().transactionId())
                                && other.call().owner().equals(call.call().owner())
                                && other.invokeNanos() <= call.completeNanos()
                                && other.completeNanos() >= call.invokeNanos());
    }

    private static boolean isStep(RecordedCall call, ClientCall.TransactionStep step) {
        return call.call() instanceof ClientCall.TransactionCall transaction && transaction.step() == step;
    }

    private boolean startsRun(RecordedCall call) {
        return call.call() instanceof ClientCall.TransactionCall transaction
                ? transaction.step() == ClientCall.TransactionStep.BEGIN
                        || transaction.step() == ClientCall.TransactionStep.RESUME
                : call.call() instanceof ClientCall.Write && findRunStart(call).equals(call);
    }

    private boolean mayBeFenced(RecordedCall call) {
        return call.call() instanceof ClientCall.Write write
                && fencingCallsByKey.get(write.key()).stream()
                        .anyMatch(other -> !other.equals(call)
                                && !context.isBefore(call.completeNanos(), other.invokeNanos())
                                && (FailureCodes.isStoppedByOtherRun(other.result())
                                        ? isRepetitionOf(call, other)
                                        : mayFenceAfter(
                                                other, findRunStart(call).invokeNanos())));
    }

    /** Returns the call that read the log position of {@code call}: its own, or one that opened a transaction of its run. */
    private RecordedCall findRunStart(RecordedCall call) {
        if (call.call() instanceof ClientCall.CommitEdits commit
                && !commit.jobArguments().isEmpty()) {
            return fencingCallsByKey.get(commit.key()).stream()
                    .filter(other -> other.process().equals(call.process()))
                    .findFirst()
                    .orElse(call);
        }
        return runStartsByOwner.getOrDefault(call.call().owner(), call);
    }

    /** A superseded call fences nothing, but a later call with its request id or transaction can repeat its outcome. */
    private static boolean isRepetitionOf(RecordedCall call, RecordedCall original) {
        String requestId = original.call().requestId();
        String transactionId = original.call().transactionId();
        return original.invokeNanos() <= call.invokeNanos()
                && ((!requestId.isEmpty() && requestId.equals(call.call().requestId()))
                        || (!transactionId.isEmpty()
                                && transactionId.equals(call.call().transactionId())));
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
