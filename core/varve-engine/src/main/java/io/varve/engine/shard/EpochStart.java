package io.varve.engine.shard;

import io.varve.engine.index.Index;
import io.varve.engine.log.OwnClaim;
import io.varve.engine.log.Root;
import io.varve.engine.log.UnflushedBlocks;

/**
 * What a new epoch takes over.
 *
 * @param root the confirmed root that names the epoch
 * @param position the log position of {@code index}
 * @param takeoverStart a time before the swap of {@code root}
 */
record EpochStart(
        Root root,
        long position,
        Index index,
        UnflushedBlocks blocks,
        OwnClaim claim,
        ReadLease.Timestamp takeoverStart) {}
