package io.varve.verify.fault;

import io.varve.localcluster.ProxyNetwork.Link;
import io.varve.localcluster.ServerProcess;
import java.util.List;
import java.util.stream.Stream;

/** Cuts between nodes and workers, in one direction or both. All of them still reach the store. */
final class NetworkFaults {
    private NetworkFaults() {}

    /** Half of the time, workers still reach the node, which may believe that it leads after a takeover. */
    static void isolateNode(FaultRunner runner) throws InterruptedException {
        isolateProcess(
                runner,
                runner.selectNode().getName(),
                runner.random().nextBoolean() ? getNodeNames(runner) : getProcessNames(runner));
    }

    static void isolateWorker(FaultRunner runner) throws InterruptedException {
        isolateProcess(runner, runner.selectWorker(), getNodeNames(runner));
    }

    static void cutRandomLinks(FaultRunner runner) throws InterruptedException {
        List<Link> links = getProcessNames(runner).stream()
                .flatMap(sender -> getProcessNames(runner).stream().map(receiver -> new Link(sender, receiver)))
                .filter(link -> runner.random().nextInt(3) == 0)
                .toList();
        cutLinks(runner, "a third of all links", links);
    }

    private static void isolateProcess(FaultRunner runner, String name, List<String> peers)
            throws InterruptedException {
        List<String> others = peers.stream().filter(peer -> !peer.equals(name)).toList();
        List<Link> outgoing = others.stream().map(peer -> new Link(name, peer)).toList();
        List<Link> incoming = outgoing.stream().map(Link::reverse).toList();
        switch (runner.random().nextInt(3)) {
            case 0 -> cutLinks(runner, name + " -> " + others, outgoing);
            case 1 -> cutLinks(runner, name + " <- " + others, incoming);
            default ->
                cutLinks(
                        runner,
                        name + " <-> " + others,
                        Stream.concat(outgoing.stream(), incoming.stream()).toList());
        }
    }

    private static List<String> getNodeNames(FaultRunner runner) {
        return runner.cluster().getNodes().stream().map(ServerProcess::getName).toList();
    }

    private static List<String> getProcessNames(FaultRunner runner) {
        return Stream.concat(getNodeNames(runner).stream(), WorkerPool.NAMES.stream())
                .toList();
    }

    private static void cutLinks(FaultRunner runner, String description, List<Link> links) throws InterruptedException {
        long durationMillis = runner.selectDurationMillis();
        boolean resetConnections = runner.random().nextInt(3) == 0;
        runner.recordFault("Cut of %s for %d ms, then %s"
                .formatted(description, durationMillis, resetConnections ? "a reset" : "late delivery"));
        runner.network().cutLinks(links);
        Thread.sleep(durationMillis);
        runner.network().healLinks(resetConnections);
    }
}
