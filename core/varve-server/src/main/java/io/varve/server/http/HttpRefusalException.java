package io.varve.server.http;

/** Ends a request before it reaches a handler. */
final class HttpRefusalException extends Exception {
    private static final long serialVersionUID = 1;

    private final transient HttpReply reply;

    HttpRefusalException(HttpReply reply) {
        super(null, null, false, false);
        this.reply = reply;
    }

    HttpRefusalException(int status, String message) {
        this(HttpReply.ofBadRequest(status, message));
    }

    HttpReply getReply() {
        return reply;
    }
}
