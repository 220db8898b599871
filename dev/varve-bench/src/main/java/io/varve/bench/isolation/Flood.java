package io.varve.bench.isolation;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.protocol.Limits;
import java.util.Locale;
import java.util.function.Function;

/** What one database sends to disturb the other databases of its shard. */
public enum Flood {
    /** 5,000 commits/s, each with the last version that its worker has seen as the expected version. */
    CONTENTION,
    /** 2,000 commits/s of 64 KiB. */
    BLOCKS,
    /** 200 commits/s of 64 KiB to 4 MiB. */
    MIXED_BLOCKS,
    /** Commits that add and then remove 100,000 blocks, one after another. */
    LARGE_COMMITS,
    /** 40,000 commits/s of 1 KiB. It is last, because its backlog outlasts its phase. */
    COMMITS;

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    Flooder newFlooder(LoadSpec neighbors, Window window, double scale) {
        String namePrefix = neighbors.namePrefix() + "-" + getName();
        Function<Traffic, Flooder> factory = traffic -> new OpenLoopFlooder(new LoadSpec(
                traffic.withRate(scale * traffic.commitsPerSecond()), window, 2, 1, namePrefix, neighbors.seed() + 1));
        BlockSizes small = BlockSizes.ofFixed(1 << 10);
        return switch (this) {
            case CONTENTION -> factory.apply(new Traffic(5000, 0, 1, small, 0, 0, /* expectsVersions= */ true));
            case COMMITS -> factory.apply(Traffic.ofAppends(40_000, 1, small));
            case BLOCKS -> factory.apply(Traffic.ofAppends(2000, 1, BlockSizes.ofFixed(64 << 10)));
            case MIXED_BLOCKS ->
                factory.apply(Traffic.ofAppends(
                        200, 1, new BlockSizes(BlockSizes.Shape.LOG_UNIFORM, 64 << 10, BlockSizes.MAX_BYTES)));
            case LARGE_COMMITS ->
                new LargeCommitFlooder(namePrefix, (int) (Math.min(1, scale) * Limits.MAX_BLOCKS_PER_COMMIT), window);
        };
    }
}
