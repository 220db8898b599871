package io.varve.server.membership;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Probes a small set of nodes and records which of them this node suspects. Confined to the control loop. */
final class FailureDetector {
    private static final int HOLD_MILLIS = 100;
    private static final long BACKGROUND_INTERVAL_MILLIS = 1000;
    /** Lengthens the timeout where no failover waits, and for a first contact, which includes connection setup. */
    private static final int BACKGROUND_TIMEOUT_FACTOR = 5;

    private static final long PAUSE_THRESHOLD_MILLIS = 150;
    private static final int WITNESS_COUNT = 3;

    /** The failure of the latest probe round, which began at {@code startMillis}. */
    record Suspicion(boolean isClosed, boolean isCorroborated, long startMillis) {}

    private final ControlLoop loop;
    private final ClusterView view;
    private final long timeoutMillis;
    private final Runnable suspicionListener;
    private final Map<String, Target> targets = new TreeMap<>();
    /** Nodes that took a shard from this node and have not answered a probe since. */
    private final Set<String> competitorIds = new TreeSet<>();

    private long lastTickMillis;
    private long lastResumeMillis;

    FailureDetector(ControlLoop loop, ClusterView view, long timeoutMillis, Runnable suspicionListener) {
        this.loop = loop;
        this.view = view;
        this.timeoutMillis = timeoutMillis;
        this.suspicionListener = suspicionListener;
    }

    /** Probes exactly {@code nodes} from now on: continuously if the id is in {@code urgentIds}. */
    void setTargets(List<NodeDescriptor> nodes, Set<String> urgentIds) {
        Map<String, Target> obsolete = new TreeMap<>(targets);
        for (NodeDescriptor node : nodes) {
            obsolete.remove(node.getId());
            Target target = targets.computeIfAbsent(node.getId(), id -> new Target(node));
            boolean wasUrgent = target.isUrgent;
            target.isUrgent = urgentIds.contains(node.getId());
            if (!target.isStarted || (target.isUrgent && !wasUrgent)) {
                target.startRound(0);
            }
        }
        obsolete.forEach((id, target) -> {
            target.pendingStep.cancel();
            targets.remove(id);
        });
        competitorIds.removeIf(id -> view.getMember(id) == null && !targets.containsKey(id));
    }

    /** Notices a pause of this process. The caller runs it at intervals well below the pause threshold. */
    void detectOwnPause() {
        long nowMillis = loop.getUptimeMillis();
        if (nowMillis - lastTickMillis > PAUSE_THRESHOLD_MILLIS) {
            lastResumeMillis = nowMillis;
            targets.values().forEach(target -> target.suspicion = null);
        }
        lastTickMillis = nowMillis;
    }

    @Nullable
    Suspicion getSuspicion(String id) {
        Target target = targets.get(id);
        return target == null ? null : target.suspicion;
    }

    List<String> getSuspectedIds() {
        return targets.keySet().stream().filter(id -> getSuspicion(id) != null).toList();
    }

    void addCompetitor(String id) {
        competitorIds.add(id);
    }

    boolean isCompetitor(String id) {
        return competitorIds.contains(id);
    }

    private final class Target {
        final NodeDescriptor node;
        Cancellable pendingStep = () -> {};

        @Nullable
        Suspicion suspicion;

        boolean isStarted;
        boolean isUrgent;
        boolean hasAnswered;

        Target(NodeDescriptor node) {
            this.node = node;
        }

        void startRound(int holdMillis) {
            pendingStep.cancel();
            isStarted = true;
            long startMillis = loop.getUptimeMillis();
            Member member = view.getMember(node.getId());
            boolean isShort = isUrgent && (hasAnswered || (member != null && !view.isLive(node.getId())));
            ProbeRound round = new ProbeRound(
                    loop,
                    view,
                    node,
                    isShort ? timeoutMillis : BACKGROUND_TIMEOUT_FACTOR * timeoutMillis,
                    this::chooseWitnesses,
                    (result, isCorroborated) -> finishRound(result, isCorroborated, startMillis, member));
            pendingStep = round::cancel;
            round.start(holdMillis);
        }

        void finishRound(ProbeRound.Result result, boolean isCorroborated, long startMillis, @Nullable Member member) {
            detectOwnPause();
            if (result == ProbeRound.Result.ANSWERED || result == ProbeRound.Result.ANSWERED_WITNESS) {
                suspicion = null;
                hasAnswered = true;
                competitorIds.remove(node.getId());
            } else if (startMillis >= lastResumeMillis) {
                // After timeouts, an immediate failure may come from the transport's reconnection backoff.
                boolean isClosed = result == ProbeRound.Result.CLOSED && (suspicion == null || suspicion.isClosed());
                suspicion = new Suspicion(isClosed, isCorroborated, startMillis);
                if (member != null && (isClosed || isCorroborated)) {
                    view.mergeMember(member.toBuilder()
                            .setState(Member.State.UNREACHABLE)
                            .build());
                }
                suspicionListener.run();
            }
            if (isUrgent && result == ProbeRound.Result.ANSWERED) {
                startRound(HOLD_MILLIS);
            } else {
                pendingStep = loop.schedule(
                        loop.addJitter(isUrgent ? HOLD_MILLIS / 2 : BACKGROUND_INTERVAL_MILLIS), () -> startRound(0));
            }
        }

        /** Prefers nodes that answer this node's probes. */
        List<NodeDescriptor> chooseWitnesses() {
            List<NodeDescriptor> responsive = new ArrayList<>();
            List<NodeDescriptor> others = new ArrayList<>();
            targets.forEach((id, other) -> {
                if (!id.equals(node.getId()) && view.isLive(id)) {
                    (other.hasAnswered && other.suspicion == null ? responsive : others).add(other.node);
                }
            });
            return loop.chooseRandomly(responsive.isEmpty() ? others : responsive, WITNESS_COUNT);
        }
    }
}
