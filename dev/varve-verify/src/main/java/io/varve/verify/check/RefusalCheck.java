package io.varve.verify.check;

import io.varve.verify.history.CallResult;
import io.varve.verify.history.CallResult.Thrown;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.CommitEdits;
import io.varve.verify.history.RecordedCall;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Checks that the reason for each refusal of a write held at some time between its first send and the reply. */
final class RefusalCheck {
    private final DatabaseHistory database;
    private final Map<String, Long> firstResolveNanos = new HashMap<>();

    private RefusalCheck(DatabaseHistory database) {
        this.database = database;
        for (RecordedCall call : database.calls()) {
            if (call.call() instanceof ClientCall.LookUp lookUp && lookUp.resolve()) {
                firstResolveNanos.putIfAbsent(lookUp.requestId(), call.invokeNanos());
            } else if (call.call() instanceof ClientCall.Write write
                    && !write.key().isEmpty()) {
                // A keyed call resolves its own identity before it reports a plain error (R11).
                firstResolveNanos.putIfAbsent(write.requestId(), call.invokeNanos());
            }
        }
        firstResolveNanos.remove("");
    }

    static void checkRefusals(DatabaseHistory database) {
        RefusalCheck check = new RefusalCheck(database);
        for (SentWrite sent : database.log().writesByLabel.values()) {
            for (RecordedCall call : sent.calls) {
                if (call.result() instanceof Thrown thrown
                        && FailureCodes.isRefusal(thrown)
                        && call.hasError(CallResult.ErrorClass.REJECTED)
                        && !check.isJustified(sent, thrown, call.completeNanos())) {
                    database.context()
                            .reportViolation(
                                    Violation.Kind.UNJUSTIFIED_REFUSAL,
                                    "The reason did not hold during the call",
                                    call);
                }
            }
        }
    }

    private boolean isJustified(SentWrite sent, Thrown refusal, long endNanos) {
        Timeline timeline = database.timeline();
        DatabaseModel model = database.model();
        long minVersion = timeline.getMinVersionAt(sent.getFirstInvokeNanos());
        long maxVersion = timeline.getMaxVersionAt(endNanos);
        Long currentVersion = refusal.currentVersion();
        return switch (refusal.code()) {
            case DATABASE_EXISTS -> sent.write instanceof ClientCall.Create && minVersion <= maxVersion;
            case DATABASE_NOT_FOUND -> timeline.mayBeAbsent(sent.getFirstInvokeNanos(), endNanos);
            case INVALID_ARGUMENT ->
                sent.write instanceof CommitEdits commit
                        && commit.edits().stream()
                                .anyMatch(edit ->
                                        edit.drop() && !edit.addedHashes().isEmpty());
            case VERSION_CONFLICT ->
                currentVersion != null
                        && minVersion <= currentVersion
                        && currentVersion <= maxVersion
                        // RemovalCheck judges the conflict of a drop.
                        && (sent.write instanceof ClientCall.Drop
                                || (sent.write instanceof CommitEdits commit
                                        && model.mayConflict(commit, currentVersion)));
            case TABLE_NOT_FOUND, BLOCK_NOT_FOUND ->
                sent.write instanceof CommitEdits commit
                        && LongStream.rangeClosed(minVersion, maxVersion)
                                .anyMatch(version -> !model.isKnown(version) || model.lacksTarget(commit, version));
            case METADATA_CONFLICT ->
                sent.write instanceof CommitEdits commit
                        && LongStream.rangeClosed(minVersion, maxVersion)
                                .anyMatch(version ->
                                        !model.isKnown(version) || model.hasMetadataConflict(commit, version));
            case OFFSET_CONFLICT ->
                sent.write instanceof CommitEdits commit
                        && LongStream.rangeClosed(minVersion, maxVersion)
                                .anyMatch(version ->
                                        !model.isKnown(version) || model.offsets.hasConflict(commit, version));
            case VERSION_NOT_FOUND, VERSION_EXPIRED ->
                sent.write instanceof ClientCall.RestoreVersion restore
                        && database.retention().mayBeAbsent(restore.version(), sent.getFirstInvokeNanos(), endNanos);
            case REQUEST_CANCELLED ->
                !database.context()
                        .isBefore(endNanos, firstResolveNanos.getOrDefault(sent.write.requestId(), Long.MAX_VALUE));
            // TransactionCheck judges these.
            case TRANSACTION_CLOSED, TRANSACTION_FENCED ->
                !sent.write.transactionId().isEmpty();
            default -> false;
        };
    }
}
