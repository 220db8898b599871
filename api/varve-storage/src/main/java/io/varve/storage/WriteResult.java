package io.varve.storage;

/** The result of one attempt at a conditional write. */
public sealed interface WriteResult {
    /** The write is durable, and the object has the version token {@code token}. */
    record Applied(String token) implements WriteResult {}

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
