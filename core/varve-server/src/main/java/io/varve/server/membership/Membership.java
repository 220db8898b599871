package io.varve.server.membership;

import io.varve.engine.store.StoreClient;
import io.varve.protocol.v1.IndirectProbe;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Probe;
import io.varve.protocol.v1.ViewEntries;
import io.varve.server.membership.FailureDetector.ProbeRate;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps a {@link ClusterView} current, and decides whether a node counts as failed. Confined to the control loop. */
public final class Membership {
    private static final long GOSSIP_TIMEOUT_MILLIS = 2000;
    private static final long MAINTENANCE_INTERVAL_MILLIS = 1000;
    private static final long MAX_PROBE_MILLIS = 10_000;
    /** The members that show a node its side of a partition. The count is exact up to 48 nodes. */
    private static final int SAMPLE_SIZE = 47;

    private final ControlLoop loop;
    private final ClusterView view;
    private final Heartbeat heartbeat;
    private final NodeDirectory directory;
    private final FailureDetector detector;
    private boolean haveSuspectsStopped;

    public Membership(
            ControlLoop loop,
            ClusterView view,
            StoreClient store,
            Duration failureTimeout,
            Runnable suspicionListener) {
        this.loop = loop;
        this.view = view;
        heartbeat = new Heartbeat(loop, view, store);
        directory = new NodeDirectory(loop, view, store, heartbeat);

        detector = new FailureDetector(
                loop, view, new ExitCheck(loop, store, heartbeat), failureTimeout.toMillis(), suspicionListener);
    }

    /** Writes the node record before listing the others, so that of two starting nodes at least one finds the other. */
    public void joinCluster() {
        heartbeat.writeRecord().thenRun(directory::discoverNodes);
        checkUnreachableNodes();
    }

    /** Announces the exit of this node and deletes its record. */
    public CompletableFuture<Void> leaveCluster() {
        view.setOwnState(Member.State.REMOVED);
        gossipChanges();
        return heartbeat.deleteRecord();
    }

    public Heartbeat getHeartbeat() {
        return heartbeat;
    }

    public boolean hasUnresponsiveNode() {
        return detector.hasUnresponsiveTarget();
    }

    /** Returns whether some node may be running whose gossip does not reach this one. */
    public boolean isPartitionPossible() {
        return Stream.concat(
                        view.getUnreachableNodes().stream().map(NodeDescriptor::getId),
                        detector.getSuspectedIds().stream())
                .anyMatch(id -> !detector.isExitConfirmed(id));
    }

    public boolean isDiscoveryComplete() {
        return directory.isDiscoveryComplete();
    }

    /** Finds unresponsive nodes, and notices a pause of this process. Must run at least every 50 ms. */
    public void checkProbes() {
        detector.checkTargets();
        List<String> suspectedIds = detector.getSuspectedIds();
        haveSuspectsStopped = directory.haveAllStopped(suspectedIds);
        if (haveSuspectsStopped) {
            suspectedIds.forEach(this::excludeIfClosed);
        }
    }

    private void excludeIfClosed(String id) {
        Member member = view.getMember(id);
        FailureDetector.Suspicion suspicion = detector.getSuspicion(id);
        if (member != null && suspicion != null && suspicion.isClosed()) {
            view.mergeMember(
                    member.toBuilder().setState(Member.State.UNREACHABLE).build());
        }
    }

    /** Returns whether this node probes node {@code id}, and an answer is overdue. It precedes {@link #hasFailed}. */
    public boolean isUnresponsive(String id) {
        return detector.isUnresponsive(id);
    }

    /** Returns whether node {@code id} counts as unreachable or evicted, or sends neither answers to probes nor log segments. */
    public boolean isInactive(String id) {
        return detector.isInactive(id) || isExcluded(id);
    }

    /** Like {@link #isInactive}, but a probe must have failed, and not only be overdue. */
    public boolean isSuspected(String id) {
        return (detector.getSuspicion(id) != null && detector.isInactive(id)) || isExcluded(id);
    }

    private boolean isExcluded(String id) {
        return view.isEvicted(id) || (view.getMember(id) != null && !view.isLive(id));
    }

    /** Returns whether node {@code id} has been unresponsive for more than the failure timeout, and yet counts as live. */
    public boolean isPartitioned(String id) {
        return detector.isPartitioned(id);
    }

