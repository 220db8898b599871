package io.varve.engine.ledger;

import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.OutcomeReportOrBuilder;
import java.time.Instant;

/** Explains an outcome, so that no user interface interprets one. */
final class OutcomeText {
    static final String MISSING_KEY =
            "The request id belongs to a call with an idempotency key, and is not recorded in this database."
                    + " Another request may have committed its job, so look it up or repeat it with that key.";

    private OutcomeText() {}

    /** {@code requestId} is the id that was looked up, or empty. */
    static String explainReport(OutcomeReportOrBuilder report, String requestId) {
        Failure failure = report.getResponse().getFailure();
        return switch (report.getState()) {
            case COMMITTED -> explainCommit(report, requestId);
            case REFUSED -> "It had no effect. " + failure.getCode() + ": " + failure.getMessage();
            case CANCELLED ->
                "It had no effect, and no earlier attempt can take effect. A new run can still commit the job.";
            case NOT_FOUND, STATE_UNSPECIFIED, UNRECOGNIZED ->
                "No commit is recorded in this database. An attempt may still arrive and commit.";
        };
    }

    /** {@code database} is the parent or a branch of the one in the lookup. */
    static String explainRelatedSuccess(String database) {
        return BranchNames.describeNames("The request took effect in database '" + database
                + "'. Look it up there, because request ids do not move between a database and its branches.");
    }

    static String explainUnpublishedKey(String branch) {
        return "The key was committed in database '" + branch
                + "', whose publication can commit it here. Resolve it there, or drop that branch.";
    }

    /** An outcome holds for the whole job, which another request may have committed: that of a transaction, or of a later run. */
    private static String explainCommit(OutcomeReportOrBuilder report, String requestId) {
        if (!report.getResponse().hasReceipt()) {
            return "The request took effect.";
        }
        CommitReceipt receipt = report.getResponse().getReceipt();
        StringBuilder text = new StringBuilder(
                "Version " + receipt.getVersion() + ", at " + Instant.ofEpochMilli(receipt.getCommitTimeMs()) + ".");
        if (!receipt.getRequestId().isEmpty() && !RequestId.isSameId(receipt.getRequestId(), requestId)) {
            text.append(" Request ").append(receipt.getRequestId()).append(" committed the job.");
        }
        if (report.getDatabaseDropped()) {
            text.append(" The database was dropped since.");
        } else if (report.getResponse().getUndone()) {
            text.append(
                    " A later version undid its changes to at least one table. Any other table that it changed may still have them.");
        }
        return text.toString();
    }
}
