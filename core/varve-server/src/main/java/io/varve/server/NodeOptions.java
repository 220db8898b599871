package io.varve.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.shard.EngineOptions;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.OptionalInt;

/**
 * The settings of a node.
 *
 * @param shardCount the shard count that the store must have. If empty, any count is accepted
 * @param diskCacheBytes the most that the index may cache in the temporary directory. It needs real threads, so the default is 0
 * @param pendingRequestBytes a quarter of the memory pool, which holds requests, unread responses and memory tables
 * @param failureTimeout how long a leader may leave a probe unanswered before its standby takes over
 * @param storeUri the URI that the store records as a location (R42) and the status reports, or an empty string
 */
public record NodeOptions(
        OptionalInt shardCount,
        EngineOptions engineOptions,
        long indexCacheBytes,
        long diskCacheBytes,
        long blockCacheBytes,
        long pendingRequestBytes,
        Duration failureTimeout,
        PlacementOptions placementOptions,
        String storeUri) {
    public static final int DEFAULT_SHARD_COUNT = 256;
    public static final NodeOptions DEFAULT = builder().build();

    public NodeOptions {
        int count = shardCount.orElse(DEFAULT_SHARD_COUNT);
        checkArgument(
                count >= 1 && count <= ClusterIdentity.MAX_SHARD_COUNT,
                "Shard count %s is not between 1 and %s",
                count,
                ClusterIdentity.MAX_SHARD_COUNT);
        checkArgument(indexCacheBytes >= 0, "Index cache size %s is negative", indexCacheBytes);
        checkArgument(diskCacheBytes >= 0, "Disk cache size %s is negative", diskCacheBytes);
        checkArgument(blockCacheBytes >= 0, "Block cache size %s is negative", blockCacheBytes);
        checkArgument(pendingRequestBytes > 0, "Pending request limit %s is not positive", pendingRequestBytes);
        checkArgument(
                failureTimeout.toMillis() >= 50,
                "Failure timeout is %s ms; the minimum is 50",
                failureTimeout.toMillis());
    }

    public long getMemoryPoolBytes() {
        return LongMath.saturatedMultiply(4, pendingRequestBytes);
    }

    public NodeOptions withEngineOptions(EngineOptions value) {
        return new NodeOptions(
                shardCount,
                value,
                indexCacheBytes,
                diskCacheBytes,
                blockCacheBytes,
                pendingRequestBytes,
                failureTimeout,
                placementOptions,
                storeUri);
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * Builds options. Each memory limit defaults to an eighth of the maximum heap size. The two caches and the memory
     * pool then add up to three quarters of it.
     */
    public static final class Builder {
        private OptionalInt shardCount = OptionalInt.empty();
        private EngineOptions engineOptions = EngineOptions.DEFAULT;
        private long indexCacheBytes = Runtime.getRuntime().maxMemory() / 8;
        private long diskCacheBytes;
        private long blockCacheBytes = indexCacheBytes;
        private long pendingRequestBytes = indexCacheBytes;
        private Duration failureTimeout = Duration.ofMillis(300);

        private PlacementOptions placementOptions = PlacementOptions.DEFAULT;
        private String storeUri = "";

        private Builder() {}

        public Builder storeUri(String uri) {
            // A third-party adapter may take credentials as user information.
            storeUri = uri.replaceFirst("^([^/]*//)[^/]*@", "$1");
            return this;
        }

        public Builder shardCount(int count) {
            shardCount = OptionalInt.of(count);
            return this;
        }

        public Builder engineOptions(EngineOptions options) {
            engineOptions = options;
            return this;
        }

        public Builder indexCacheBytes(long byteCount) {
            indexCacheBytes = byteCount;
            return this;
        }

        public Builder diskCacheBytes(long byteCount) {
            diskCacheBytes = byteCount;
            return this;
        }

        public Builder blockCacheBytes(long byteCount) {
            blockCacheBytes = byteCount;
            return this;
        }

        public Builder pendingRequestBytes(long byteCount) {
            pendingRequestBytes = byteCount;
            return this;
        }

        public Builder failureTimeout(Duration timeout) {
            failureTimeout = timeout;
            return this;
        }

        public Builder placementOptions(PlacementOptions options) {
            placementOptions = options;
            return this;
        }

        public NodeOptions build() {
            return new NodeOptions(
                    shardCount,
                    engineOptions,
                    indexCacheBytes,
                    diskCacheBytes,
                    blockCacheBytes,
                    pendingRequestBytes,
                    failureTimeout,
                    placementOptions,
                    storeUri);
        }
    }
}
