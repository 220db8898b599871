package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.BROKEN_LEASE;
import static io.varve.verify.check.Violation.Kind.LEAKED_OBJECT;
import static io.varve.verify.check.Violation.Kind.LOST_COMMIT;
import static io.varve.verify.check.Violation.Kind.REJECTED_BUT_APPLIED;
import static io.varve.verify.check.Violation.Kind.TRANSACTION_ORDER;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_REFUSAL;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.varve.client.TransactionInfo.State;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CallResult.Thrown;
import io.varve.verify.history.CallResult.TransactionState;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.TransactionCall;
import io.varve.verify.history.ClientCall.TransactionStep;
import io.varve.verify.history.RecordedCall;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a transaction closes once and for a reason, that leases hold, and that a resume fences (R13). */
final class TransactionCheck {
    private final RunContext context;
    private final Timeline timeline;
    private final List<RecordedCall> calls;
    private final @Nullable ObservedVersion version;

    private TransactionCheck(DatabaseHistory database, String id, List<RecordedCall> calls) {
        context = database.context();
        timeline = database.timeline();
        this.calls = calls;
        version = database.log().versionsByTransaction.get(id);
    }

    static void checkTransactions(DatabaseHistory database) {
        ListMultimap<String, RecordedCall> callsById =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        RecordedCall lastListing = null;
        for (RecordedCall call : database.calls()) {
            String id = call.result() instanceof TransactionState state
                    ? state.id()
                    : call.call().transactionId();
            if (!id.isEmpty()) {
                callsById.put(id, call);
            } else if (call.call() instanceof ClientCall.ListOpenTransactions) {
                lastListing = call;
            }
        }
        for (String id : callsById.keySet()) {
            TransactionCheck check = new TransactionCheck(database, id, callsById.get(id));
            check.checkClosure();
            check.checkOwners();
            check.checkCommit();
        }
        if (!database.context().history.getAudits().isEmpty()
                && lastListing != null
                && lastListing.result() instanceof CallResult.TransactionIds open
                && !open.ids().isEmpty()) {
            database.context()
                    .reportViolation(LEAKED_OBJECT, "Transactions without an owner did not expire", lastListing);
        }
    }

    private void checkClosure() {
        List<RecordedCall> reports =
                calls.stream().filter(TransactionCheck::isReportedAborted).toList();
        if (reports.isEmpty()) {
            return;
        }
        RecordedCall first = Collections.min(reports, Comparator.comparingLong(RecordedCall::completeNanos));
        boolean isExpired = reports.stream().anyMatch(call -> hasState(call, State.EXPIRED));
        if (version != null || calls.stream().anyMatch(call -> hasState(call, State.COMMITTED))) {
            context.reportViolation(
                    TRANSACTION_ORDER, "A transaction both committed and aborted", first, String.valueOf(version));
        } else if (isExpired && reports.stream().anyMatch(call -> hasState(call, State.ABORTED))) {
            context.reportViolation(TRANSACTION_ORDER, "A transaction has two final states", reports);
        }
        for (RecordedCall call : calls) {
            if (hasState(call, State.OPEN) && context.isBefore(first.completeNanos(), call.invokeNanos())) {
                context.reportViolation(TRANSACTION_ORDER, "A closed transaction reopened", first, call);
            }
        }
        boolean mayBeAborted = wasInvokedBy(TransactionStep.ABORT, owner -> true, first)
                || calls.stream()
                        .anyMatch(call -> call.call() instanceof ClientCall.LookUp lookUp
                                && lookUp.resolve()
                                && !context.isBefore(first.completeNanos(), call.invokeNanos()))
                || timeline.mayBeAbsent(calls.get(0).invokeNanos(), first.completeNanos());
        if (isExpired || !mayBeAborted) {
            checkLeases(first);
        }
    }

