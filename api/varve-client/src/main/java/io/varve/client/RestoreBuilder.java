package io.varve.client;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.Request;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a new version with exactly the tables, metadata and block ids of an earlier one. It copies nothing, and has
 * the outcomes of {@link CommitBuilder#commit}. Single-use and not thread-safe.
 */
public final class RestoreBuilder {
    private final Database database;
    private final Request.Builder request = Request.newBuilder();
    private boolean isStarted;

    RestoreBuilder(Database database, long version) {
        this.database = database;
        request.getRestoreBuilder().setVersion(version);
    }

    /** Refuses the restore unless the database is exactly at {@code version}. */
    public RestoreBuilder expectVersion(long version) {
        request.getRestoreBuilder().setExpectedVersion(Database.checkVersion(version));
        return this;
    }

    /** See {@link CommitBuilder#idempotencyKey}. */
    public RestoreBuilder idempotencyKey(String key) {
        RequestValidator.validateName("Idempotency key", key);
        request.setIdempotencyKey(key);
        return this;
    }

    /** See {@link CommitBuilder#requestId}. */
    public RestoreBuilder requestId(RequestId requestId) {
        request.setRequestId(requestId.toString());
        return this;
    }

    /** Sets the message that the history shows. */
    public RestoreBuilder message(String message) {
        request.getRestoreBuilder().setMessage(message);
        return this;
    }

    public CommitResult commit() {
        return startCommit().awaitResult();
    }

    public CompletableFuture<CommitResult> commitAsync() {
        return startCommit().toFuture();
    }

    private Call<CommitResult> startCommit() {
        checkState(!isStarted, "This builder has already committed; call Database.newRestore for another restore");
        isStarted = true;
        return database.startMutation(request, CommitResult::fromResponse);
    }
}
