package io.varve.storage;

import io.varve.storage.WriteResult.Reason;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A read, listing or delete failed. The message names the operation, the key and the cause. The caller may retry. */
public class StorageException extends RuntimeException {
    private final Reason reason;
    private final int httpStatus;

    public StorageException(String message, @Nullable Throwable cause) {
        this(message, cause, Reason.OTHER, 0);
    }

    /** {@code httpStatus} is that of the store's response, or 0 if there was none. */
    public StorageException(String message, @Nullable Throwable cause, Reason reason, int httpStatus) {
        super(message, cause);
        this.reason = reason;
        this.httpStatus = httpStatus;
    }

    /** Returns an exception saying that {@code action} failed, with the reason and HTTP status of {@code failure}. */
    public static StorageException wrapFailure(String action, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof StorageException classified
                ? new StorageException(
                        action + " failed: " + classified.getMessage(), cause, classified.reason, classified.httpStatus)
                : new StorageException(action + " failed: " + cause, cause);
    }

    public Reason getFailureReason() {
        return reason;
    }

    /** Returns the status of the store's response, or 0 if there was none. */
    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns the result of a write that failed with this exception. */
    public WriteResult.Unknown toWriteResult() {
        return new WriteResult.Unknown(reason, String.valueOf(getMessage()), httpStatus);
    }
}
