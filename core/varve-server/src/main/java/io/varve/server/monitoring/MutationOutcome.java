package io.varve.server.monitoring;

import io.varve.protocol.v1.Response;

/** What the response to one attempt of a mutation says. */
enum MutationOutcome {
    APPLIED,
    REPLAYED,
    REFUSED,
    INVALID,
    NOT_ADMITTED,
    IDENTITY_REUSED,
    UNCERTAIN;

    static MutationOutcome classifyResponse(Response response) {
        if (!response.hasFailure()) {
            return response.getReplayed() ? REPLAYED : APPLIED;
        }
        return switch (response.getFailure().getOutcomeClass()) {
            case REFUSED -> response.getReplayed() ? REPLAYED : REFUSED;
            case INVALID -> INVALID;
            case NOT_ADMITTED -> NOT_ADMITTED;
            case IDENTITY_REUSED -> IDENTITY_REUSED;
            case UNCERTAIN, UNRECOGNIZED -> UNCERTAIN;
        };
    }
}
