package io.varve.engine.shard;

import io.varve.engine.catalog.Blocks;
import io.varve.engine.catalog.Branches;
import io.varve.engine.catalog.Committer;
import io.varve.engine.catalog.CopyState;
import io.varve.engine.catalog.DatabaseImport;
import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.ErasureQueue;
import io.varve.engine.catalog.Expiry;
import io.varve.engine.catalog.History;
import io.varve.engine.catalog.Holds;
import io.varve.engine.catalog.Offsets;
import io.varve.engine.catalog.Policies;
import io.varve.engine.catalog.Publisher;
import io.varve.engine.catalog.ReadOnly;
import io.varve.engine.catalog.RestorePlans;
import io.varve.engine.catalog.Restorer;
import io.varve.engine.catalog.Tables;
import io.varve.engine.catalog.Tags;
import io.varve.engine.catalog.UndoneCommits;
import io.varve.engine.catalog.Versions;
import io.varve.engine.index.IndexView;
import io.varve.engine.ledger.Deduplicator;
import io.varve.engine.ledger.ImportLedger;
import io.varve.engine.ledger.Outcomes;
import io.varve.engine.log.LeadershipLostException;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Query;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.transaction.StoredTransactionOutcomes;
import io.varve.engine.transaction.TransactionQueries;
import io.varve.engine.transaction.Transactions;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.UpdateStep;
import io.varve.storage.StorageException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps each request to the function that answers it, and each exception to a failure response. */
final class Operations {
    private static final Logger LOGGER = LoggerFactory.getLogger(Operations.class);
    private static final Outcomes OUTCOMES = new Outcomes(StoredTransactionOutcomes.INSTANCE);

    private Operations() {}

    /** {@code publisher} has the plan of a {@code publish_branch} request, and is null for any other. */
    static Response decideMutation(Decision decision, Request request, @Nullable Publisher publisher) {
        CopyState copy = CopyState.readState(decision.getView(), request.getDatabase());
        copy.checkAdmission(request);
        if (request.hasResolve()) {
            return copy.checkResolution(OUTCOMES.resolveOutcome(decision, request));
        }
        Response response = Deduplicator.executeOnce(
                decision,
                request,
                StoredTransactionOutcomes.INSTANCE,
                (sameDecision, sameRequest) -> {
                    copy.checkExecution(request);
                    ReadOnly.checkRequest(decision.getView(), request);
                    return publisher == null
                            ? executeMutation(decision, request)
                            : publisher.decidePublication(decision, request);
                },
                receipt -> publisher == null
                        ? UndoneCommits.findChangedTables(request, receipt)
                        : publisher.getChangedTables());
        // R10: a later fence may exempt the transaction's owner, and must not revive a commit that was superseded.
        boolean isFinalFailure = response.getFailure().getOutcomeClass() == OutcomeClass.REFUSED
                || Failures.hasCode(response, FailureCode.SUPERSEDED);
        if (request.getCommit().hasTransaction() && isFinalFailure) {
            Transactions.fenceCommitAttempts(decision, request);
        }
        return request.hasCreateTag() ? Tags.addMissingTagId(response) : response;
    }

    private static Response executeMutation(Decision decision, Request request) {
        return switch (request.getOperationCase()) {
            case COMMIT ->
                request.getCommit().hasTransaction()
                        ? Transactions.commitTransaction(decision, request)
                        : Committer.decideCommit(decision, request);
            case BEGIN_TRANSACTION -> Transactions.beginTransaction(decision, request);
            case STAGE_BATCH -> Transactions.stageBatch(decision, request);
            case RENEW_TRANSACTION -> Transactions.renewTransaction(decision, request);
            case ROLLBACK_TRANSACTION -> Transactions.rollBackTransaction(decision, request);
            case RESUME_TRANSACTION -> Transactions.resumeTransaction(decision, request);
            case ABORT_TRANSACTION -> Transactions.abortTransaction(decision, request);
            case CREATE_TAG -> Tags.createTag(decision, request);
            case DELETE_TAG -> Tags.deleteTag(decision, request);
            case SET_HOLD -> Holds.setHold(decision, request);
            case DELETE_HOLD -> Holds.deleteHold(decision, request);
            // The leader has applied it in memory. Its answer follows every mark that was decided before.
            case PAUSE_MARKS -> Databases.acknowledgeRequest(decision, request);
            case RESTORE -> Restorer.decideRestore(decision, request);
            case EXPIRE_VERSIONS ->
                Expiry.expireVersions(decision, request, findMinBaseVersion(decision.getView(), request));
            case SET_POLICY -> Policies.setPolicy(decision, request);
            case RESTORE_PAGE -> {
                if (request.getRestorePage().getUpdate().getKind() == UpdateStep.Kind.BEGIN) {
                    Transactions.abortAllTransactions(decision, request.getDatabase());
                }
                yield DatabaseImport.restorePage(decision, request, new ImportLedger(decision, request.getDatabase()));
            }
            case CREATE_DATABASE -> Databases.createDatabase(decision, request);
            case CREATE_BRANCH -> Branches.createBranch(decision, request);
            case DROP_DATABASE -> {
                Transactions.abortAllTransactions(decision, request.getDatabase());
                yield Databases.dropDatabase(
                        decision,
                        request,
                        findMinBaseVersion(decision.getView(), request).isPresent());
            }
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a mutation");
        };
    }

