package io.varve.server.routing;

import io.varve.engine.shard.Shard;
import io.varve.engine.store.CorruptObjectException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.server.security.StoreDetails;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The current destination of one shard, and the requests that wait for it to change. Thread-safe. */
public final class ShardRoute {

    /** {@code byteLoad} is the size of the requests, in units of {@link #BYTES_PER_LOAD_UNIT}. */
    public record Load(double requestCount, double byteLoad) {
        public double getTotal() {
            return requestCount + byteLoad;
        }
    }

    /** Handling this many bytes costs a leader about as much as one request. */
    public static final int BYTES_PER_LOAD_UNIT = 16 << 10;

    final WatchedValue<Destination> destination = new WatchedValue<>(Destination.UNKNOWN);
    final WatchedValue<ReadSource> readSource = new WatchedValue<>(ReadSource.UNKNOWN);

    private final int index;
    private final Shard shard;

    private final LongAdder requestCount = new LongAdder();
    private final LongAdder requestBytes = new LongAdder();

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
        if (getDestination().isLocal() && !request.hasGetLogPosition()) {
            requestCount.increment();
            requestBytes.add(request.getSerializedSize());
        }
    }

    /** Returns the requests since the previous call. */
    public Load drainLoad() {
        return new Load(
                (double) requestCount.sumThenReset(), (double) requestBytes.sumThenReset() / BYTES_PER_LOAD_UNIT);
    }

    Destination getDestination() {
        return destination.get();
    }

    /** Returns whether this node leads the shard or is taking it over. */
    public boolean isLocal() {
        return getDestination().isLocal();
    }

    /** Records why this node's last takeover failed, if the cause is a missing or corrupt object. */
    public void recordTakeover(@Nullable Throwable error) {
        takeoverFailure = error != null && Futures.unwrapCause(error) instanceof CorruptObjectException cause
                ? StoreDetails.TAKEOVER_FAILURE_PREFIX + ": " + cause.getMessage()
                : "";
    }

    public String getTakeoverFailure() {
        return takeoverFailure;
    }

    /** Sets where reads and mutations go. */
    public void setSource(ReadSource source) {
        readSource.set(source);
        destination.set(source.leader());
    }
}
