package io.varve.verify.history;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdReusedException;
import io.varve.client.SupersededException;
import io.varve.client.TransactionInfo;
import io.varve.client.VarveException;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionInfo;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.verify.history.CallResult.ErrorClass;
import io.varve.verify.history.CallResult.Receipt;
import io.varve.verify.history.CallResult.VersionEntry;
import java.util.List;

/** Converts the client library's results and exceptions to their recorded form. */
public final class CallResults {
    private CallResults() {}

    public static Receipt convertCommit(CommitResult result) {
        return new Receipt(
                result.version(),
                result.commitTime().toEpochMilli(),
                result.requestId(),
                result.replayed(),
                result.firstBlockId(),
                result.addedBlockCount(),
                result.undone());
    }

    public static CallResult convertOutcome(Outcome outcome) {
        CallResult recorded = outcome.commit()
                .<CallResult>map(CallResults::convertCommit)
                .or(() -> outcome.refusal().map(CallResults::convertException))
                .orElse(null);
        return new CallResult.LedgerState(outcome.state(), recorded);
    }

    public static CallResult convertVersions(List<VersionInfo> versions) {
        return new CallResult.VersionList(
                versions.stream().map(CallResults::convertVersion).toList());
    }

    public static CallResult convertTransaction(TransactionInfo info) {
        Long version = info.committedVersion().stream().boxed().findAny().orElse(null);
        return new CallResult.TransactionState(
                info.id(),
                info.owner(),
                info.state(),
                info.baseVersion(),
                info.lease().toMillis(),
                version);
    }

    static CallResult convertException(Throwable wrapped) {
        Throwable error = Futures.unwrapCause(wrapped);
        if (!(error instanceof VarveException exception)) {
            return new CallResult.Thrown(ErrorClass.UNEXPECTED, FailureCode.INTERNAL, error.toString(), null, null);
        }
        ErrorClass errorClass = ErrorClass.IDENTITY_REUSED;
        Receipt existingCommit = null;
        if (error instanceof AlreadyCommittedException committed) {
            existingCommit = convertCommit(committed.getExistingCommit());
        } else if (error instanceof RequestIdReusedException reused) {
            existingCommit =
                    reused.getExistingCommit().map(CallResults::convertCommit).orElse(null);
        } else if (error instanceof SupersededException) {
            errorClass = ErrorClass.SUPERSEDED;
        } else {
            errorClass = error instanceof RejectedException ? ErrorClass.REJECTED : ErrorClass.UNCERTAIN;
        }
        return new CallResult.Thrown(
                errorClass,
                exception.getCode(),
                String.valueOf(error.getMessage()),
                error instanceof VersionConflictException conflict ? Long.valueOf(conflict.getCurrentVersion()) : null,
                existingCommit);
    }

    private static VersionEntry convertVersion(VersionInfo info) {
        List<VersionInfo.Change> additions = info.changes().stream()
                .filter(change -> change.addedBlockCount() > 0)
                .toList();
        return new VersionEntry(
                info.version(),
                info.commitTime().toEpochMilli(),
                info.message().isEmpty() ? info.requestId() : info.message(),
                info.requestId(),
                info.idempotencyKey(),
                additions.stream()
                        .mapToLong(VersionInfo.Change::firstBlockId)
                        .min()
                        .orElse(0),
                additions.stream().mapToInt(VersionInfo.Change::addedBlockCount).sum());
    }
}
