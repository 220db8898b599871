package io.varve.table;

import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.protocol.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a table's commit. With a key or a request id, a repeated call returns the first one's result.
 *
 * @param message the message that the history shows
 * @param idempotencyKey names the job, which then applies at most once
 * @param requestId an id that the caller saved, with the same effect for as long as the ledger retains it
 */
public record WriteOptions(
        String message,
        @Nullable String idempotencyKey,
        @Nullable RequestId requestId) {
    public static final WriteOptions DEFAULT = new WriteOptions("", null, null);

    public WriteOptions withMessage(String value) {
        return new WriteOptions(value, idempotencyKey, requestId);
    }

    public WriteOptions withIdempotencyKey(@Nullable String value) {
        return new WriteOptions(message, value, requestId);
    }

    public WriteOptions withRequestId(@Nullable RequestId value) {
        return new WriteOptions(message, idempotencyKey, value);
    }

    Job newJob(Database database) {
        return database.newJob(idempotencyKey, requestId);
    }
}
