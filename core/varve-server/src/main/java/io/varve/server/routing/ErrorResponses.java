package io.varve.server.routing;

import io.varve.engine.flow.ShedException;
import io.varve.engine.store.CorruptObjectException;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import io.varve.storage.StorageException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts exceptions to failure responses. */
public final class ErrorResponses {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErrorResponses.class);

    private ErrorResponses() {}

    /** Describes a validation failure. */
    public static CompletableFuture<Response> rejectRequest(IllegalArgumentException error) {
        return CompletableFuture.completedFuture(
                Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(error.getMessage())));
    }

    /** Describes {@code error} if it is a validation failure, and otherwise passes it on. */
    static CompletableFuture<Response> rejectIfInvalid(Throwable error) {
        return Futures.unwrapCause(error) instanceof IllegalArgumentException invalid
                ? rejectRequest(invalid)
                : CompletableFuture.failedFuture(error);
    }

    /** Describes the failure of a block read or upload, neither of which changes a shard. */
    public static Response describeStoreError(Throwable error) {
        Throwable cause = Futures.unwrapCause(error);
        if (cause instanceof CorruptObjectException || cause instanceof StorageException) {
            return Failures.newResponse(
                    cause instanceof StorageException ? FailureCode.STORE_UNAVAILABLE : FailureCode.CORRUPT_DATA,
                    String.valueOf(cause.getMessage()));
        }
        return describeError(cause);
    }

    /** Describes a shed request, or else a defect, whose outcome class is {@code UNCERTAIN}. */
    public static Response describeError(Throwable error) {
        if (Futures.unwrapCause(error) instanceof ShedException shed) {
            return shed.getResponse();
        }
        LOGGER.error("Request failed unexpectedly", error);
        return Failures.newResponse(
                FailureCode.INTERNAL, Futures.unwrapCause(error).toString());
    }
}
