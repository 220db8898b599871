package io.varve.client;

import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import java.util.function.Supplier;

/** Turns failures into the exceptions of the public API. */
final class Exceptions {
    private Exceptions() {}

    /** A read has no effect, so its failures are plain errors. */
    static VarveException forRead(Request request, Failure failure) {
        return switch (failure.getCode()) {
            // A lookup below the ledger horizon says nothing about the mutation that it names (R8).
            case LEDGER_EXPIRED ->
                new UncertainOutcomeException(request.getDatabase(), RequestIdentity.fromRequest(request), failure);
            case REQUEST_ID_REUSED -> new RequestIdReusedException(failure);
            default -> RejectedException.fromFailure(failure);
        };
    }

    /** The outcome class of {@code failure} must cover every attempt of {@code identity}. */
    static VarveException forMutation(String database, Supplier<RequestIdentity> identity, Failure failure) {
        if (OutcomeClassifier.isSuperseded(failure)) {
            return new SupersededException(failure);
        }
        return switch (failure.getOutcomeClass()) {
            case REFUSED, INVALID, NOT_ADMITTED -> RejectedException.fromFailure(failure);
            case IDENTITY_REUSED ->
                failure.getCode() == FailureCode.ALREADY_COMMITTED
                        ? new AlreadyCommittedException(failure)
                        : new RequestIdReusedException(failure);
            case UNCERTAIN, UNRECOGNIZED -> new UncertainOutcomeException(database, identity.get(), failure);
        };
    }
}
