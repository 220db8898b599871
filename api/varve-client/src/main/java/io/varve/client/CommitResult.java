package io.varve.client;

import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Response;
import java.time.Instant;

/**
 * The version that a mutation made.
 *
 * @param requestId the id of the request that made the version, or empty if it had only an idempotency key
 * @param replayed whether the result was recorded for an earlier attempt or an earlier call
 * @param firstBlockId the id of the first added block. Ids are consecutive: tables in the order in which the commit
 *     first named them, and each table's blocks in the order of addition
 * @param undone whether a later version had removed the changes of a replayed commit: a restore of an earlier version,
 *     or the drop or truncation of a table that it changed. Its other tables may still have their rows, so apply only what is
 *     missing, under a new key or request id
 */
public record CommitResult(
        long version,
        Instant commitTime,
        String requestId,
        boolean replayed,
        long firstBlockId,
        int addedBlockCount,
        boolean undone) {
    static CommitResult fromResponse(Response response) {
        return fromReceipt(response.getReceipt(), response.getReplayed(), response.getUndone());
    }

    static CommitResult fromExistingCommit(CommitReceipt receipt) {
        return fromReceipt(receipt, true, false);
    }

    static CommitResult fromReceipt(CommitReceipt receipt, boolean replayed, boolean undone) {
        return new CommitResult(
                receipt.getVersion(),
                Instant.ofEpochMilli(receipt.getCommitTimeMs()),
                receipt.getRequestId(),
                replayed,
                receipt.getFirstBlockId(),
                receipt.getAddedBlockCount(),
                undone);
    }
}
