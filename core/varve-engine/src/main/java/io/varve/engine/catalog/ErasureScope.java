package io.varve.engine.catalog;

import io.varve.protocol.v1.GetErasure;

/** The removals that one erasure covers: those up to {@code logPosition}, at which the expiry horizon was {@code horizon}. */
record ErasureScope(long logPosition, long horizon) {
    static final ErasureScope ALL = new ErasureScope(Long.MAX_VALUE, Long.MAX_VALUE);

    static ErasureScope fromRequest(GetErasure request) {
        return request.hasScope()
                ? new ErasureScope(
                        request.getScope().getLogPosition(), request.getScope().getHorizon())
                : ALL;
    }

    ErasureScope unite(ErasureScope other) {
        return new ErasureScope(Math.max(logPosition, other.logPosition), Math.max(horizon, other.horizon));
    }
}
