package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One node inherits the unflushed blocks of 128 busy shards, while its memory tables use half of their limit. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class PackRebuildTest {
    private static final int COMMITS_PER_SECOND = 10_000;

    @Test
    void rebuildsDelayNoCommitAfterTheTakeover() {
        VirtualCluster cluster = new VirtualCluster(1, 256);
        cluster.optionsCustomizer = options -> options.pendingRequestBytes(90 << 20);
        IntStream.range(0, 2).forEach(cluster::startNode);
        cluster.awaitBalance(Duration.ofSeconds(15));
        cluster.processes.values().forEach(process -> process.storeSlowdown = 1.4);
        FleetLoad load = new FleetLoad(cluster);
        load.blockBytes = 3000;
        load.runFor(COMMITS_PER_SECOND, 8);

        cluster.getProcess(0).kill();
        load.runFor(COMMITS_PER_SECOND, 1);
        FleetLoad.Phase rebuild = load.runFor(COMMITS_PER_SECOND, 5);

        assertThat(load.awaitPercentile(rebuild.commitMillis(), 99)).isLessThan(500);
    }
}
