package io.varve.client;

import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The state of a transaction on the cluster.
 *
 * @param owner the value that {@link Database#resumeTransaction} needs
 * @param baseVersion the version of the database when the transaction began
 * @param storedBytes the compressed size of the staged blocks
 */
public record TransactionInfo(
        String id,
        String owner,
        State state,
        long baseVersion,
        int batchCount,
        int blockCount,
        long storedBytes,
        Duration lease,
        Duration leaseRemaining,
        OptionalLong committedVersion) {
    /** Every state but {@code OPEN} is final. */
    public enum State {
        OPEN,
        COMMITTED,
        ABORTED,
        EXPIRED
    }

    static TransactionInfo fromResponse(Response response) {
        return fromDescriptor(response.getTransaction());
    }

    static TransactionInfo fromDescriptor(TransactionDescriptor descriptor) {
        return new TransactionInfo(
                descriptor.getId(),
                descriptor.getOwner(),
                State.valueOf(descriptor.getState().name()),
                descriptor.getBaseVersion(),
                descriptor.getBatchCount(),
                descriptor.getBlockCount(),
                descriptor.getStoredBytes(),
                Duration.ofMillis(descriptor.getLeaseMs()),
                Duration.ofMillis(descriptor.getLeaseRemainingMs()),
                descriptor.hasReceipt()
                        ? OptionalLong.of(descriptor.getReceipt().getVersion())
                        : OptionalLong.empty());
    }
}
