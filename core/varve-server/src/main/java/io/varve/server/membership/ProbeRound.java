package io.varve.server.membership;

import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.IndirectProbe;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.Probe;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One attempt to reach a node: directly, and through witnesses if that fails or is slow. */
final class ProbeRound {
    enum Result {
        /** The node answered this node. */
        ANSWERED,
        /** The node answered a witness. */
        ANSWERED_WITNESS,
        /** The address refused the connection. The process has ended, or a firewall rejects this node. */
        CLOSED,
        /** Another process answered at the address. */
        REPLACED,
        /** A witness failed too, or no other node could be one. */
        TIMED_OUT,
        /** No witness responded, so this node may be the one that is partitioned. */
        UNCONFIRMED
    }

    private final ControlLoop loop;
    private final ClusterView view;
    private final NodeDescriptor target;
    private final long timeoutMillis;
    private final Supplier<List<NodeDescriptor>> witnessSupplier;
    private final Runnable disconnectListener;
    private final Consumer<Result> listener;
    private Cancellable timer = () -> {};
    private boolean hasAskedWitnesses;
    private Result timeoutResult = Result.UNCONFIRMED;
    private boolean isClosed;
    private boolean isFinished;

    ProbeRound(
            ControlLoop loop,
            ClusterView view,
            NodeDescriptor target,
            long timeoutMillis,
            Supplier<List<NodeDescriptor>> witnessSupplier,
            Runnable disconnectListener,
            Consumer<Result> listener) {
        this.disconnectListener = disconnectListener;
        this.loop = loop;
        this.view = view;
        this.target = target;
        this.timeoutMillis = timeoutMillis;
        this.witnessSupplier = witnessSupplier;
        this.listener = listener;
    }

    /** Starts the round. The target delays its response by {@code holdMillis}, which extends the timeout. */
    void start(int holdMillis) {
        timer = loop.schedule(holdMillis + timeoutMillis / 2, this::askWitnesses);
        sendProbe(holdMillis, true);
    }

    void cancel() {
        isFinished = true;
        timer.cancel();
    }

    private void sendProbe(int holdMillis, boolean isFirstAttempt) {
        Probe.Builder probe = Probe.newBuilder()
                .setHoldMs(holdMillis)
                .setSender(view.getOwnMember())
                .addAllViewDigests(view.takeRepairDigests(target.getId()));

        loop.callPeer(target, PeerRequest.newBuilder().setProbe(probe), holdMillis + timeoutMillis, response -> {
            view.mergeRepair(response.getPeer().getEntries());
            if (!isFinished && isConnectionFailure(response)) {
                disconnectListener.run();
            }
            if (response.hasPeer()) {
                finishRound(response.getPeer().getWrongReceiver() ? Result.REPLACED : Result.ANSWERED);
            } else if (isFirstAttempt && Failures.hasCode(response, FailureCode.CONNECTION_LOST)) {
                // Only a failure to reconnect distinguishes a dead process from a reset connection.
                sendProbe(0, false);
                askWitnesses();
            } else if (!hasAskedWitnesses) {
                isClosed = isConnectionFailure(response);
                askWitnesses();
            } else if (!isFirstAttempt && isConnectionFailure(response)) {
                // The kernel frees a killed process's memory before it closes the sockets, which can take 300 ms.
                isClosed = true;
                // A witness that reaches the target says so within milliseconds. A slow one must not delay the
                // takeover.
                timer.cancel();
                timer = loop.schedule(
                        timeoutResult == Result.TIMED_OUT ? 0 : timeoutMillis / 10, () -> finishRound(Result.CLOSED));
            }
        });
    }

    static boolean isConnectionFailure(Response response) {
        return Failures.hasCode(response, FailureCode.UNREACHABLE)
                || Failures.hasCode(response, FailureCode.CONNECTION_LOST);
    }

    private void askWitnesses() {
        if (isFinished || hasAskedWitnesses) {
            return;
        }
        hasAskedWitnesses = true;
        timer.cancel();
        timer = loop.schedule(
                timeoutMillis / (isClosed ? 10 : 2), () -> finishRound(isClosed ? Result.CLOSED : timeoutResult));
        List<NodeDescriptor> witnesses = witnessSupplier.get();
        if (witnesses.isEmpty()) {
            confirmFailure();
        }
        // The witness must time out early enough for its response to arrive within this round.
        IndirectProbe probe = IndirectProbe.newBuilder()
                .setTarget(target)
                .setTimeoutMs((int) (timeoutMillis / 3))
                .build();
        for (NodeDescriptor witness : witnesses) {
            loop.callPeer(witness, PeerRequest.newBuilder().setIndirectProbe(probe), timeoutMillis / 2, response -> {
                if (response.getPeer().getAccepted()) {
                    finishRound(Result.ANSWERED_WITNESS);
                } else if (response.hasPeer() && !response.getPeer().getWrongReceiver()) {
                    confirmFailure();
                }
            });
        }
    }

    private void confirmFailure() {
        timeoutResult = Result.TIMED_OUT;
        if (isClosed) {
            finishRound(Result.CLOSED);
        }
    }

    private void finishRound(Result result) {
        if (!isFinished) {
            cancel();
            listener.accept(result);
        }
    }
}
