package io.varve.verify.check;

import static io.varve.verify.check.Violation.Kind.CHANGED_RESULT;
import static io.varve.verify.check.Violation.Kind.DOUBLE_APPLY;
import static io.varve.verify.check.Violation.Kind.REJECTED_BUT_APPLIED;
import static io.varve.verify.check.Violation.Kind.STALE_READ;
import static io.varve.verify.check.Violation.Kind.UNJUSTIFIED_UNCERTAIN;
import static io.varve.verify.check.Violation.Kind.WRONG_IDENTITY;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.varve.client.Outcome;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CallResult.LedgerState;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.CallResult.Thrown;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.ClientCall.LookUp;
import io.varve.verify.history.RecordedCall;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that every reported outcome of a write agrees with what the write did (P3). */
final class OutcomeCheck {
    private final RunContext context;
    private final VersionLog log;
    private final Timeline timeline;
    private final ListMultimap<String, RecordedCall> mutationsByKey = ArrayListMultimap.create();

    private OutcomeCheck(DatabaseHistory database) {
        context = database.context();
        log = database.log();
        timeline = database.timeline();
        database.calls().stream()
                .filter(call -> call.call().isMutation() && !call.call().key().isEmpty())
                .forEach(call -> mutationsByKey.put(call.call().key(), call));
    }

    static void checkOutcomes(DatabaseHistory database) {
        OutcomeCheck check = new OutcomeCheck(database);
        for (SentWrite sent : database.log().writesByLabel.values()) {
            check.checkResends(sent);
            sent.calls.forEach(call -> check.checkCall(sent, call));
        }
        for (RecordedCall call : database.calls()) {
            if (call.call() instanceof LookUp lookUp && call.result() instanceof LedgerState state) {
                check.checkLookUp(call, lookUp, state);
            } else if (call.call() instanceof LookUp && call.hasError(FailureCode.DATABASE_NOT_FOUND)) {
                check.checkNeverExisted(call);
            } else if (call.call() instanceof ClientCall.TransactionCall step && call.hasError(ErrorClass.REJECTED)) {
                check.checkFence(call, step.key());
            }
        }
    }

    /** Receipts of commits are compared by {@link VersionLog}, which also allows the exception in R10. */
    private void checkResends(SentWrite sent) {
        RecordedCall first = null;
        for (RecordedCall call : sent.calls) {
            if (describeOutcome(call).isEmpty()) {
                continue;
            }
            if (first == null) {
                first = call;
            } else if (!describeOutcome(call).equals(describeOutcome(first))) {
                boolean isAppliedTwice = call.result() instanceof Receipt && first.result() instanceof Receipt;
                context.reportViolation(
                        isAppliedTwice ? DOUBLE_APPLY : CHANGED_RESULT, "One request has two outcomes", first, call);
            }
        }
    }

    private static String describeOutcome(RecordedCall call) {
        if (call.result() instanceof Thrown thrown
                && thrown.errorClass() == ErrorClass.REJECTED
                && FailureCodes.isRefusal(thrown)) {
            return thrown.code() + " at version " + thrown.currentVersion();
        }
        return call.call() instanceof ClientCall.Drop && call.result() instanceof Receipt receipt
                ? "drop at version " + receipt.version()
                : "";
    }

    private void checkCall(SentWrite sent, RecordedCall call) {
        if (call.hasError(ErrorClass.REJECTED)) {
            if (sent.version != null || sent.findOwnReceipt().isPresent()) {
                context.reportViolation(
                        REJECTED_BUT_APPLIED, "A rejected write took effect", call, String.valueOf(sent.version));
            } else {
                checkFence(call, sent.write.key());
            }
        } else if (call.hasError(ErrorClass.SUPERSEDED)) {
            checkSupersededRun(sent, call);
        } else if (call.hasError(FailureCode.REQUEST_ID_REUSED)) {
            if (log.writesBySavedId.get(sent.write.requestId()).size() < 2 || sent.version != null) {
                context.reportViolation(WRONG_IDENTITY, "No other write holds the request id", call);
            }
        } else if (sent.write instanceof CommitEdits commit) {
            checkReplayedContent(call, commit);
        }
    }

