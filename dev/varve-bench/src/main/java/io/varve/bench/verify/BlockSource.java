package io.varve.bench.verify;

import io.varve.bench.load.LoadSpec;
import io.varve.client.Snapshot;
import java.util.Optional;

/** Reads the blocks whose bytes a verification samples. */
public interface BlockSource {
    BlockSource ALL = (snapshot, blockId) -> Optional.of(snapshot.readBlock(LoadSpec.TABLE, blockId));
    BlockSource NONE = (snapshot, blockId) -> Optional.empty();

    /** Is empty only if the simulator may have discarded the block's object on purpose. */
    Optional<byte[]> readBlock(Snapshot snapshot, long blockId);
}