    private void checkLeases(RecordedCall expiry) {
        for (RecordedCall call : calls) {
            if (!(call.result() instanceof TransactionState state)
                    || state.state() != State.OPEN
                    || isStep(call, TransactionStep.GET)) {
                continue;
            }
            long leaseNanos = RunContext.allowForFastClock(TimeUnit.MILLISECONDS.toNanos(state.leaseMillis()));
            if (context.isBefore(expiry.completeNanos(), call.invokeNanos() + leaseNanos)) {
                context.reportViolation(
                        BROKEN_LEASE, "A transaction expired inside an acknowledged lease", call, expiry);
            } else if (context.isUndisturbed(call.process())
                    && Stream.of(TransactionStep.DETACH, TransactionStep.ABORT, TransactionStep.RESUME)
                            .noneMatch(step -> wasInvokedBy(step, state.owner()::equals, expiry))) {
                context.reportViolation(BROKEN_LEASE, "A live owner lost its transaction", call, expiry);
            }
        }
    }

    private void checkOwners() {
        Set<String> replacedOwners = new HashSet<>();
        String committingOwner = version == null || version.writer == null ? "" : version.writer.write.owner();
        for (RecordedCall call : calls) {
            String owner = call.call().owner();
            if (isStep(call, TransactionStep.RESUME)
                    && hasState(call, State.OPEN)
                    && (!replacedOwners.add(owner) || owner.equals(committingOwner))) {
                context.reportViolation(
                        TRANSACTION_ORDER,
                        "A resume did not fence the owner that it replaced",
                        call,
                        String.valueOf(version));
            }
            if (call.hasError(FailureCode.TRANSACTION_NOT_FOUND) || call.hasError(FailureCode.JOURNAL_MISMATCH)) {
                context.reportViolation(LOST_COMMIT, "An acknowledged transaction or batch is missing", call);
            } else if (call.hasError(FailureCode.TRANSACTION_FENCED)
                    && !wasInvokedBy(TransactionStep.RESUME, owner::equals, call)) {
                context.reportViolation(UNJUSTIFIED_REFUSAL, "No resume replaced the owner", call);
            }
        }
    }

    private void checkCommit() {
        if (version == null) {
            return;
        }
        for (RecordedCall call : calls) {
            boolean isCommitted = version.getNumber() <= timeline.observed.getValueBefore(call.invokeNanos());
            if (call.result() instanceof TransactionState state
                    && (isCommitted || state.state() == State.COMMITTED)
                    && !Objects.equals(state.committedVersion(), version.getNumber())) {
                context.reportViolation(
                        TRANSACTION_ORDER,
                        "A call on a committed transaction did not report its version",
                        call,
                        version);
            }
            // No leader decides an invalid commit, so its uncertain outcome leaves room for an earlier attempt (R11).
            boolean isUndecided = call.hasError(FailureCode.INVALID_ARGUMENT)
                    && call.result() instanceof Thrown thrown
                    && thrown.errorClass() == ErrorClass.UNCERTAIN;
            boolean isRefusedCommit = call.call() instanceof CommitEdits
                    && !isUndecided
                    && FailureCodes.isRefusal(call.result())
                    && !call.isRetryableConflict();
            if (isRefusedCommit
                    && version.writer != null
                    // An invalid commit reaches no leader, so it cannot learn of another owner's commit.
                    && ((isCommitted && !call.hasError(FailureCode.INVALID_ARGUMENT))
                            || (version.writer.write.owner().equals(call.call().owner())
                                    && version.writer.hasEndedBefore(call, context)))) {
                context.reportViolation(
                        REJECTED_BUT_APPLIED,
                        "An earlier attempt committed a transaction whose commit was refused",
                        call,
                        version);
            }
        }
    }

    /** Whether a call of {@code step} for a matching owner began before {@code observer} completed. */
    private boolean wasInvokedBy(TransactionStep step, Predicate<String> owner, RecordedCall observer) {
        return calls.stream()
                .anyMatch(call -> isStep(call, step)
                        && owner.test(call.call().owner())
                        && !context.isBefore(observer.completeNanos(), call.invokeNanos()));
    }

    private static boolean isReportedAborted(RecordedCall call) {
        return hasState(call, State.ABORTED)
                || hasState(call, State.EXPIRED)
                || call.hasError(FailureCode.TRANSACTION_CLOSED);
    }

    private static boolean hasState(RecordedCall call, State expected) {
        return call.result() instanceof TransactionState state && state.state() == expected;
    }

    private static boolean isStep(RecordedCall call, TransactionStep step) {
        return call.call() instanceof TransactionCall transactionCall && transactionCall.step() == step;
    }
}
