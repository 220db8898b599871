package io.varve.client.internal.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.FlowController;
import io.varve.client.internal.flow.PendingMemory;
import io.varve.client.internal.routing.RouteMonitor;
import io.varve.client.internal.routing.Router;
import io.varve.client.internal.routing.ShardMap;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Transport;
import io.varve.protocol.UploaderHints;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts every read and every mutation of one client. Thread-safe. */
public final class OperationFactory {
    /** The settings of the client's builder that calls use. */
    public record Options(
            List<String> endpoints,
            Duration timeout,
            Duration connectTimeout,
            long maxPendingBytes,
            Duration maxBlockTime,
            @Nullable RequestHandler readFallback,
            String clusterId) {}

    /** A node never sheds a resolve, so without a limit the resolves of shed commits would displace the other commits. */
    private static final int MAX_SHED_RESOLVE_COUNT = 128;

    private static final int MAX_WAITING_RESOLVE_COUNT = 8192;

    private final CallContext context;
    private final LogPositionFetcher logPositionFetcher;
    private final ConcurrencyLimiter shedResolveLimiter;
    private final StartingRuns startingRuns = new StartingRuns();

    @GuardedBy("this")
    private @Nullable RetryLoop discovery;

    public OperationFactory(Options options, Environment environment, Transport transport) {
        DeadlineQueue deadlines = new DeadlineQueue(environment);
        ShardMap shardMap = new ShardMap(options.endpoints());
        EventLoop eventLoop = environment.newEventLoop();
        Router router = new Router(
                shardMap,
                new UploaderHints(environment::nanoTime),
                transport,
                options.readFallback(),
                options.clusterId(),
                deadlines,
                eventLoop);
        context = new CallContext(
                options,
                environment,
                deadlines,
                new FlowController(
                        deadlines, new PendingMemory(environment, options.maxPendingBytes(), options.maxBlockTime())),
                router,
                new RouteMonitor(router, deadlines),
                new CallCounters());
        logPositionFetcher = new LogPositionFetcher(shardMap, eventLoop, this::sendWithRetries);
        shedResolveLimiter = new ConcurrencyLimiter(MAX_SHED_RESOLVE_COUNT, eventLoop);
    }

    public Operation startRead(Request request) {
        RetryLoop retryLoop = new RetryLoop(context, request);
        Response localFailure = admitCall(request, retryLoop.getResponse());
        if (localFailure == null) {
            retryLoop.start();
        } else {
            retryLoop.completeResponse(localFailure);
        }
        return retryLoop;
    }

    /** {@code localFailure} is the caller's reason, if any, why the request must not be sent. */
    public MutationOperation startMutation(Request.Builder builder, @Nullable Response localFailure) {
        // A fence does not supersede a resolve, so that needs no log position.
        return startMutation(
                builder,
                localFailure,
                !builder.getRequestId().isEmpty(),
                builder.hasResolve() ? null : beginRun(builder.getDatabase(), builder.getIdempotencyKey()));
    }

    /**
     * Starts a mutation, and gives {@code builder} a new request id if it has none.
     *
     * @param hasCallerId whether an earlier call may have sent the request id
     * @param origin null if {@code builder} has the log position from the start of its job (R10)
     */
    public MutationOperation startMutation(
            Request.Builder builder, @Nullable Response localFailure, boolean hasCallerId, @Nullable RunOrigin origin) {

        Request request = (builder.getRequestId().isEmpty()
                        ? builder.setRequestId(
                                generateRequestId(!builder.getIdempotencyKey().isEmpty())
                                        .toString())
                        : builder)
                .setClientTimeMs(context.environment().currentTimeMillis())
                .build();
        MutationOperation operation = new MutationOperation(this, context, request, hasCallerId);
        operation.start(localFailure == null ? admitCall(request, operation.getMemoryRelease()) : localFailure, origin);
        return operation;
    }

    /** Returns the origin of a run that begins now. {@code idempotencyKey} may be empty. */
    public RunOrigin beginRun(String database, String idempotencyKey) {
        return new RunOrigin(
                context.environment().nanoTime(),
                idempotencyKey.isEmpty() ? 0 : startingRuns.getKnownFence(database, idempotencyKey));
    }

    /** Converts {@code origin} to the clock of the shard that has sent {@code status}. */
    public Optional<RunStart> computeRunStart(RunOrigin origin, LogStatus status) {
        return origin.computeStart(status, context.environment().nanoTime());
    }

    /** Returns a new id, which names the cluster if the client knows it. */
    public RequestId generateRequestId() {
        Environment environment = context.environment();
        return addClusterId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom()));
    }

    /** Like {@link #generateRequestId()}, for a call that has an idempotency key or not. */
    public RequestId generateRequestId(boolean hasKey) {
        return hasKey ? generateRequestId().toKeyedId() : generateRequestId();
    }

    /** Returns {@code id} with the cluster's id, once the client knows it. Only this client may have sent {@code id}. */
    public RequestId addClusterId(RequestId id) {
        return id.withClusterId(context.router().getClusterId());
    }

    public StartingRuns getStartingRuns() {
        return startingRuns;
    }

    public CallCounters getCounters() {
        return context.counters();
    }

    /** Returns the time on the clock of timeouts, which omits pauses of the process. */
    public long getTimeNanos() {
        return context.deadlines().getTimeNanos();
    }

    public boolean isClosed() {
        return context.deadlines().isClosed();
    }

    /** Aborts pending and future operations. */
    public void close() {
        context.deadlines().close();
    }

    /** Returns why {@code request} must not be sent, or null. */
    private @Nullable Response admitCall(Request request, CompletableFuture<?> memoryRelease) {
        context.counters().calls().increment();
        Response violation = findViolation(request);
        // A batch has waited for the staging budget. Refusing it here would fail its whole import.
        return violation != null || request.hasStageBatch()
                ? violation
                : context.flow().reserveMemory(request, memoryRelease);
    }

    static @Nullable Response findViolation(Request request) {
        try {
            RequestValidator.validateArguments(request);
            return null;
        } catch (IllegalArgumentException e) {
            return Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<Response> sendWithRetries(Request request) {
        RetryLoop retryLoop = new RetryLoop(context, request);
        retryLoop.start();
        return retryLoop.getResponse();
    }

    CompletableFuture<Response> fetchLogPosition(String database, String idempotencyKey) {
        return startingRuns.awaitPosition(database, idempotencyKey, logPositionFetcher.fetchLogPosition(database));
    }

    boolean hasResolveBacklog() {
        return shedResolveLimiter.countWaitingTasks() >= MAX_WAITING_RESOLVE_COUNT;
    }

    /** Starts the resolve of a shed commit when few others are in flight. It times out while it waits, too. */
    void startShedResolve(RetryLoop step) {
        step.startDeadlineTimer();
        shedResolveLimiter.submit(() -> {
            step.start();
            return step.getResponse();
        });
    }

    /**
     * Finds a live node, with one request for all waiting calls. The first connection of a process is slow enough to
     * look like an unresponsive node, and a mutation sent on it would be re-sent to every endpoint.
     */
    CompletableFuture<Response> discoverCluster() {
        RetryLoop retryLoop;
        synchronized (this) {
            if (discovery != null && !discovery.getResponse().isDone()) {
                return discovery.getResponse();
            }
            retryLoop = new RetryLoop(context, Router.STATUS_REQUEST);
            discovery = retryLoop;
        }
        retryLoop.start();
        return retryLoop.getResponse();
    }
}
