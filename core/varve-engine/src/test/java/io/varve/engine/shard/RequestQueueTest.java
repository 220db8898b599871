package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.VirtualEnvironment;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.memory.MemoryObjectStore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private static final Request COMMIT =
            Request.newBuilder().setCommit(Commit.getDefaultInstance()).build();

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private long loopDelayMillis;
    private final EventLoop busyLoop = new EventLoop() {
        @Override
        public void execute(Runnable task) {
            schedule(TimeUnit.MILLISECONDS.toNanos(loopDelayMillis), task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            return environment.schedule(delayNanos, task);
        }
    };
    private final RequestQueue queue = new RequestQueue(
            new ShardContext(
                    new StoreClient(
                            new MemoryObjectStore(),
                            environment
                                    .await(ClusterIdentity.readOrCreate(new MemoryObjectStore(), environment, 1))
                                    .format(),
                            environment),
                    new IndexCache(1 << 20, environment),
                    EngineOptions.DEFAULT,
                    "node",
                    "node:1"),
            0,
            busyLoop,
            (request, reply) -> reply.complete(Response.getDefaultInstance()));

    @Test
    void admitsBurstOnceDelayIsBelowTargetAgain() {
        submitSingleRequests(400, 5);
        assertThat(countRefusalsOfBurst()).isPositive();

        submitSingleRequests(20, 50);
        assertThat(countRefusalsOfBurst()).isZero();
    }

    private void submitSingleRequests(long delayMillis, int requestCount) {
        loopDelayMillis = delayMillis;
        IntStream.range(0, requestCount).forEach(index -> environment.await(queue.submitRequest(COMMIT)));
    }

    private int countRefusalsOfBurst() {
        int refusalCount = 0;
        for (int index = 0; index < 200; index++) {
            if (queue.findRefusal(COMMIT) == null) {
                queue.submitRequest(COMMIT);
            } else {
                refusalCount++;
            }
        }
        return refusalCount;
    }
}
