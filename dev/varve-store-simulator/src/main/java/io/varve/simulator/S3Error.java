package io.varve.simulator;

/** An S3 error document with its HTTP status. */
record S3Error(int status, String code, String message) {
    static final S3Error NO_SUCH_KEY = new S3Error(404, "NoSuchKey", "The key does not exist");
    static final S3Error CONFLICT =
            new S3Error(409, "ConditionalRequestConflict", "Another operation on the key is in progress");
    static final S3Error PRECONDITION_FAILED = new S3Error(412, "PreconditionFailed", "A precondition does not hold");
    static final S3Error INTERNAL_ERROR = new S3Error(500, "InternalError", "Injected internal error");
    static final S3Error SLOW_DOWN = new S3Error(503, "SlowDown", "The request rate is too high");

    static S3Error fromFailure(Throwable failure) {
        return failure instanceof S3Exception exception
                ? exception.getError()
                : new S3Error(500, "InternalError", failure.toString());
    }

    Response toResponse() {
        return new XmlWriter("Error")
                .addElement("Code", code)
                .addElement("Message", message)
                .toResponse(status);
    }
}
