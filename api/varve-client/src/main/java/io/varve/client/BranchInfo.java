package io.varve.client;

import io.varve.protocol.v1.BranchDescriptor;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * A {@linkplain Database#createBranch branch}.
 *
 * @param forkVersion the parent's version from which it began
 * @param firstVersion its own version with that content. It is higher only if a dropped branch of this name has used the number
 * @param remainingTime the least time until it is dropped, or empty without a maximum age
 * @param storedBytes the size of the blocks that it has written
 */
public record BranchInfo(
        String name,
        long forkVersion,
        long firstVersion,
        long latestVersion,
        Instant createTime,
        Optional<Duration> remainingTime,
        long storedBytes) {
    static BranchInfo fromDescriptor(BranchDescriptor branch) {
        return new BranchInfo(
                branch.getName(),
                branch.getForkVersion(),
                branch.getFirstVersion(),
                branch.getLatestVersion(),
                Instant.ofEpochMilli(branch.getCreateTimeMs()),
                branch.hasRemainingMs() ? Optional.of(Duration.ofMillis(branch.getRemainingMs())) : Optional.empty(),
                branch.getStoredBytes());
    }
}
