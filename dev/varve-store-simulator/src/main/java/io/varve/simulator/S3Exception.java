package io.varve.simulator;

/** Ends the handling of a request with an S3 error. */
final class S3Exception extends RuntimeException {
    private final transient S3Error error;

    S3Exception(int status, String code, String message) {
        super(message);
        this.error = new S3Error(status, code, message);
    }

    S3Error getError() {
        return error;
    }
}
