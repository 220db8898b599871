package io.varve.server.placement;

import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.TryShards;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over the shards of this node while it cannot read or write a key that another node can. Confined to the control loop.
 *
 * <p>The {@link Evictor} gives a node's shards to its standbys untested, so it acts only while few nodes have a fault. Here the target
 * first passes a {@link ShardTrial}, so any number of nodes can give their shards away, and none to a node that would do worse.
 *
 * <p>While the node has a {@link StoreFault}, it offers a few shards to one node after another. It hands them over only once the fault
 * has outlasted the first successful trial by {@link #CONFIRMATION_MILLIS}. Invariant: a fault that all nodes have moves no shard.
 * Nor does one that many nodes of a large cluster have. An overloaded part of the store fails for leaders and works for idle spares, so each
 * target would pass its trial and then have the same fault (journal/large-clusters.md).
 *
 * <p>Example: nodes A and B cannot write index files, and C can. B declines the offer of A, and C accepts it. Twelve seconds later, A and B
 * begin to hand their shards to C. Had C recovered from a common outage only a few seconds before them, nothing would have moved.
 */
final class ShardEvacuator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardEvacuator.class);

    /** An eviction goes first, because it needs no work from this node. */
    private static final long CONFIRMATION_MILLIS = Evictor.MAX_PARTIAL_STORE_LOSS_MILLIS + 2000;

    private static final long OFFER_INTERVAL_MILLIS = 500;
    private static final long OFFER_TIMEOUT_MILLIS = 8000;

    /** A target declines a handover once it is under pressure, so small steps cannot overload it by much. */
    private static final int MAX_OFFERED_SHARD_COUNT = 4;

    private final ControlLoop loop;
    private final ClusterView view;
    private final HandoverSender handoverSender;
    private final Set<String> triedIds = new HashSet<>();
    private long handoverStartMillis = Long.MAX_VALUE;
    private boolean isOffering;
    private int offerCount;

    ShardEvacuator(ControlLoop loop, ClusterView view, HandoverSender handoverSender) {
        this.loop = loop;
        this.view = view;
        this.handoverSender = handoverSender;
    }

    /** Starts the next offer of {@code ledShards}, if that is due. */
    void checkFault(StoreFault fault, List<ShardController> ledShards, Placement placement) {
        if (!fault.isPresent()) {
            handoverStartMillis = Long.MAX_VALUE;
            triedIds.clear();
        } else if (!isOffering && !ledShards.isEmpty() && !placement.hasCommonStoreFault()) {
            selectTarget(placement).ifPresent(target -> offerShards(fault, selectShards(fault, ledShards), target));
        }
    }

    /** Tries each node in turn: first those without a fault, and among them the least loaded. */
    private Optional<NodeDescriptor> selectTarget(Placement placement) {
        Optional<NodeDescriptor> target = view.getLiveMembers().stream()
                .filter(member -> member.getState() == Member.State.ACTIVE
                        && !view.isSelf(member.getNode())
                        && !triedIds.contains(member.getNode().getId()))
                .min(Comparator.comparing(Member::getReportsStoreFault)
                        .thenComparingLong(member ->
                                placement.getNodeWeight(member.getNode().getId())))
                .map(Member::getNode);
        target.ifPresentOrElse(node -> triedIds.add(node.getId()), triedIds::clear);
        return target;
    }

    /** Returns the shards of the failing keys, and others in rotation, so that one which no node accepts does not hold up the rest. */
    private List<ShardController> selectShards(StoreFault fault, List<ShardController> ledShards) {
        List<ShardController> shards = new ArrayList<>(ledShards);
        Collections.rotate(shards, offerCount++);
        shards.sort(Comparator.comparing(shard -> !fault.namesShard(shard.getIndex())));
        return shards.subList(0, Math.min(shards.size(), MAX_OFFERED_SHARD_COUNT));
    }

    private void offerShards(StoreFault fault, List<ShardController> shards, NodeDescriptor target) {
        isOffering = true;
        TryShards.Builder offer =
                TryShards.newBuilder().setUnreadableKey(fault.unreadableKey()).setUnwritableKey(fault.unwritableKey());
        shards.forEach(shard -> offer.addShards(shard.getIndex()));
        loop.callPeer(target, PeerRequest.newBuilder().setTryShards(offer), OFFER_TIMEOUT_MILLIS, response -> {
            List<Integer> readyIndexes = response.getPeer().getReadyShardsList();
            if (!readyIndexes.isEmpty()) {
                handoverStartMillis = Math.min(handoverStartMillis, loop.getUptimeMillis() + CONFIRMATION_MILLIS);
            }
            if (readyIndexes.isEmpty() || loop.getUptimeMillis() < handoverStartMillis) {
                finishOffer();
                return;
            }
            LOGGER.warn("Offering shards {} to node {}, because this node {}", readyIndexes, target.getId(), fault);
            List<ShardController> readyShards = shards.stream()
                    .filter(shard -> readyIndexes.contains(shard.getIndex()))
                    .toList();
            handoverSender.moveShards(readyShards, target).thenRun(() -> {
                if (readyShards.stream().noneMatch(ShardController::isLeading)) {
                    triedIds.remove(target.getId());
                }
                finishOffer();
            });
        });
    }

    private void finishOffer() {
        loop.schedule(OFFER_INTERVAL_MILLIS, () -> isOffering = false);
    }
}
