package io.varve.client;

import io.varve.protocol.v1.Failure;

/** A precondition of a commit did not hold. Read a new snapshot and build a new commit. */
public final class VersionConflictException extends RejectedException {
    private final long currentVersion;

    VersionConflictException(Failure failure) {
        super(failure);
        currentVersion = failure.getCurrentVersion();
    }

    /** Returns the version of the database at the refusal. */
    public long getCurrentVersion() {
        return currentVersion;
    }
}
