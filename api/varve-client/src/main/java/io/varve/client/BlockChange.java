package io.varve.client;

import java.util.Optional;

/**
 * A block that only one of two versions contains: the second if {@code added}, otherwise the first. A block that both contain with
 * different marked rows counts as added.
 *
 * @param previous for such a block, its state in the first version
 */
public record BlockChange(boolean added, BlockInfo block, Optional<BlockInfo> previous) {
    public BlockChange(boolean added, BlockInfo block) {
        this(added, block, Optional.empty());
    }
}
