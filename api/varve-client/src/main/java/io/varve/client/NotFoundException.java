package io.varve.client;

import io.varve.protocol.v1.Failure;

/** A database, version, tag, table, block or transaction does not exist. {@link #getCode} says which. */
public final class NotFoundException extends RejectedException {
    NotFoundException(Failure failure) {
        super(failure);
    }
}
