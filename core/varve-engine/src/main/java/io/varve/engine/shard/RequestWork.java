package io.varve.engine.shard;

import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.flow.QueuedWork;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request on its shard's event loop. */
abstract class RequestWork extends QueuedWork {
    final Request request;
    final ShardRole role;
    final CompletableFuture<Response> reply = new CompletableFuture<>();

    RequestWork(AdmissionQueue queue, ShardRole role, Request request) {
        super(queue, Requests.getOwner(request), Requests.getTimeoutNanos(request));
        this.role = role;
        this.request = request;
    }

    /** Sheds the request or queues its first turn. Any thread may call this, so shedding costs the event loop nothing. */
    final CompletableFuture<Response> submit() {
        Response shedResponse = findShedResponse();
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        CompletableFuture<Response> result =
                request.hasReadBlock() ? reply.thenApply(this::locateUnflushedBlock) : reply;
        execute(this::runFirstTurn);
        return result;
    }

    /** A located block is durable, so the replica has its section or a root that covers it. */
    private Response locateUnflushedBlock(Response response) {
        if (!response.hasLocatedBlock()) {
            return response;
        }
        LocatedBlock block = response.getLocatedBlock();
        return response.toBuilder()
                .setLocatedBlock(block.toBuilder()
                        .setLocation(role.useReplica().getUnflushedBlocks().locateBlock(block.getLocation())))
                .build();
    }

    final @Nullable Response findShedResponse() {
        return Requests.isSheddable(request)
                ? getQueue().findShedResponse(Requests.getOwner(request), getLane())
                : null;
    }

    /** Starts the work that completes {@link #reply}. */
    abstract void start();

    private void runFirstTurn() {
        try {
            start();
        } catch (RuntimeException e) {
            reply.complete(Operations.describeError(e));
        }
    }

    @Override
    public final void addCleanup(Runnable cleanup) {
        reply.thenRun(cleanup);
    }

    @Override
    protected final void onDeadlineExceeded() {
        reply.complete(DEADLINE_RESPONSE);
    }
}
