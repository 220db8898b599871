package io.varve.client;

import io.varve.protocol.v1.Failure;

/** The version existed, but {@link Database#expireVersions} has removed it. */
public final class VersionExpiredException extends RejectedException {
    VersionExpiredException(Failure failure) {
        super(failure);
    }
}
