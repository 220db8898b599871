package io.varve.engine.flow;

import io.varve.protocol.v1.Response;

/** Ends the work for a request before it can have had an effect. */
public final class ShedException extends RuntimeException {
    private final Response response;

    public ShedException(Response response) {
        super(response.getFailure().getMessage(), null, false, false);
        this.response = response;
    }

    public Response getResponse() {
        return response;
    }
}
