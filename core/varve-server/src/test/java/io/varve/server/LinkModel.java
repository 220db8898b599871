package io.varve.server;

import io.varve.testkit.Message;
import io.varve.testkit.VirtualEnvironment;
import java.util.concurrent.TimeUnit;

/** One node's network link, with a queue for each direction that its messages and its store requests share. */
final class LinkModel {
    /** A small transfer has a connection of its own, so it waits only for the buffer of the switch. */
    private static final int MAX_SMALL_BYTES = 8 << 10;

    private static final long MAX_BUFFER_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    final class Direction {
        long byteCount;
        private long idleNanos = environment.nanoTime();

        /** Returns the time until a transfer that starts now has ended. */
        long addTransfer(int size) {
            long nowNanos = environment.nanoTime();
            byteCount += size;
            idleNanos = Math.max(idleNanos, nowNanos) + TimeUnit.SECONDS.toNanos(size) / bytesPerSecond;
            return size > MAX_SMALL_BYTES ? idleNanos - nowNanos : Math.min(idleNanos - nowNanos, MAX_BUFFER_NANOS);
        }
    }

    final Direction egress;
    final Direction ingress;
    long bytesPerSecond;

    private final VirtualEnvironment environment;

    private LinkModel(VirtualEnvironment environment, long bytesPerSecond) {
        this.environment = environment;
        this.bytesPerSecond = bytesPerSecond;
        egress = new Direction();
        ingress = new Direction();
    }

    /** Limits the link of each node that {@code cluster} has now. Reads of the store fill a link, but do not wait for it. */
    static void limitLinks(VirtualCluster cluster, long bytesPerSecond) {
        for (VirtualProcess process : cluster.processes.values()) {
            LinkModel link = new LinkModel(cluster.environment, bytesPerSecond);
            process.link = link;
            process.store.observeReads(
                    (key, object) -> link.ingress.addTransfer(object.bytes().remaining()));
        }
        cluster.extraDelayNanos = message -> transferMessage(cluster, message);
    }

    private static long transferMessage(VirtualCluster cluster, Message message) {
        int size = (message.isResponse() ? message.response() : message.request()).getSerializedSize();
        VirtualProcess source = cluster.processes.get(message.source());
        VirtualProcess destination = cluster.processes.get(message.destination());
        return Math.max(
                source == null || source.link == null ? 0 : source.link.egress.addTransfer(size),
                destination == null || destination.link == null ? 0 : destination.link.ingress.addTransfer(size));
    }
}
