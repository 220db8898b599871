package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Traffic;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.localcluster.ProxyNetwork;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "links", description = "fleet with 64 KiB blocks, on nodes whose network links are the bottleneck.")
final class LinksWorkload extends Workload {
    private static final int DEFAULT_BLOCK_BYTES = 64 << 10;
    private static final int NODE_HEAP_MIB = 1024;
    private static final int NODE_CPU_COUNT = 4;
    private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(20);

    /** An inline block is written in the log and in a pack, and some log writes are hedged. */
    private static final double STORE_BYTES_PER_PAYLOAD_BYTE = 2.3;

    enum Case {
        /** The load fits the links of all nodes, but not those of the nodes that lead at first. */
        SPARES(16, 200, 0.6),
        /** The load is twice what all links carry. */
        OVERLOAD(3, 400, 2),
        /** Appends to one database need 1.3 times a link. The factor gives 2,000 commits/s. */
        DATABASE(12, 800, 0.2512);

        final int nodeCount;
        final int linkMbit;
        final double loadFactor;

        Case(int nodeCount, int linkMbit, double loadFactor) {
            this.nodeCount = nodeCount;
            this.linkMbit = linkMbit;
            this.loadFactor = loadFactor;
        }
    }

    @Option(
            names = "--case",
            paramLabel = "CASE",
            description =
                    "spares: 16 nodes get 60%% of what their links carry. overload: 3 nodes get 200%%. database: 12 nodes, and one database that exceeds a link. Default: spares.")
    private Case selectedCase = Case.SPARES;

    @Option(
            names = "--link-mbit",
            paramLabel = "N",
            description =
                    "The rate of each node's link in Mbit/s. Default: 200 for spares, 400 for overload, 800 for database.")
    private int linkMbit;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "links limits only nodes that it started, and excludes --endpoints");
        linkMbit = hasOption("--link-mbit") ? linkMbit : selectedCase.linkMbit;
        checkArgument(linkMbit >= 1, "--link-mbit is %s; expected at least 1", linkMbit);
        if (!hasOption("--nodes")) {
            options.setNodeCount(selectedCase.nodeCount);
        }
        if (!hasOption("--warmup")) {
            options.setWarmUp(DEFAULT_WARM_UP);
        }
        options.setNodeHeapMib(NODE_HEAP_MIB);
        options.setNodeCpuCount(NODE_CPU_COUNT);
        Traffic mix = selectedCase == Case.DATABASE
                ? Traffic.ofAppends(1, 1, BlockSizes.ofFixed(DEFAULT_BLOCK_BYTES))
                : FleetWorkload.TRAFFIC;
        Traffic traffic = options.overrideTraffic(
                mix.withScale(mix.commitsPerSecond(), mix.databaseCount(), BlockSizes.ofFixed(DEFAULT_BLOCK_BYTES)));
        double linkBytesPerSecond = linkMbit * 1e6 / Byte.SIZE;
        double capacity = options.getNodeCount()
                * linkBytesPerSecond
                / (STORE_BYTES_PER_PAYLOAD_BYTE * traffic.blockSizes().getMeanBytes());
        LoadSpec spec =
                createSpec(options, options.hasRate() ? traffic : traffic.withRate(selectedCase.loadFactor * capacity));
        try (ProxyNetwork network = new ProxyNetwork()) {
            return LoadRun.runLoad(
                            options, spec, new LinksScenario(spec, network, linkBytesPerSecond), getProgressWriter())
                    .put("capacity_commits_per_second", capacity);
        }
    }
}