    static Response answerQuery(Query query, Request request) {
        return switch (request.getOperationCase()) {
            case GET_SNAPSHOT -> Versions.getSnapshot(query, request);
            case LIST_HISTORY -> History.listHistory(query, request);
            case WATCH -> History.listChanges(query, request);
            case LIST_TAGS -> Tags.listTags(query, request);
            case LIST_HOLDS -> Holds.listHolds(query, request);
            case LIST_BRANCHES -> Branches.listBranches(query, request);
            case LIST_OFFSETS -> Offsets.listOffsets(query, request);
            case GET_ERASURE -> ErasureQueue.getErasure(query, request);
            case ESTIMATE_RELEASE ->
                Expiry.estimateRelease(query, request, findMinBaseVersion(query.getView(), request));
            case LIST_TABLES -> Tables.listTables(query, request);
            case LIST_BLOCKS -> Blocks.listBlocks(query, request);
            case READ_BLOCK -> Blocks.locateBlock(query, request);
            case LIST_DATABASES -> Databases.listDatabases(query, request);
            case PLAN_RESTORE -> RestorePlans.getPlan(query, request);
            case GET_USAGE -> Databases.getUsage(query, request);
            case LIST_POLICIES -> Policies.listPolicies(query, request);
            case GET_TRANSACTION -> TransactionQueries.getTransaction(query, request);
            case LIST_TRANSACTIONS -> TransactionQueries.listTransactions(query, request);
            case LIST_BATCHES -> TransactionQueries.listBatches(query, request);
            case GET_OUTCOME -> getOutcome(query, request);
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a read");
        };
    }

    /** The commits of a backup all appear with its last page. Until then they are not found, which is not final. */
    private static Response getOutcome(Query query, Request request) {
        query.requireWholeLog();
        CopyState copy = CopyState.readState(query.getView(), request.getDatabase());
        return copy.isImportingOutcomes()
                ? Response.newBuilder()
                        .setOutcome(OutcomeReport.newBuilder().setState(OutcomeReport.State.NOT_FOUND))
                        .build()
                : copy.qualifyLookup(OUTCOMES.getOutcome(query, request));
    }

    /** Store errors can arise only while a decision loads pages, before it has records. Anything else is uncertain. */
    static Response describeError(Throwable error) {
        Throwable cause = Futures.unwrapCause(error);
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof FailureException exception) {
            return Failures.newResponse(exception.getFailure().toBuilder());
        } else if (cause instanceof LeadershipLostException) {
            return Failures.newResponse(FailureCode.LEADERSHIP_LOST, message);
        } else if (cause instanceof CorruptObjectException) {
            return Failures.newResponse(FailureCode.CORRUPT_DATA, message);
        } else if (cause instanceof StorageException) {
            return Failures.newResponse(FailureCode.STORE_UNAVAILABLE, message);
        }
        LOGGER.error("Request failed unexpectedly", cause);
        return Failures.newResponse(FailureCode.INTERNAL, cause.toString());
    }

    private static OptionalLong findMinBaseVersion(IndexView view, Request request) {
        return Transactions.findMinBaseVersion(view, request.getDatabase());
    }
}