    /** Neither {@code call} nor an earlier attempt of its run may take effect. Another call can repeat the write as a new run. */
    private void checkSupersededRun(SentWrite sent, RecordedCall call) {
        Stream<ObservedVersion> candidates = Stream.of(
                        log.versionsByKey.get(sent.write.key()),
                        log.versionsByTransaction.get(sent.write.transactionId()))
                .filter(Objects::nonNull);
        candidates
                .filter(version -> version.writer != null
                        && version.writer.calls.stream()
                                .allMatch(other ->
                                        other.hasError(ErrorClass.SUPERSEDED) || isEarlierAttempt(other, call)))
                .findFirst()
                .ifPresent(version ->
                        context.reportViolation(REJECTED_BUT_APPLIED, "A superseded run took effect", call, version));
    }

    /** The attempts of one run share the owner of a transaction, or the arguments of one process's job. */
    private boolean isEarlierAttempt(RecordedCall other, RecordedCall call) {
        if (!(other.call() instanceof CommitEdits earlier
                && call.call() instanceof CommitEdits commit
                && other.process().equals(call.process())
                && context.isBefore(other.invokeNanos(), call.invokeNanos()))) {
            return false;
        }
        return commit.owner().isEmpty()
                ? !commit.jobArguments().isEmpty() && commit.jobArguments().equals(earlier.jobArguments())
                : commit.owner().equals(earlier.owner());
    }

    /**
     * After {@code call} was told that the job failed, no call that had begun before it may commit the job, and neither may
     * another owner's run (R10).
     */
    private void checkFence(RecordedCall call, String key) {
        ObservedVersion version = log.versionsByKey.get(key);
        if (version == null) {
            return;
        }
        boolean hadBegun = version.writer != null && version.writer.hasBegunBefore(call, context);
        if (hadBegun || wasVisibleBefore(version, call)) {
            context.reportViolation(
                    REJECTED_BUT_APPLIED, "An earlier call committed a job that was reported as failed", call, version);
        }
        String owner = version.writer == null ? "" : version.writer.write.owner();
        RecordedCall start = log.runStartsByOwner.get(owner);
        if (start != null
                && !owner.equals(call.call().owner())
                && context.isBefore(start.invokeNanos(), call.invokeNanos())) {
            context.reportViolation(
                    REJECTED_BUT_APPLIED,
                    "A run that had begun committed a job that was reported as failed",
                    call,
                    version);
        }
    }

    /** Preconditions are not part of a commit's content (R10). */
    private static List<ClientCall.TableEdit> getContent(CommitEdits commit) {
        return commit.edits().stream()
                .map(edit -> new ClientCall.TableEdit(
                        edit.table(),
                        edit.addedHashes(),
                        edit.removedBlockIds(),
                        edit.truncate(),
                        edit.drop(),
                        null,
                        edit.metadata()))
                .toList();
    }

    private void checkReplayedContent(RecordedCall call, CommitEdits commit) {
        Receipt receipt = call.findReceipt();
        ObservedVersion version = receipt == null ? null : log.versions.get(receipt.version());
        if (version == null || version.writer == null || !(version.writer.write instanceof CommitEdits committed)) {
            return;
        }
        boolean isSameContent = commit.jobArguments().isEmpty()
                ? getContent(committed).equals(getContent(commit))
                        && Set.copyOf(committed.offsets()).equals(Set.copyOf(commit.offsets()))
                : commit.jobArguments().equals(committed.jobArguments());
        if (call.result() instanceof Receipt) {
            if (!isSameContent) {
                context.reportViolation(WRONG_IDENTITY, "A replay returned a commit with other content", call, version);
            }
        } else if (isSameContent
                && commit.key().equals(committed.key())
                && !timeline.mayBeDropped(version.getNumber(), Long.MAX_VALUE, call.completeNanos())) {
            context.reportViolation(WRONG_IDENTITY, "Equal content was not replayed", call, version);
        }
    }

