package io.varve.server.placement;

import com.google.protobuf.ByteString;
import io.varve.engine.shard.Shard;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.server.membership.ControlLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the standbys of one shard current. Confined to the control loop, except where noted. */
final class StandbyFeed {
    /** Lets a new leader first answer the requests that waited for it. */
    private static final long TAIL_DELAY_MILLIS = 100;

    /** The failure that causes takeovers also changes many standbys. A node that is short of CPU time finishes the takeovers first. */
    private static final long MAX_TAIL_DELAY_MILLIS = 2000;

    /** Leaves the channel's capacity to the current updates of all shards. */
    private static final int TAIL_BATCH_BYTES = 256 << 10;

    /** The log since the checkpoint is sent when {@code start} completes. */
    private record Tail(CompletableFuture<Void> start, CompletableFuture<Void> end) {}

    private final ControlLoop loop;
    private final StandbyChannel channel;
    private final int shardIndex;
    private volatile List<NodeDescriptor> standbys = List.of();

    private final Map<String, Tail> tails = new HashMap<>();

    // Written on the shard's event loop.
    private final Map<String, CompletableFuture<Void>> lastUpdates = new ConcurrentHashMap<>();

    StandbyFeed(ControlLoop loop, StandbyChannel channel, int shardIndex) {
        this.loop = loop;
        this.channel = channel;
        this.shardIndex = shardIndex;
    }

    /** A new standby also gets the log since the checkpoint, which would cost it hundreds of store reads. */
    void setStandbys(List<NodeDescriptor> newStandbys, Shard shard) {
        for (NodeDescriptor standby : newStandbys) {
            if (!standbys.contains(standby)) {
                CompletableFuture<Void> start = new CompletableFuture<>();
                scheduleTail(start, loop.getUptimeMillis() + MAX_TAIL_DELAY_MILLIS);
                tails.put(
                        standby.getId(),
                        new Tail(
                                start,
                                start.thenCompose(ignored -> shard.encodeLogTail())
                                        .thenCompose(tail -> sendTail(standby, tail))));
            }
        }
        standbys.stream().filter(old -> !newStandbys.contains(old)).forEach(old -> {
            lastUpdates.remove(old.getId());
            tails.remove(old.getId());
        });
        standbys = newStandbys;
    }

    /** Runs on the shard's event loop. */
    void sendUpdate(ByteString update) {
        for (NodeDescriptor standby : standbys) {
            lastUpdates.put(standby.getId(), channel.sendUpdate(standby, shardIndex, update));
        }
    }

    /** Sends the log since the checkpoint to {@code standby} without further delay, and waits until it has been sent. */
    CompletableFuture<Void> awaitTail(NodeDescriptor standby) {
        Tail tail = tails.get(standby.getId());
        if (tail == null) {
            return CompletableFuture.completedFuture(null);
        }
        tail.start().complete(null);
        return tail.end();
    }

    /** Waits until {@code standby}, which receives updates in order, has answered the last one. Thread-safe. */
    CompletableFuture<Void> awaitLastUpdate(NodeDescriptor standby) {
        return lastUpdates.getOrDefault(standby.getId(), CompletableFuture.completedFuture(null));
    }

    private void scheduleTail(CompletableFuture<Void> start, long deadlineMillis) {
        loop.schedule(TAIL_DELAY_MILLIS, () -> {
            if (loop.getThreadPressure().getLevel() > 0 && loop.getUptimeMillis() < deadlineMillis) {
                scheduleTail(start, deadlineMillis);
            } else {
                start.complete(null);
            }
        });
    }

    private CompletableFuture<Void> sendTail(NodeDescriptor standby, Iterator<ByteString> tail) {
        if (!tail.hasNext() || !standbys.contains(standby)) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<Void>> sends = new ArrayList<>();
        for (int byteCount = 0; byteCount < TAIL_BATCH_BYTES && tail.hasNext(); ) {
            ByteString update = tail.next();
            byteCount += update.size();
            sends.add(channel.sendUpdate(standby, shardIndex, update));
        }
        return Futures.collectResults(sends).thenCompose(ignored -> sendTail(standby, tail));
    }
}
