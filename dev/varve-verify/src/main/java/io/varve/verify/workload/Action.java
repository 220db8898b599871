package io.varve.verify.workload;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A short sequence of calls to one database. */
enum Action {
    APPEND(CommitActions::appendBlocks),
    UPLOAD(CommitActions::appendLargeBlock),
    CONDITIONAL_COMMIT(CommitActions::commitConditionally),
    REPLACE_BLOCKS(CommitActions::replaceBlocks),
    METADATA(CommitActions::commitWithMetadata),
    CLEAR_TABLE(CommitActions::clearTable),
    RECREATE(CommitActions::recreateDatabase),
    JOB(RetryActions::runJob),
    CONTESTED_JOB(RetryActions::runContestedJob),
    SLOW_JOB(RetryActions::runSlowJob),
    SAVED_REQUEST(RetryActions::sendSavedRequest),
    SHARED_REQUEST(RetryActions::sendSharedRequest),
    RESEND(RetryActions::resendRequest),
    IMPORT(ImportActions::runImport),
    ABANDONED_COMMIT(ImportActions::abandonCommit),
    STAGED_REWRITE(ImportActions::rewriteBlocks),
    DELETE_JOB(ImportActions::runDeleteJob),
    LEASE_RACE(ImportActions::raceWithExpiry),
    TAKE_OVER(ImportActions::takeOverImport),
    CONSUME(OffsetActions::consumeBatch),
    TAG(HistoryActions::tagVersion),
    RESTORE(HistoryActions::restoreVersion),
    EXPIRE(HistoryActions::expireVersions),
    WATCH(HistoryActions::watchVersions),
    READ_VERSION(ReadActions::readLatestVersion),
    READ_LATEST(ReadActions::readLatestContent),
    READ_OLD(ReadActions::readOldContent),
    READ_HISTORY(ReadActions::readHistory);

    @SuppressWarnings("ImmutableEnumChecker") // The references to static methods have no state.
    private final Function<Tenant, CompletableFuture<?>> body;

    Action(Function<Tenant, CompletableFuture<?>> body) {
        this.body = body;
    }

    CompletableFuture<?> runOn(Tenant tenant) {
        return body.apply(tenant);
    }
}
