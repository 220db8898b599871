package io.varve.client;

import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;

/**
 * The idempotency key belongs to a commit with other content, or to a commit in a database that was dropped since. Or the
 * call would change a committed transaction, or a repeated run of a committed job failed. The job has run, so this is not
 * a {@link RejectedException}.
 */
public final class AlreadyCommittedException extends VarveException {
    private final CommitReceipt receipt;

    AlreadyCommittedException(Failure failure) {
        super(failure.getCode(), failure.getMessage());
        receipt = failure.getExistingCommit();
    }

    /** Returns the commit that holds the key. */
    public CommitResult getExistingCommit() {
        return CommitResult.fromExistingCommit(receipt);
    }
}
