package io.varve.client;

import io.varve.protocol.v1.Failure;

/** The cluster was unreachable or overloaded. The same call may succeed later. */
public final class UnavailableException extends RejectedException {
    UnavailableException(Failure failure) {
        super(failure);
    }
}
