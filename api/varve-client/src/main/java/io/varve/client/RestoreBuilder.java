package io.varve.client;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableRestore;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a new version with exactly the tables, metadata and block ids of an earlier one. It copies nothing, and has
 * the outcomes of {@link CommitBuilder#commit}. Single-use and not thread-safe.
 */
public final class RestoreBuilder {
    private final Database database;
    private final long sourceVersion;
    private final Request.Builder request = Request.newBuilder();
    private boolean isStarted;

    RestoreBuilder(Database database, long version) {
        this.database = database;
        sourceVersion = version;
        request.getRestoreBuilder().setVersion(version);
    }

    /**
     * Restores only {@code tables}, and drops those of them that the version lacks. Other tables keep their rows. The restore then throws
     * {@link OffsetConflictException} if an offset differs from that version, and neither {@link #restoreOffset} nor {@link #keepOffset} names it.
     */
    public RestoreBuilder onlyTables(Collection<String> tables) {
        getTableRestore().clearNames().addAllNames(tables);
        return this;
    }

    /**
     * With {@link #onlyTables}, also restores the offsets that match {@code pattern}: a name, or a prefix followed by {@code *}. If several
     * patterns match an offset, its name or else the longest prefix decides.
     */
    public RestoreBuilder restoreOffset(String pattern) {
        getTableRestore().addRestoredOffsets(pattern);
        return this;
    }

    /** With {@link #onlyTables}, leaves the offsets that match {@code pattern} at their latest values. See {@link #restoreOffset}. */
    public RestoreBuilder keepOffset(String pattern) {
        getTableRestore().addKeptOffsets(pattern);
        return this;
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

    private TableRestore.Builder getTableRestore() {
        return request.getRestoreBuilder().clearVersion().getTablesBuilder().setVersion(sourceVersion);
    }

    private Call<CommitResult> startCommit() {
        checkState(!isStarted, "This builder has already committed; call Database.newRestore for another restore");
        isStarted = true;
        return database.startMutation(request, CommitResult::fromResponse);
    }
}
