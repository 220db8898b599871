package io.varve.simulator;

/** What a {@link Fault} does to a request that it selects. */
public enum FaultKind {
    /** No effect. The connection closes after the request's latency plus the fault's delay. */
    REQUEST_LOST,
    /** Takes effect. The connection closes after the request's latency plus the fault's delay. */
    REPLY_LOST,
    /** Takes effect and is answered 500. */
    APPLIED_THEN_500,
    /** A conditional write takes effect and is answered 412. */
    APPLIED_THEN_412,
    /** The connection closes, and the write or delete is evaluated after the fault's delay. */
    APPLIED_LATE,
    /** No effect, answered 500. */
    INTERNAL_ERROR,
    /** A conditional write has no effect and is answered 409, although no other write competes. */
    CONFLICT,
    /** A conditional write that arrives while another to its key is unanswered has no effect and is answered 409. */
    OVERLAP_CONFLICT,
    /** No effect, answered 503 SlowDown. */
    THROTTLE,
    /** Like {@link #THROTTLE}, for requests above the fault's rate on one prefix. Each deleted key counts. */
    PREFIX_RATE_LIMIT,
    /** Like {@link #THROTTLE}, for requests above the fault's rate on one key. */
    KEY_RATE_LIMIT,
    /** Adds the fault's delay to the latency, and the time that a body waits for {@link Fault#bytesPerSecond}. */
    HANG,
    /** Multiplies the latency. With {@link Fault#bursts}, this gives correlated slow periods. */
    SLOW,
    /** No effect. The connection closes at once, or after the fault's delay. */
    OUTAGE,
    /** Some keys of a bulk delete, at least one, fail inside a 200. */
    PARTIAL_DELETE,
    /** A list page holds fewer keys than it could, possibly none. */
    SHORT_LIST,
    /** A list page is in random order. */
    SHUFFLED_LIST,
    /** One bit of the returned bytes is inverted. */
    CORRUPT_READ,
    /** The connection closes before the end of the returned bytes. */
    TRUNCATED_READ;

    boolean appliesTo(S3Request request) {
        Operation operation = request.operation();
        return switch (this) {
            case APPLIED_THEN_412, CONFLICT, OVERLAP_CONFLICT ->
                request instanceof PutRequest put && put.isConditional();
            case APPLIED_LATE -> operation.isWrite();
            case PARTIAL_DELETE -> request instanceof BulkDeleteRequest;
            case SHORT_LIST, SHUFFLED_LIST -> operation == Operation.LIST;
            case CORRUPT_READ, TRUNCATED_READ -> operation == Operation.GET;
            default -> true;
        };
    }

    /** Whether this kind decides the request's outcome. A request gets at most one such fault. */
    boolean isExclusive() {
        return switch (this) {
            case OVERLAP_CONFLICT, HANG, SLOW, PARTIAL_DELETE, SHORT_LIST, SHUFFLED_LIST -> false;
            default -> true;
        };
    }
}
