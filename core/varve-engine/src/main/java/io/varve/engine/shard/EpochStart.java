package io.varve.engine.shard;

import io.varve.engine.index.Index;
import io.varve.engine.log.Root;
import io.varve.engine.log.UnsettledBlocks;
import io.varve.engine.stream.StreamWriter;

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
        UnsettledBlocks blocks,
        StreamWriter stream,
        ReadLease.Timestamp takeoverStart) {}
