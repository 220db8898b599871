package io.varve.client;

import io.varve.protocol.v1.Failure;

/**
 * An offset did not have the value that a commit expected, because another consumer, a reset or a restore changed it.
 * Discard the batch, and continue from the {@linkplain Snapshot#getOffset offset} of the latest version.
 */
public final class OffsetConflictException extends RejectedException {
    OffsetConflictException(Failure failure) {
        super(failure);
    }
}