    /** Sends the view's changes to the neighbors, which pass on whatever is new to them. Returns false if there are none. */
    public boolean gossipChanges() {
        ViewEntries changes = view.drainChanges();
        if (changes.getMembersCount() + changes.getLeadersCount() == 0) {
            return false;
        }
        for (NodeDescriptor neighbor : view.getNeighbors()) {
            loop.callPeer(neighbor, PeerRequest.newBuilder().setGossip(changes), GOSSIP_TIMEOUT_MILLIS, ignored -> {});
        }
        return true;
    }

    /**
     * Probes {@code leaders} continuously, and most often {@code replicatedLeaders}, whose standby this node is. Makes
     * {@link #isUnresponsive} valid for {@code candidates} once one is late.
     */
    public void monitorNodes(
            Set<NodeDescriptor> leaders, Set<NodeDescriptor> replicatedLeaders, Set<NodeDescriptor> candidates) {
        Map<NodeDescriptor, ProbeRate> rates = new TreeMap<>(Comparator.comparing(NodeDescriptor::getId));
        view.getRingSuccessors(SAMPLE_SIZE).forEach(node -> rates.put(node, ProbeRate.SAMPLE));
        view.getNeighbors().forEach(node -> rates.put(node, ProbeRate.SAMPLE));
        candidates.forEach(node -> rates.put(node, ProbeRate.ON_DEMAND));
        view.getRingSuccessors(ClusterView.RING_SUCCESSOR_COUNT).forEach(node -> rates.put(node, ProbeRate.BACKGROUND));
        // One node keeps probing each unreachable node, which merges the views when a partition ends.
        view.getUnreachableNodes().stream()
                .filter(node -> view.isRingSuccessor(node.getId()))
                .forEach(node -> rates.put(node, ProbeRate.BACKGROUND));
        leaders.forEach(node -> rates.put(node, ProbeRate.CANDIDATE));
        replicatedLeaders.forEach(node -> rates.put(node, ProbeRate.STANDBY));
        detector.setTargets(rates);
    }

    /** A leader whose updates arrive is working, even if a saturated link delays its answers to probes. */
    public void recordActivity(String id, long timeMillis) {
        detector.recordActivity(id, timeMillis);
    }

    /** Records that node {@code id} took a shard from this node or while it was unresponsive, so it was alive whatever probes say. */
    public void addPreemptor(String id) {
        detector.addPreemptor(id);
    }

    /**
     * Returns whether an eviction, or a probe that began at or after {@code sinceMillis}, justifies taking over from node {@code id}. If
     * both sides of a partition reach the store, this stays true only on the larger side.
     */
    public boolean hasFailed(String id, long sinceMillis) {
        if (view.isEvicted(id)) {
            return true;
        }
        FailureDetector.Suspicion suspicion = detector.getSuspicion(id);
        if (suspicion == null
                || suspicion.startMillis() < sinceMillis
                || (!suspicion.isClosed() && detector.isActive(id))) {
            return false;
        }
        if (directory.isExpired(id) || (suspicion.isClosed() && haveSuspectsStopped)) {
            return true;
        }
        if (detector.isPreemptor(id)) {
            return suspicion.majorityMargin() > 0;
        }
        return suspicion.hasExited() || suspicion.majorityMargin() >= 0;
    }

    public void answerProbe(Probe probe, Consumer<PeerResponse.Builder> responder) {
        if (probe.hasSender()) {
            view.mergeMember(probe.getSender());
            detector.recordIncomingProbe(probe.getSender().getNode().getId());
        }
        PeerResponse.Builder response = PeerResponse.newBuilder()
                .setAccepted(true)
                .setEntries(view.getDifferingEntries(probe.getViewDigestsList()));
        loop.schedule(Math.min(probe.getHoldMs(), MAX_PROBE_MILLIS), () -> responder.accept(response));
    }

    public void answerIndirectProbe(IndirectProbe probe, Consumer<PeerResponse.Builder> responder) {
        loop.callPeer(
                probe.getTarget(),
                PeerRequest.newBuilder().setProbe(Probe.getDefaultInstance()),
                Math.min(probe.getTimeoutMs(), MAX_PROBE_MILLIS),
                response -> responder.accept(
                        PeerResponse.newBuilder().setAccepted(response.getPeer().getAccepted())));
    }

    private void checkUnreachableNodes() {
        loop.schedule(MAINTENANCE_INTERVAL_MILLIS, this::checkUnreachableNodes);
        directory.observeRecords(detector.getSuspectedIds());
    }
}
