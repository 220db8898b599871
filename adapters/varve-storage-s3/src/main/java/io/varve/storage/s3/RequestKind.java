package io.varve.storage.s3;

/** The requests that {@link HttpTransport} limits differently. */
enum RequestKind {
    /** Has its own connections, so that roots, seals and heartbeats never wait behind large bodies. */
    SMALL_PUT(1),
    LARGE_PUT(1),
    /** On a versioned bucket, a listing also scans the delete markers under its prefix. */
    LIST(3),
    OTHER(1);

    private static final int MIN_LARGE_PUT_BYTES = 16 << 10;

    /** Multiplies the request timeout. */
    final int timeoutFactor;

    RequestKind(int timeoutFactor) {
        this.timeoutFactor = timeoutFactor;
    }

    static RequestKind classifyPut(int bodyBytes) {
        return bodyBytes < MIN_LARGE_PUT_BYTES ? SMALL_PUT : LARGE_PUT;
    }
}
