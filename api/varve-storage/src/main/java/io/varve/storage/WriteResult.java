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

    /**
     * The write may have been applied, or may be applied at any later time.
     *
     * @param httpStatus the status of the store's response, or 0 if there was none
     */
    record Unknown(Reason reason, String message, int httpStatus) implements WriteResult {
        public Unknown(Reason reason, String message) {
            this(reason, message, 0);
        }

        public StorageException toException() {
            return new StorageException(message, null, reason, httpStatus);
        }
    }

    /** Why a request failed: a hint for retries, hedging and error reports. No safety decision depends on it. */
    enum Reason {
        /** Another operation on the key overlapped this one (S3 status 409). */
        CONFLICT,
        /** The store asked for a lower request rate (S3 status 503). */
        THROTTLED,
        OTHER,
        /** The request will probably fail until an operator acts, as on a missing permission or a full disk. */
        REFUSED;

        /** Returns the usual meaning of an HTTP status that is not an answer. */
        public static Reason fromHttpStatus(int status) {
            return switch (status) {
                case 408 -> OTHER;
                case 409 -> CONFLICT;
                case 429, 503 -> THROTTLED;
                case 501, 507 -> REFUSED;
                default -> status >= 300 && status < 500 ? REFUSED : OTHER;
            };
        }
    }
}
