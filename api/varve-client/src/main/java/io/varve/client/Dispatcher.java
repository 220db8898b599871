package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The one path for reads and the one path for mutations, and the state that their calls share. */
final class Dispatcher {
    /** The settings of {@link VarveClient.Builder} that calls use. */
    record Options(
            List<String> endpoints,
            Duration timeout,
            Duration connectTimeout,
            long maxPendingBytes,
            @Nullable RequestHandler readFallback) {}

    /** An estimate of the heap that a pending call uses besides its request. */
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private final Options options;
    private final Environment environment;
    private final Executor callbackExecutor;
    private final Poller poller;
    private final Router router;
    private final RetryPolicy retryPolicy;
    private final ResendBudget resendBudget = new ResendBudget();
    private final AtomicBoolean largeBlockFlag = new AtomicBoolean();
    private final StagingBudget stagingBudget;
    private final LogPositionFetcher logPositionFetcher;
    private final ClientCounters.Recorder counters = new ClientCounters.Recorder();
    private final ShardMap shardMap;
    private final Map<Integer, Throttle> throttles = new ConcurrentHashMap<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    // Guarded by this.
    private @Nullable RetryLoop discovery;

    Dispatcher(Options options, Environment environment, Transport transport, Executor callbackExecutor) {
        this.options = options;
        this.environment = environment;
        this.callbackExecutor = callbackExecutor;
        shardMap = new ShardMap(options.endpoints());
        EventLoop eventLoop = environment.newEventLoop();
        poller = new Poller(environment);
        router = new Router(shardMap, transport, options.readFallback(), poller, eventLoop);
        retryPolicy = new RetryPolicy(environment);

        stagingBudget = new StagingBudget(options.maxPendingBytes() / 2);
        logPositionFetcher = new LogPositionFetcher(shardMap, eventLoop, this::sendWithRetries);
    }

    <T> Call<T> newCall(Call.Operation operation, Function<Response, T> decoder) {
        return new Call<>(operation, decoder, callbackExecutor);
    }

    <T> Call<T> startRead(Request request, Function<Response, T> decoder) {
        return newCall(startReadOperation(request), decoder);
    }

    Call.Operation startReadOperation(Request request) {
        RetryLoop retryLoop = newRetryLoop(request, computeDeadline());
        Response localFailure = admitCall(request, retryLoop.getResponse());
        if (localFailure == null) {
            retryLoop.start();
        } else {
            retryLoop.finish(localFailure);
        }
        return new ReadOperation(request, retryLoop);
    }

    /** Starts a mutation, under a new request id unless {@code builder} has the caller's. */
    <T> Call<T> startMutation(Request.Builder builder, Function<Response, T> decoder) {
        return newCall(startMutationOperation(builder, null), decoder);
    }

    /** {@code localFailure} is the caller's reason, if any, why the request must not be sent. */
    Call.Operation startMutationOperation(Request.Builder builder, @Nullable Response localFailure) {
        // A fence does not supersede a resolve, so that needs no log position.
        return startMutationOperation(
                builder, localFailure, !builder.getRequestId().isEmpty(), builder.hasResolve());
    }

    /**
     * Starts a mutation, and gives {@code builder} a new request id if it has none.
     *
     * @param hasCallerId whether an earlier call may have sent the request id
     * @param hasLogPosition whether {@code builder} has the log position from the start of its job (R10)
     */
    Call.Operation startMutationOperation(
            Request.Builder builder, @Nullable Response localFailure, boolean hasCallerId, boolean hasLogPosition) {
        Request request =
                (builder.getRequestId().isEmpty() ? builder.setRequestId(generateRequestId()) : builder).build();
        MutationOperation operation = new MutationOperation(this, request, hasCallerId);
        operation.start(
                localFailure == null ? admitCall(request, operation.getResponse()) : localFailure, hasLogPosition);
        return operation;
    }

