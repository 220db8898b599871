package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static io.varve.protocol.RequestValidator.checkLimit;

import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TransactionHandle;

/** The part of {@link RequestValidator} that concerns transactions. */
final class TransactionValidator {
    private TransactionValidator() {}

    static void validateRequest(Request request) {
        switch (request.getOperationCase()) {
            case COMMIT -> validateCommit(request.getCommit());
            case BEGIN_TRANSACTION -> {
                validateLease(request.getBeginTransaction().getLeaseMs());
                validateOptionalId(
                        "commit_request_id", request.getBeginTransaction().getCommitRequestId());
                if (!request.getBeginTransaction().getCommitKey().isEmpty()) {
                    RequestValidator.validateName(
                            "commit_key", request.getBeginTransaction().getCommitKey());
                }
            }
            case STAGE_BATCH -> validateStage(request.getStageBatch());
            case RENEW_TRANSACTION ->
                validateHandle(request.getRenewTransaction().getTransaction());
            case RESUME_TRANSACTION ->
                validateHandle(request.getResumeTransaction().getTransaction());
            case ROLLBACK_TRANSACTION -> {
                validateHandle(request.getRollbackTransaction().getTransaction());
                checkLimit(
                        "batch_count", request.getRollbackTransaction().getBatchCount(), Limits.MAX_BLOCKS_PER_COMMIT);
                checkLimit(
                        "Count of kept_writer_ids",
                        request.getRollbackTransaction().getKeptWriterIdsCount(),
                        Limits.MAX_BLOCKS_PER_COMMIT);
            }
            case ABORT_TRANSACTION -> {
                TransactionHandle handle = request.getAbortTransaction().getTransaction();
                validateId("Transaction id", handle.getId());
                validateOptionalId("Transaction owner", handle.getOwner());
            }
            case GET_TRANSACTION ->
                validateId("Transaction id", request.getGetTransaction().getId());
            case LIST_BATCHES -> {
                validateId("Transaction id", request.getListBatches().getTransactionId());
                checkLimit("first_index", request.getListBatches().getFirstIndex(), Limits.MAX_BLOCKS_PER_COMMIT);
            }
            case LIST_TRANSACTIONS ->
                validateOptionalId("after_id", request.getListTransactions().getAfterId());
            case GET_OUTCOME ->
                validateOptionalId("Transaction id", request.getGetOutcome().getTransactionId());
            case RESOLVE -> {
                validateOptionalId("Transaction id", request.getResolve().getTransactionId());
                validateOptionalId("exempt_owner", request.getResolve().getExemptOwner());
            }
            default -> {}
        }
    }

    private static void validateCommit(Commit commit) {
        if (commit.hasTransaction()) {
            validateHandle(commit.getTransaction());
            checkLimit("batch_count", commit.getBatchCount(), Limits.MAX_BLOCKS_PER_COMMIT);
        } else {
            checkArgument(commit.getBatchCount() == 0, "A commit without a transaction has a batch_count");
        }
        for (TableChange change : commit.getChangesList()) {
            boolean hasStagedBlocks = change.getStagedBlockCount() != 0;
            checkArgument(
                    commit.hasTransaction() || !hasStagedBlocks,
                    "A commit without a transaction has a staged_block_count");
            int expectedSize = hasStagedBlocks ? BlockCodec.HASH_BYTES : 0;
            checkArgument(
                    change.getStagedDigest().size() == expectedSize,
                    "staged_digest has %s bytes; expected %s",
                    change.getStagedDigest().size(),
                    expectedSize);
        }
    }

    private static void validateLease(int leaseMillis) {
        checkLimit("Lease in milliseconds", leaseMillis, Limits.MAX_LEASE_MILLIS);
        checkArgument(
                leaseMillis == 0 || leaseMillis >= Limits.MIN_LEASE_MILLIS,
                "Lease in milliseconds is %s; the minimum is %s",
                leaseMillis,
                Limits.MIN_LEASE_MILLIS);
    }

    private static void validateStage(StageBatch stage) {
        validateHandle(stage.getTransaction());
        checkLimit("Batch index", stage.getBatch().getIndex(), Limits.MAX_BLOCKS_PER_COMMIT - 1);
        int blockCount = 0;
        for (TableChange change : stage.getBatch().getChangesList()) {
            TableChange otherFields = change.toBuilder()
                    .clearTable()
                    .clearAddedBlocks()
                    .clearFormatCheck()
                    .build();
            checkArgument(
                    change.getAddedBlocksCount() > 0 && otherFields.equals(TableChange.getDefaultInstance()),
                    "A staged change must have added_blocks, and no other field but table");
            blockCount += change.getAddedBlocksCount();
        }
        checkArgument(blockCount > 0, "Batch %s has no block", stage.getBatch().getIndex());
        checkLimit("Block count of a batch", blockCount, Limits.MAX_BLOCKS_PER_BATCH);
    }

    private static void validateHandle(TransactionHandle handle) {
        validateId("Transaction id", handle.getId());
        validateId("Transaction owner", handle.getOwner());
    }

    private static void validateOptionalId(String subject, String id) {
        if (!id.isEmpty()) {
            validateId(subject, id);
        }
    }

    private static void validateId(String subject, String id) {
        try {
            RequestId.parse(id);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(subject + " must have the form of a request id: " + e.getMessage(), e);
        }
    }
}
