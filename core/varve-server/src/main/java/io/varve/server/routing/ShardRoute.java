package io.varve.server.routing;

import io.varve.engine.shard.Shard;
import io.varve.engine.store.CorruptObjectException;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.server.security.StoreDetails;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The current destination of one shard, and the requests that wait for it to change. Thread-safe. */
public final class ShardRoute {
    /**
     * How reads are answered without the leader.
     *
     * @param standbyAddress is empty if no standby responds, or if this node has a current copy of the log itself
     * @param isLeaderUnresponsive whether a probe of the leader is overdue, so that reads should not wait for it
     */
    public record ReadFallback(String standbyAddress, boolean isLeaderUnresponsive) {}

    /** Handling this many bytes costs a leader about as much as one request. */
    private static final int BYTES_PER_LOAD_UNIT = 16 << 10;

    private final int index;
    private final Shard shard;
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private final LongAdder loadBytes = new LongAdder();
    private volatile Destination destination = Destination.UNKNOWN;
    private volatile ReadFallback readFallback = new ReadFallback("", false);
    private volatile String takeoverFailure = "";

    public ShardRoute(int index, Shard shard) {
        this.index = index;
        this.shard = shard;
    }

    int getIndex() {
        return index;
    }

    public Shard getShard() {
        return shard;
    }

    /** Counts {@code request} if this node leads the shard. The log position is answered from memory. */
    void recordLoad(Request request) {
        if (destination.isLocal() && !request.hasGetLogPosition()) {
            loadBytes.add((long) BYTES_PER_LOAD_UNIT + request.getSerializedSize());
        }
    }

    /** Returns the requests since the previous call, plus one for each 16 KiB of them. */
    public double drainLoad() {
        return (double) loadBytes.sumThenReset() / BYTES_PER_LOAD_UNIT;
    }

    Destination getDestination() {
        return destination;
    }

    ReadFallback getReadFallback() {
        return readFallback;
    }

    public void setReadFallback(ReadFallback fallback) {
        readFallback = fallback;
    }

    /** Records why this node's last takeover failed, if the cause is a missing or corrupt object. */
    public void recordTakeover(@Nullable Throwable error) {
        takeoverFailure = error != null && Futures.unwrapCause(error) instanceof CorruptObjectException cause
                ? StoreDetails.TAKEOVER_FAILURE_PREFIX + ": " + cause.getMessage()
                : "";
    }

    String getTakeoverFailure() {
        return takeoverFailure;
    }

    public void setDestination(Destination newDestination) {
        List<Runnable> dueListeners;
        synchronized (this) {
            if (newDestination.equals(destination)) {
                return;
            }
            destination = newDestination;
            dueListeners = List.copyOf(listeners);
            listeners.clear();
        }
        dueListeners.forEach(Runnable::run);
    }

    /** Runs {@code listener} once, as soon as the destination is not {@code current}. It must return quickly. */
    Cancellable awaitChange(Destination current, Runnable listener) {
        synchronized (this) {
            if (current.equals(destination)) {
                listeners.add(listener);
                return () -> removeListener(listener);
            }
        }
        listener.run();
        return () -> {};
    }

    private synchronized void removeListener(Runnable listener) {
        listeners.remove(listener);
    }
}
