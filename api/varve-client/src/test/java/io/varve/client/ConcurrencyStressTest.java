package io.varve.client;

import static com.google.common.base.Preconditions.checkState;

import io.varve.client.internal.call.MutationOperation;
import io.varve.client.internal.call.OperationFactory;
import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.routing.InProcessTransport;
import io.varve.client.internal.routing.Router;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jetbrains.lincheck.datastructures.Operation;
import org.jetbrains.lincheck.datastructures.StressOptions;
import org.jetbrains.lincheck.datastructures.Validate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lincheck runs random sequences of the operations below on several threads, and validates the client after each. */
@Tag("slow")
public class ConcurrencyStressTest {
    private static final Response SHED = ScriptedCluster.newFailure(FailureCode.OVERLOADED);
    private static final int MAX_DRAIN_TICK_COUNT = 40;

    private record Attempt(String requestId, CompletableFuture<Response> response) {}

    private final ManualEnvironment environment = new ManualEnvironment();
    private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
    private final Queue<MutationOperation> commits = new ConcurrentLinkedQueue<>();
    private final OperationFactory operations;

    public ConcurrencyStressTest() {
        Duration timeout = Duration.ofSeconds(60);
        operations = new OperationFactory(
                new OperationFactory.Options(
                        List.of("node:1"), timeout, timeout, Long.MAX_VALUE, Duration.ZERO, null, ""),
                environment,
                new InProcessTransport(this::handleRequest));
        operations.startRead(Router.STATUS_REQUEST);
        // The scenarios start with a full window and waiting calls.
        startCommit();
        shedAttempt();
        for (int count = 0; count < 5; count++) {
            startCommit();
        }
    }

    @Test
    void everyCallEndsAndOnlyUnadmittedCallsAreRejected() {
        new StressOptions()
                .threads(3)
                .actorsBefore(0)
                .actorsPerThread(3)
                .actorsAfter(0)
                .iterations(60)
                .invocationsPerIteration(1000)
                .minimizeFailedScenario(false)
                .check(getClass());
    }

    @Operation
    public final void startCommit() {
        commits.add(operations.startMutation(
                Request.newBuilder().setDatabase("acme").setCommit(Commit.getDefaultInstance()), null));
    }

    @Operation
    public final void shedAttempt() {
        answerAttempt(SHED);
    }

    @Operation
    public void acknowledgeAttempt() {
        answerAttempt(ScriptedCluster.newReceipt(1));
    }

    @Operation
    public void abortWaitingCall() {
        commits.stream().skip(4).limit(1).forEach(commit -> commit.abort("Cancelled"));
    }

    @Operation(nonParallelGroup = "event loop")
    public void runTick() {
        environment.runTick();
    }

    @Operation(runOnce = true)
    public void closeClient() {
        operations.close();
    }

    /** A lost timer, wake-up or permit leaves a call pending. */
    @Validate
    public void validateOutcomes() {
        for (int count = 0; count < MAX_DRAIN_TICK_COUNT && !operations.isClosed(); count++) {
            acknowledgeAttempt();
            runTick();
        }
        for (MutationOperation commit : commits) {
            checkState(commit.getResponse().isDone(), "A call is still pending");
            boolean isRejected =
                    commit.getResponse().join().getFailure().getOutcomeClass() == OutcomeClass.NOT_ADMITTED;
            boolean mayBeAdmitted = attempts.stream()
                    .anyMatch(attempt ->
                            attempt.requestId().equals(commit.getRequest().getRequestId())
                                    && !SHED.equals(attempt.response().getNow(null)));
            checkState(!(isRejected && mayBeAdmitted), "A rejected call has an attempt that was not shed");
        }
    }

    private void answerAttempt(Response response) {
        for (Attempt attempt : attempts) {
            if (attempt.response().complete(response)) {
                return;
            }
        }
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        if (request.hasCommit()) {
            attempts.add(new Attempt(request.getRequestId(), response));
        } else {
            response.complete(Response.newBuilder()
                    .setCluster(ClusterDescriptor.getDefaultInstance())
                    .build());
        }
        return response;
    }

    /** Runs tasks only when a scenario says so. */
    private static final class ManualEnvironment implements Environment, EventLoop {
        private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
        private final AtomicLong timeNanos = new AtomicLong();

        void runTick() {
            timeNanos.addAndGet(DeadlineQueue.TICK_NANOS);
            for (int count = tasks.size(); count > 0; count--) {
                tasks.remove().run();
            }
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public long nanoTime() {
            return timeNanos.get();
        }

        @Override
        public long currentTimeMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public RandomGenerator getRandom() {
            return ThreadLocalRandom.current();
        }

        @Override
        public EventLoop newEventLoop() {
            return this;
        }

        @Override
        public Executor getBackgroundExecutor() {
            return this;
        }
    }
}
