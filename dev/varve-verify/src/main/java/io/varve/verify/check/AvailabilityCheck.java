package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.NO_PROGRESS;
import static io.varve.verify.check.Violation.Kind.UNAVAILABLE_READ;
import static io.varve.verify.check.Violation.Kind.UNEXPECTED_ERROR;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_UNCERTAIN;

import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.Marker;
import io.varve.verify.history.RecordedCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Checks that calls go unanswered only while a fault justifies it, and that commits and reads (P5) make progress. */
final class AvailabilityCheck {
    private static final long MUTATIONS_PER_UNCERTAIN_OUTCOME = 1_000_000;

    private AvailabilityCheck() {}

    static void checkAvailability(RunContext context, long mutationCount, long uncertainCount) {
        Map<List<String>, Long> firstSendNanosByOwner = new HashMap<>();
        context.calls.forEach(call -> checkCall(context, call, findSendNanos(call, firstSendNanosByOwner)));
        if (context.options.ordinaryFailover() && uncertainCount > mutationCount / MUTATIONS_PER_UNCERTAIN_OUTCOME) {
            context.reportViolation(
                    UNJUSTIFIED_UNCERTAIN,
                    "%d of %d mutations are uncertain; ordinary failover allows one in a million"
                            .formatted(uncertainCount, mutationCount));
        }
        boolean hasProgress = context.calls.stream()
                .anyMatch(call -> call.call() instanceof ClientCall.CommitEdits
                        && call.result() instanceof CallResult.Receipt receipt
                        && !receipt.replayed()
                        && (!context.hasHealed() || context.isAfterHealing(call)));
        if (!hasProgress) {
            context.reportViolation(
                    NO_PROGRESS,
                    context.hasHealed() ? "No commit succeeded after the faults ended" : "No commit succeeded");
        }
        List<Marker> starts = context.history.getMarkers(Marker.Kind.WRITES_BLOCKED);
        List<Marker> ends = context.history.getMarkers(Marker.Kind.WRITES_UNBLOCKED);
        for (int index = 0; index < Math.min(starts.size(), ends.size()); index++) {
            checkReadsContinue(context, starts.get(index), ends.get(index));
        }
    }

    private static void checkCall(RunContext context, RecordedCall call, long sendNanos) {
        if (call.hasError(ErrorClass.UNEXPECTED)) {
            context.reportViolation(UNEXPECTED_ERROR, "The client library threw an undeclared exception", call);
        } else if (call.hasError(FailureCode.CORRUPT_DATA)
                && !context.hasMarkerBefore(Marker.Kind.READS_DAMAGED, call.completeNanos())) {
            context.reportViolation(UNEXPECTED_ERROR, "A call reported corruption, but no fault damaged a read", call);
        }
        boolean mayBeCancelled = call.hasError(FailureCode.ABORTED)
                && call.call() instanceof ClientCall.CommitEdits commit
                && commit.isCancelled();
        if (mayBeCancelled || !FailureCodes.isUnavailability(call.result())) {
            return;
        }
        boolean isUncertain = call.hasError(ErrorClass.UNCERTAIN);
        if (context.isAfterHealing(call)) {
            context.reportViolation(NO_PROGRESS, "A call that began after the faults ended got no answer", call);
        } else if (isUncertain && hasEndedEarly(context, call, sendNanos)) {
            context.reportViolation(UNJUSTIFIED_UNCERTAIN, "The client stopped re-sending before its timeout", call);
        } else if (!isUncertain && context.options.ordinaryFailover()) {
            context.reportViolation(
                    call.call().isMutation() ? NO_PROGRESS : UNAVAILABLE_READ,
                    "A call got no answer during an ordinary failover",
                    call);
        }
    }

    /** Corruption is not retried. Any other failure must have been retried until the client's timeout. */
    private static boolean hasEndedEarly(RunContext context, RecordedCall call, long sendNanos) {
        return !call.hasError(FailureCode.CORRUPT_DATA)
                && TimeUnit.NANOSECONDS.toMillis(call.completeNanos() - sendNanos)
                        < RunContext.allowForFastClock(context.options.clientTimeoutMillis());
    }

    /**
     * Returns the earliest start of a request whose failure {@code call} can report. A staging call or a savepoint
     * reports that of an earlier batch or rollback of the same owner. Calls must be passed in order of invocation.
     */
    private static long findSendNanos(RecordedCall call, Map<List<String>, Long> firstSendNanosByOwner) {
        if (!(call.call() instanceof ClientCall.TransactionCall transaction)) {
            return call.invokeNanos();
        }
        List<String> owner = List.of(transaction.transactionId(), transaction.owner());
        return switch (transaction.step()) {
            case STAGE -> firstSendNanosByOwner.computeIfAbsent(owner, unused -> call.invokeNanos());
            case SAVEPOINT -> firstSendNanosByOwner.getOrDefault(owner, call.invokeNanos());
            case ROLLBACK -> {
                firstSendNanosByOwner.put(owner, call.invokeNanos());
                yield call.invokeNanos();
            }
            default -> call.invokeNanos();
        };
    }

    private static void checkReadsContinue(RunContext context, Marker start, Marker end) {
        List<RecordedCall> calls = context.calls.stream()
                .filter(call -> call.invokeNanos() >= start.timeNanos() && call.completeNanos() <= end.timeNanos())
                .filter(call -> call.database().equals(start.detail()))
                .toList();
        if (calls.stream().noneMatch(call -> call.result() instanceof CallResult.Content)
                || calls.stream()
                        .noneMatch(call -> call.call().equals(new ClientCall.OpenSnapshot(null))
                                && call.result() instanceof CallResult.OpenedVersion)) {
            context.reportViolation(
                    UNAVAILABLE_READ, "The latest version was unreadable while no leader could write", start);
        }
    }
}
