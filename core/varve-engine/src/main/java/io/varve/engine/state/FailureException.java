package io.varve.engine.state;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;

/** Ends a decision or a query with a failure response. The decision's records are discarded. */
public final class FailureException extends RuntimeException {
    private final Failure failure;

    public FailureException(FailureCode code, String message) {
        this(Failures.newFailure(code, message));
    }

    public FailureException(Failure.Builder failure) {
        super(failure.getMessage(), null, false, false);
        this.failure = failure.build();
    }

    public Failure getFailure() {
        return failure;
    }
}
