package io.varve.verify.simulation;

import io.varve.engine.index.IndexOptions;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.stream.WritePolicy;
import io.varve.server.NodeOptions;
import io.varve.server.placement.PlacementOptions;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.testkit.Sampler;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.workload.Mix;
import io.varve.verify.workload.WorkloadOptions;
import java.time.Duration;

/** The size and the limits of one run. The limits are tiny, so that all maintenance happens within seconds. */
record SimulationSettings(
        int nodeCount,
        int workerCount,
        NodeOptions nodeOptions,
        LatencyModel storeLatency,
        WorkloadOptions workload,
        Duration clientTimeout,
        Duration maxClockSkew,
        Duration faultDuration) {
    static final int INLINE_COMMIT_BYTES = 1024;

    static SimulationSettings drawSettings(Sampler sampler) {
        // Long runs fill log directories, and outlast the timeouts of takeovers, uploads and node records.
        boolean isLongRun = sampler.drawBoolean(0.04);
        boolean hasLongTimeout = isLongRun || sampler.drawBoolean(0.5);
        EngineOptions engineOptions = EngineOptions.DEFAULT
                .withLedgerRetention(sampler.drawBoolean(0.25) ? Duration.ofDays(7) : sampler.drawDuration(500, 8000))
                .withCheckpointInterval(sampler.drawDuration(30, 400))
                .withSweepInterval(sampler.drawDuration(200, 1500))
                .withWritePolicy(
                        sampler.drawBoolean(0.5) ? WritePolicy.HEDGED : sampler.chooseValue(WritePolicy.values()))
                .withInlineCommitBytes(sampler.drawBoolean(0.15) ? 0 : INLINE_COMMIT_BYTES)
                .withIndex(sampler.chooseValue(
                        IndexOptions.TINY, new IndexOptions(1024, 16 << 10, 3), IndexOptions.DEFAULT));
        NodeOptions nodeOptions = NodeOptions.builder()
                .shardCount(sampler.chooseValue(1, 2, 3, 6))
                .engineOptions(engineOptions)
                .indexCacheBytes(sampler.chooseValue(16 << 10, 128 << 10, 16 << 20, 16 << 20))
                // Caffeine's eviction is randomized, so the block cache holds either nothing or everything.
                .blockCacheBytes(sampler.chooseValue(0, 0, 1 << 30))
                // With a short timeout or a long final read, a tiny budget fails calls even without faults.
                .pendingRequestBytes(hasLongTimeout && !isLongRun && sampler.drawBoolean(0.3) ? 8 << 10 : 64 << 20)
                .placementOptions(new PlacementOptions(sampler.chooseValue(1, 3, 100), sampler.chooseValue(20, 15_000)))
                .failureTimeout(sampler.drawDuration(100, 600))
                .build();
        return new SimulationSettings(
                sampler.chooseValue(1, 2, 2, 3, 3, 3, 4),
                sampler.chooseValue(2, 3),
                nodeOptions,
                new LatencyModel(
                        sampler.chooseValue(LatencyProfile.S3, LatencyProfile.S3_WIDE, LatencyProfile.EXPRESS)),
                WorkloadOptions.DEFAULT
                        .withDatabaseCount(sampler.chooseValue(1, 2, 4))
                        .withConcurrency(sampler.chooseValue(1, 2, 4))
                        .withThinkTime(sampler.drawDuration(60, 400))
                        .withLargeBlockBytes(2 * INLINE_COMMIT_BYTES)
                        .withMaxResendAge(Duration.ofSeconds(10))
                        .withMix(sampler.chooseValue(
                                Mix.ALL, Mix.ALL, Mix.ALL, Mix.COMMITS, Mix.RETRIES, Mix.IMPORTS, Mix.LEASES))
                        .withLease(sampler.drawDuration(1000, 4000)),
                hasLongTimeout ? Duration.ofSeconds(30) : sampler.drawDuration(1500, 5000),
                sampler.drawBoolean(0.5) ? Duration.ZERO : sampler.drawDuration(50, 20_000),
                isLongRun ? sampler.drawDuration(30_000, 120_000) : sampler.drawDuration(3000, 8000));
    }

    CheckOptions toCheckOptions() {
        // One clock can be ahead by the maximum while another is behind by it.
        return CheckOptions.DEFAULT
                .withLedgerRetention(nodeOptions.engineOptions().ledgerRetention())
                .withClientTimeout(clientTimeout)
                .withMaxClockSkew(maxClockSkew.multipliedBy(2));
    }
}
