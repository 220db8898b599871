package io.varve.protocol;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Response;

/** Builds failure responses. */
public final class Failures {
    private static final int CODES_PER_CLASS = 100;
    private static final int OVERLOAD_RETRY_DELAY_MILLIS = 100;

    private Failures() {}

    /** Returns a builder that has {@code code}, its outcome class and {@code message}. */
    public static Failure.Builder newFailure(FailureCode code, String message) {
        return Failure.newBuilder()
                .setOutcomeClassValue(code.getNumber() / CODES_PER_CLASS)
                .setCode(code)
                .setMessage(BranchNames.describeNames(message));
    }

    public static Response newResponse(FailureCode code, String message) {
        return newResponse(newFailure(code, message));
    }

    public static Response newResponse(Failure.Builder failure) {
        return newResponse(failure.build());
    }

    public static Response newResponse(Failure failure) {
        return Response.newBuilder().setFailure(failure).build();
    }

    /** Returns a refusal for overload, with a retry delay. */
    public static Response newOverloadResponse(String message) {
        return newResponse(newFailure(FailureCode.OVERLOADED, message).setRetryDelayMs(OVERLOAD_RETRY_DELAY_MILLIS));
    }

    /** Refuses a request of {@code byteCount} encoded bytes, for a node that can receive {@code maxBytes}. */
    public static Response newOversizeResponse(long byteCount, long maxBytes) {
        return newResponse(
                FailureCode.TOO_LARGE,
                "The request has " + byteCount + " bytes; the node's heap limits it to " + maxBytes
                        + ". Stage the blocks in a transaction, or give the node a larger heap");
    }

    public static boolean hasCode(Response response, FailureCode code) {
        return response.hasFailure() && response.getFailure().getCode() == code;
    }

    /** Returns whether {@code code} reports a concurrent change, after which a recomputed commit may succeed. */
    public static boolean isConflict(FailureCode code) {
        return code == FailureCode.VERSION_CONFLICT
                || code == FailureCode.METADATA_CONFLICT
                || code == FailureCode.BLOCK_NOT_FOUND;
    }

    /** Returns whether {@code failure} is a conflict of a request with {@code retries_conflicts} (R9). */
    public static boolean isUnrecordedConflict(Failure failure) {
        return failure.getOutcomeClass() == OutcomeClass.NOT_ADMITTED && isConflict(failure.getCode());
    }
}
