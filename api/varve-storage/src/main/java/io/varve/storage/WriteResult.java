package io.varve.storage;

import java.util.OptionalLong;

/** The result of one attempt at a conditional write. */
public sealed interface WriteResult {
    /**
     * The write is durable.
     *
     * @param token the version token of the object
     * @param storeTimeMillis the store's own clock during the request, rounded down by less than a second. It is empty
     *     if the store has no clock that is independent of the caller's
     */
    record Applied(String token, OptionalLong storeTimeMillis) implements WriteResult {
        public Applied(String token) {
            this(token, OptionalLong.empty());
        }
    }

    /** The condition was false. The stored object may still be the caller's own, from another attempt. */
    record ConditionFailed() implements WriteResult {}

    /** The write may have been applied, or may be applied at any later time. */
    record Unknown(Reason reason, String message) implements WriteResult {}

    /** A hint for retry and hedging policies. No safety decision depends on it. */
    enum Reason {
        /** Another operation on the key overlapped this one (S3 status 409). */
        CONFLICT,
        /** The store asked for a lower request rate (S3 status 503). */
        THROTTLED,
        OTHER
    }
}