    /** Reserves memory for {@code request} until {@code response} completes, or returns why it must not be sent. */
    private @Nullable Response admitCall(Request request, CompletableFuture<Response> response) {
        counters.calls.increment();
        Response violation = findViolation(request);
        // A batch has waited for the staging budget. Refusing it here would fail its whole import.
        if (violation != null || request.hasStageBatch()) {
            return violation;
        }
        long byteCount = (long) request.getSerializedSize() + CALL_OVERHEAD_BYTES;
        long previousBytes = pendingBytes.getAndAdd(byteCount);
        response.thenRun(() -> pendingBytes.addAndGet(-byteCount));
        while (previousBytes >= options.maxPendingBytes() && !Requests.hasReservedCapacity(request)) {
            Response failure = Failures.newResponse(
                    FailureCode.OVERLOADED,
                    "Pending calls of this client hold " + previousBytes + " bytes; maxPendingBytes is "
                            + options.maxPendingBytes());
            if (!evictWaitingCall(failure)) {
                return failure;
            }
            previousBytes = pendingBytes.get() - byteCount;
        }
        return null;
    }

    /** The backlog of an overloaded shard must not fail reads, or calls to other shards. */
    private boolean evictWaitingCall(Response failure) {
        return throttles.values().stream()
                .max(Comparator.comparingInt(Throttle::getEvictableCount))
                .map(throttle -> throttle.evictOldestCall(failure))
                .orElse(false);
    }

    static @Nullable Response findViolation(Request request) {
        try {
            RequestValidator.validateRequest(request);
            return null;
        } catch (IllegalArgumentException e) {
            return Failures.newResponse(FailureCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<Response> sendWithRetries(Request request) {
        RetryLoop retryLoop = newRetryLoop(request, computeDeadline());
        retryLoop.start();
        return retryLoop.getResponse();
    }

    RetryLoop newRetryLoop(Request request, long deadlineNanos) {
        return new RetryLoop(this, router, retryPolicy, request, deadlineNanos);
    }

    /** Returns the throttle of the request's shard, or null unless it is a mutation without reserved capacity. */
    @Nullable
    Throttle findThrottle(Request request) {
        if (Requests.getKind(request) != Requests.Kind.MUTATION || Requests.hasReservedCapacity(request)) {
            return null;
        }
        return throttles.computeIfAbsent(
                shardMap.getShard(request),
                shard -> new Throttle(poller, options.timeout().toNanos()));
    }

    CompletableFuture<Response> fetchLogPosition(String database) {
        return logPositionFetcher.fetchLogPosition(database);
    }

    boolean hasConnected() {
        return router.hasConnected();
    }

    /**
     * Finds a live node, with one request for all waiting calls. The first connection of a process is slow enough to
     * look like a silent node, and a mutation sent on it would be re-sent to every endpoint.
     */
    CompletableFuture<Response> discoverCluster() {
        RetryLoop retryLoop;
        synchronized (this) {
            if (discovery != null && !discovery.getResponse().isDone()) {
                return discovery.getResponse();
            }
            retryLoop = newRetryLoop(Router.STATUS_REQUEST, computeDeadline());
            discovery = retryLoop;
        }
        retryLoop.start();
        return retryLoop.getResponse();
    }

    String generateRequestId() {
        return RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                .toString();
    }

    long computeDeadline() {
        // The poller's clock lags by up to one interval.
        return poller.getTimeNanos() + Poller.INTERVAL_NANOS + options.timeout().toNanos();
    }

    boolean isConnectTimeoutExceeded(long deadlineNanos) {
        return !router.hasConnected()
                && poller.getTimeNanos()
                        >= deadlineNanos
                                - options.timeout().toNanos()
                                + options.connectTimeout().toNanos();
    }

    Duration getTimeout() {
        return options.timeout();
    }

    Environment getEnvironment() {
        return environment;
    }

    /** Is set once {@link Snapshot#readBlockAsync} has read a large block. */
    AtomicBoolean getLargeBlockFlag() {
        return largeBlockFlag;
    }

    ResendBudget getResendBudget() {
        return resendBudget;
    }

    StagingBudget getStagingBudget() {
        return stagingBudget;
    }

    Poller getPoller() {
        return poller;
    }

    void recordResend() {
        counters.resends.increment();
    }

    void recordOutcome(Response response) {
        if (response.getReplayed()) {
            counters.replayedResults.increment();
        }
        if (response.hasFailure() && response.getFailure().getOutcomeClass() == OutcomeClass.UNCERTAIN) {
            counters.uncertainOutcomes.increment();
        }
    }

    ClientCounters getCounters() {
        return counters.getCounters();
    }
}
