package io.varve.client;

import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.Failure;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The request id names an earlier mutation with other arguments, which may have taken effect. */
public final class RequestIdReusedException extends VarveException {
    private final @Nullable CommitReceipt receipt;

    RequestIdReusedException(Failure failure) {
        super(failure.getCode(), failure.getMessage());
        receipt = failure.hasExistingCommit() ? failure.getExistingCommit() : null;
    }

    /** Returns the commit that the earlier mutation made, if any. */
    public Optional<CommitResult> getExistingCommit() {
        return Optional.ofNullable(receipt).map(CommitResult::fromExistingCommit);
    }
}
