package io.varve.engine.state;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.format.FailureRecord;
import io.varve.engine.format.JobRecord;
import io.varve.engine.format.ReceiptRecord;
import io.varve.engine.format.ResultRecord;
import io.varve.engine.format.TransactionRecord;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.JobSummary;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor;

/** Converts the results that the ledger and transactions keep between their wire messages and their stored records. */
public final class ResultRecords {
    private ResultRecords() {}

    public static ResultRecord toRecord(Response message) {
        ResultRecord.Builder builder = ResultRecord.newBuilder();
        if (message.hasFailure()) {
            builder.setFailure(toRecord(message.getFailure()));
        }
        if (message.hasReceipt()) {
            builder.setReceipt(toRecord(message.getReceipt()));
        }
        if (message.hasTransaction()) {
            builder.setTransaction(toRecord(message.getTransaction()));
        }
        checkArgument(
                builder.getResultCase().getNumber() == message.getResultCase().getNumber(),
                "Result %s has no stored form",
                message.getResultCase());
        return builder.build();
    }

    public static Response toMessage(ResultRecord record) {
        Response.Builder builder = Response.newBuilder();
        if (record.hasFailure()) {
            builder.setFailure(toMessage(record.getFailure()));
        }
        if (record.hasReceipt()) {
            builder.setReceipt(toMessage(record.getReceipt()));
        }
        if (record.hasTransaction()) {
            builder.setTransaction(toMessage(record.getTransaction()));
        }
        return builder.build();
    }

    public static FailureRecord toRecord(Failure message) {
        FailureRecord.Builder builder = FailureRecord.newBuilder()
                .setOutcomeClass(message.getOutcomeClassValue())
                .setCode(message.getCodeValue())
                .setMessage(message.getMessage())
                .setRetryDelayMs(message.getRetryDelayMs())
                .setCurrentVersion(message.getCurrentVersion())
                .setLogPosition(message.getLogPosition());
        if (message.hasUnfinishedRestoreId()) {
            builder.setUnfinishedRestoreId(message.getUnfinishedRestoreId());
        }
        if (message.hasExistingCommit()) {
            builder.setExistingCommit(toRecord(message.getExistingCommit()));
        }
        return builder.build();
    }

    public static Failure toMessage(FailureRecord record) {
        Failure.Builder builder = Failure.newBuilder()
                .setOutcomeClassValue(record.getOutcomeClass())
                .setCodeValue(record.getCode())
                .setMessage(record.getMessage())
                .setRetryDelayMs(record.getRetryDelayMs())
                .setCurrentVersion(record.getCurrentVersion())
                .setLogPosition(record.getLogPosition());
        if (record.hasUnfinishedRestoreId()) {
            builder.setUnfinishedRestoreId(record.getUnfinishedRestoreId());
        }
        if (record.hasExistingCommit()) {
            builder.setExistingCommit(toMessage(record.getExistingCommit()));
        }
        return builder.build();
    }

    public static ReceiptRecord toRecord(CommitReceipt message) {
        ReceiptRecord.Builder builder = ReceiptRecord.newBuilder()
                .setVersion(message.getVersion())
                .setCommitTimeMs(message.getCommitTimeMs())
                .setRequestId(message.getRequestId())
                .setFirstBlockId(message.getFirstBlockId())
                .setAddedBlockCount(message.getAddedBlockCount())
                .setTagId(message.getTagId());
        if (message.hasJob()) {
            builder.setJob(toRecord(message.getJob()));
        }
        return builder.build();
    }

    public static CommitReceipt toMessage(ReceiptRecord record) {
        CommitReceipt.Builder builder = CommitReceipt.newBuilder()
                .setVersion(record.getVersion())
                .setCommitTimeMs(record.getCommitTimeMs())
                .setRequestId(record.getRequestId())
                .setFirstBlockId(record.getFirstBlockId())
                .setAddedBlockCount(record.getAddedBlockCount())
                .setTagId(record.getTagId());
        if (record.hasJob()) {
            builder.setJob(toMessage(record.getJob()));
        }
        return builder.build();
    }

    public static JobRecord toRecord(JobSummary message) {
        return JobRecord.newBuilder()
                .setArgumentsDigest(message.getArgumentsDigest())
                .addAllResult(message.getResultList())
                .setInputsDigest(message.getInputsDigest())
                .build();
    }

    public static JobSummary toMessage(JobRecord record) {
        return JobSummary.newBuilder()
                .setArgumentsDigest(record.getArgumentsDigest())
                .addAllResult(record.getResultList())
                .setInputsDigest(record.getInputsDigest())
                .build();
    }

    public static TransactionRecord toRecord(TransactionDescriptor message) {
        TransactionRecord.Builder builder = TransactionRecord.newBuilder()
                .setId(message.getId())
                .setOwner(message.getOwner())
                .setState(message.getStateValue())
                .setBaseVersion(message.getBaseVersion())
                .setBatchCount(message.getBatchCount())
                .setBlockCount(message.getBlockCount())
                .setStoredBytes(message.getStoredBytes())
                .setLeaseMs(message.getLeaseMs())
                .setLeaseRemainingMs(message.getLeaseRemainingMs())
                .setMinSequence(message.getMinSequence())
                .setCommitKey(message.getCommitKey())
                .setCommitRequestId(message.getCommitRequestId());
        if (message.hasReceipt()) {
            builder.setReceipt(toRecord(message.getReceipt()));
        }
        return builder.build();
    }

    public static TransactionDescriptor toMessage(TransactionRecord record) {
        TransactionDescriptor.Builder builder = TransactionDescriptor.newBuilder()
                .setId(record.getId())
                .setOwner(record.getOwner())
                .setStateValue(record.getState())
                .setBaseVersion(record.getBaseVersion())
                .setBatchCount(record.getBatchCount())
                .setBlockCount(record.getBlockCount())
                .setStoredBytes(record.getStoredBytes())
                .setLeaseMs(record.getLeaseMs())
                .setLeaseRemainingMs(record.getLeaseRemainingMs())
                .setMinSequence(record.getMinSequence())
                .setCommitKey(record.getCommitKey())
                .setCommitRequestId(record.getCommitRequestId());
        if (record.hasReceipt()) {
            builder.setReceipt(toMessage(record.getReceipt()));
        }
        return builder.build();
    }
}
