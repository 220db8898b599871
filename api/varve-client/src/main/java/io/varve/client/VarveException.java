package io.varve.client;

import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.FailureCode;

/** The base of all client exceptions. Only a {@link RejectedException} means that no run of a mutation had an effect. */
public abstract class VarveException extends RuntimeException {
    private final FailureCode code;

    VarveException(FailureCode code, String message) {
        super(BranchNames.describeNames(message));
        this.code = code;
    }

    public FailureCode getCode() {
        return code;
    }
}
