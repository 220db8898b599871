package io.varve.server.rpc;

import io.varve.engine.flow.UsageMeter;
import io.varve.protocol.Failures;
import io.varve.protocol.LoadShedder;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long one network thread needs to visit its readable connections. With many connections that time delays
 * probes, although no shard has a queue. Confined to the thread.
 */
final class NetworkThreadMonitor {
    private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;
    private static final Response LATE_RESPONSE =
            Failures.newOverloadResponse("The database sends more than its share of an overloaded network thread");

    private final Executor eventLoop;
    private final LongSupplier nanoClock;
    private final ThreadPressure threadPressure;
    private final LoadShedder shedder = new LoadShedder();
    private final UsageMeter usage;
    private boolean isMeasuring;

    NetworkThreadMonitor(Executor eventLoop, LongSupplier nanoClock, ThreadPressure threadPressure) {
        this.threadPressure = threadPressure;
        this.nanoClock = nanoClock;
        this.eventLoop = eventLoop;
        usage = new UsageMeter(nanoClock);
    }

    /** Returns the response that sheds {@code request}, or null. */
    @Nullable
    Response findShedResponse(Request request, Function<Request, String> ownerFinder) {
        if (!isMeasuring) {
            isMeasuring = true;
            long startNanos = nanoClock.getAsLong();
            // Tasks run after all readable connections.
            eventLoop.execute(() -> {
                isMeasuring = false;
                long nowNanos = nanoClock.getAsLong();
                shedder.recordDelay(startNanos, 1, nowNanos);
                threadPressure.recordWait(ThreadPressure.Source.NETWORK, nowNanos - startNanos);
            });
        }
        if (!shedder.isOverloaded() || !Requests.isSheddable(request)) {
            return null;
        }
        String owner = ownerFinder.apply(request);
        usage.recordBytes(owner, REQUEST_OVERHEAD_BYTES + (long) request.getSerializedSize());
        return !usage.isBelowMean(owner) && shedder.shouldShed(1, ThreadLocalRandom::current) ? LATE_RESPONSE : null;
    }
}
