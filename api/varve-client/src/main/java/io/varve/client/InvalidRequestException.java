package io.varve.client;

import io.varve.protocol.v1.Failure;

/** An argument is malformed or exceeds a limit, so the same call can never succeed. */
public final class InvalidRequestException extends RejectedException {
    InvalidRequestException(Failure failure) {
        super(failure);
    }
}
