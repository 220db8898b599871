package io.varve.storage.s3;

/** The requests that {@link HttpTransport} limits differently. */
enum RequestKind {
    PUT(1),
    /** On a versioned bucket, a listing also scans the delete markers under its prefix. */
    LIST(3),
    OTHER(1);

    /** Multiplies the request timeout. */
    final int timeoutFactor;

    RequestKind(int timeoutFactor) {
        this.timeoutFactor = timeoutFactor;
    }
}
