package io.varve.client.internal.call;

import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.FlowController;
import io.varve.client.internal.routing.RouteMonitor;
import io.varve.client.internal.routing.Router;
import io.varve.protocol.runtime.Environment;

/** What the {@link RetryLoop}s of one client share. */
record CallContext(
        OperationFactory.Options options,
        Environment environment,
        DeadlineQueue deadlines,
        FlowController flow,
        Router router,
        RouteMonitor routeMonitor,
        CallCounters counters) {
    /** Returns when a call that starts now times out. */
    long computeDeadline() {
        // The clock lags by up to one tick.
        return deadlines.getTimeNanos()
                + DeadlineQueue.TICK_NANOS
                + options.timeout().toNanos();
    }

    /** Returns when the call with {@code deadlineNanos} ends if it has had no effect, given what is known now. */
    long applyConnectTimeout(long deadlineNanos) {
        return router.hasConnected()
                ? deadlineNanos
                : deadlineNanos
                        - Math.max(
                                0,
                                options.timeout()
                                        .minus(options.connectTimeout())
                                        .toNanos());
    }
}
