package io.varve.server.routing;

import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.jspecify.annotations.Nullable;

/** Decides whether a stage starts its work on a request. */
final class Admission {
    private Admission() {}

    /** Asks the shard too, so that no work is spent on a request that it would shed. */
    static @Nullable Response findShedResponse(
            FlowControl flowControl, ShardRoute route, Request request, QueuedWork.Lane lane) {
        Response response = flowControl.workerQueue().findShedResponse(Requests.getOwner(request), lane);
        return response == null ? route.getShard().findShedResponse(request) : response;
    }
}
