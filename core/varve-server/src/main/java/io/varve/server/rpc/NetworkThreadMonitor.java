package io.varve.server.rpc;

import io.varve.protocol.LoadShedder;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long one network thread needs to visit its readable connections. With many connections that time delays
 * probes, although no shard has a queue. Confined to the thread.
 */
final class NetworkThreadMonitor {
    private final Executor eventLoop;
    private final LongSupplier nanoClock;
    private final LoadShedder shedder = new LoadShedder("A network thread of the node", LoadShedder.LOCAL_TARGET_NANOS);
    private boolean isMeasuring;

    NetworkThreadMonitor(Executor eventLoop, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.eventLoop = eventLoop;
    }

    /** Returns the response that refuses {@code request}, or null. */
    @Nullable
    Response findRefusal(Request request) {
        if (!isMeasuring) {
            isMeasuring = true;
            long startNanos = nanoClock.getAsLong();
            // Tasks run after all readable connections.
            eventLoop.execute(() -> {
                isMeasuring = false;
                shedder.recordDelay(startNanos, 1, nanoClock.getAsLong());
            });
        }
        return shedder.findRefusal(request, 1, ThreadLocalRandom::current);
    }
}