    private void checkLookUp(RecordedCall call, LookUp lookUp, LedgerState state) {
        ObservedVersion versionOfId = log.versionsByRequestId.get(lookUp.requestId());
        ObservedVersion version = lookUp.key().isEmpty() ? versionOfId : log.versionsByKey.get(lookUp.key());
        ObservedVersion versionOfTransaction = log.versionsByTransaction.get(lookUp.transactionId());
        switch (state.state()) {
            case COMMITTED -> {
                // With both a key and a transaction, only a manifest shows which of them a receipt belongs to.
                boolean isAmbiguous =
                        !lookUp.key().isEmpty() && !lookUp.transactionId().isEmpty();
                ObservedVersion reported =
                        state.result() instanceof Receipt receipt ? log.versions.get(receipt.version()) : null;
                if (reported == null
                        || !(reported == version
                                || reported == versionOfTransaction
                                || (isAmbiguous && reported.writer == null))) {
                    context.reportViolation(WRONG_IDENTITY, "A lookup returned another request's commit", call);
                }
            }
            case NOT_FOUND -> {
                if (lookUp.resolve()) {
                    context.reportViolation(UNJUSTIFIED_UNCERTAIN, "resolve returned no final outcome", call);
                } else if ((version != null && wasVisibleBefore(version, call))
                        || (lookUp.key().isEmpty() && wasRefusedBefore(lookUp, call))) {
                    context.reportViolation(
                            STALE_READ, "A lookup missed an earlier outcome", call, String.valueOf(version));
                }
            }
            case REFUSED, CANCELLED -> {
                if (versionOfId != null) {
                    context.reportViolation(
                            REJECTED_BUT_APPLIED, "A refused or cancelled request took effect", call, versionOfId);
                } else if (versionOfTransaction != null) {
                    context.reportViolation(
                            REJECTED_BUT_APPLIED,
                            "A transaction that resolve reported as failed committed",
                            call,
                            versionOfTransaction);
                } else if (lookUp.resolve()) {
                    checkFence(call, lookUp.key());
                } else if (state.state() == Outcome.State.CANCELLED
                        && lookUp.requestId().isEmpty()) {
                    checkCancelledKey(call, lookUp.key());
                }
            }
        }
    }

    /** Some call must have fenced the key before the run began that committed it. */
    private void checkCancelledKey(RecordedCall lookUp, String key) {
        ObservedVersion version = log.versionsByKey.get(key);
        RecordedCall start = version == null || version.writer == null
                ? null
                : log.runStartsByOwner.get(version.writer.write.owner());
        if (start != null
                && !start.isResume()
                && mutationsByKey.get(key).stream()
                        .noneMatch(other -> !other.equals(start)
                                && !context.isBefore(start.completeNanos(), other.invokeNanos()))) {
            context.reportViolation(
                    REJECTED_BUT_APPLIED, "A run that had begun committed a cancelled key", lookUp, start);
        }
    }

    private void checkNeverExisted(RecordedCall call) {
        if (timeline.observed.getValueBefore(call.invokeNanos()) >= 0) {
            context.reportViolation(STALE_READ, "A lookup missed the creation of its database", call);
        }
    }

    private boolean wasRefusedBefore(LookUp lookUp, RecordedCall call) {
        return log.writesBySavedId.get(lookUp.requestId()).stream()
                .flatMap(sent -> sent.calls.stream())
                .anyMatch(other -> FailureCodes.isRefusal(other.result())
                        && context.isBefore(other.completeNanos(), call.invokeNanos()));
    }

    private boolean wasVisibleBefore(ObservedVersion version, RecordedCall call) {
        return version.getNumber() <= timeline.observed.getValueBefore(call.invokeNanos());
    }
}
