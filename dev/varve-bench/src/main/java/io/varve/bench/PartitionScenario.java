package io.varve.bench;

import io.varve.bench.load.LoadSpec;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ProxyNetwork;
import io.varve.localcluster.ProxyNetwork.Link;
import io.varve.localcluster.ServerProcess;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Cuts 30% of the nodes off, including the busiest database's leader. All nodes still reach the store. */
final class PartitionScenario extends FailoverScenario {
    private final ProxyNetwork network;

    PartitionScenario(LoadSpec spec, PrintWriter progress, ProxyNetwork network) {
        super(spec, progress);
        this.network = network;
    }

    @Override
    public List<String> createJvmOptions(String name) {
        return network.startProxy(name);
    }

    @Override
    List<Outage> planOutages(LocalCluster cluster) {
        network.addNodes(cluster.getNodes());
        List<String> nodes =
                cluster.getNodes().stream().map(ServerProcess::getName).toList();
        return List.of(
                new Partition("CUT_FROM_NODES", nodes, List.of(), link -> Stream.of(link, link.reverse())),
                new Partition("CUT_FROM_ALL", nodes, List.of(WORKER_GROUP), link -> Stream.of(link, link.reverse())),
                new Partition("CUT_OUTGOING", nodes, List.of(WORKER_GROUP), Stream::of),
                new Partition("CUT_INCOMING", nodes, List.of(WORKER_GROUP), link -> Stream.of(link.reverse())));
    }

    private final class Partition implements Outage {
        private final String name;
        private final List<String> nodes;
        private final List<String> workers;
        /** Maps a link that leaves the minority to the links that are cut. */
        private final Function<Link, Stream<Link>> directions;

        Partition(String name, List<String> nodes, List<String> workers, Function<Link, Stream<Link>> directions) {
            this.name = name;
            this.nodes = nodes;
            this.workers = workers;
            this.directions = directions;
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public void stopNode(ServerProcess node, Runnable waitForOutageEnd) {
            List<String> minority = Stream.concat(Stream.of(node.getName()), nodes.stream())
                    .distinct()
                    .limit(Math.max(1, nodes.size() * 3 / 10))
                    .toList();
            network.cutLinks(Stream.concat(nodes.stream(), workers.stream())
                    .filter(receiver -> !minority.contains(receiver))
                    .flatMap(receiver -> minority.stream().map(sender -> new Link(sender, receiver)))
                    .flatMap(directions)
                    .toList());
            waitForOutageEnd.run();
            network.healLinks(false);
        }
    }
}
