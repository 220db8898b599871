package io.varve.server.routing;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.CreditRequest;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients when to send their large mutations. Thread-safe. See journal/credits.md.
 *
 * <p>Shedding a mutation costs a node the receipt of its blocks, and the window of a client that sends one commit a second limits
 * nothing. So a client asks for a <em>credit</em> before it re-sends a large mutation, and before any while this node has a queue.
 * Such requests wait in a {@link CreditQueue}. The backlog thus stays in the clients, and costs the node no bytes.
 *
 * <p>Invariant: a credit is granted only while earlier ones, but for those of one other shard, hold less than the limit. Each holds its size until its mutation has a
 * response, or expires unused. The limit grows with each prompt response, and shrinks with each one that waited for a CPU or was shed.
 *
 * <p>Credits affect only time. A mutation without one passes, and the node's other queues shed it if they must.
 */
final class CreditGate {
    /** A successor receives the backlog of a failover in a few round trips, but not all at once. */
    private static final long INITIAL_LIMIT_BYTES = 16 << 20;

    private static final long MIN_LIMIT_BYTES = 512 << 10;

    /** A host that withholds CPU time makes responses late at any load, so only sheds reduce the limit below an ordinary leader's need. */
    private static final long MIN_LATE_LIMIT_BYTES = 4 << 20;

    /** After this time without a queue, the limit no longer describes the node. */
    private static final long LIMIT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Below the delay from which the node's queues shed. */
    private static final long MAX_PROMPT_DELAY_MILLIS = 30;

    /** The client may have got the answer to an earlier attempt, and then sends nothing. */
    private static final long CREDIT_EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A shed is quick, so its credit would otherwise be granted, used and shed again hundreds of times a second. */
    private static final long SHED_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Lets the response to the mutation in progress reach its client first. */
    private static final long DUPLICATE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final Response GRANT =
            Response.newBuilder().setLogStatus(LogStatus.getDefaultInstance()).build();
    private static final Response BUSY_GRANT =
            GRANT.toBuilder().setRequiresCredit(true).build();
    private static final Response REFUSAL =
            Failures.newOverloadResponse("More large requests wait for the node than it can serve");

    private record Waiter(int shard, CreditRequest request, long expiryNanos, CompletableFuture<Response> response) {}

    private record Credit(int shard, long byteCount, long expiryNanos) {}

    private final Environment environment;
    private final EventLoop eventLoop;
    private final LongSupplier linkLimit;
    private final LongSupplier threadWaitNanos;
    private final Map<String, CompletableFuture<Response>> mutationsById = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final CreditQueue<Waiter> waiters = new CreditQueue<>();

    @GuardedBy("this")
    private final Map<String, Credit> unusedCreditsById = new HashMap<>();

    @GuardedBy("this")
    private long limitBytes = INITIAL_LIMIT_BYTES;

    @GuardedBy("this")
    private long lastQueueNanos;

    @GuardedBy("this")
    private boolean isSweepScheduled;

    private volatile boolean hasQueue;

    /** {@code linkLimit} bounds the limit while the link is saturated, which no response shows. */
    CreditGate(Environment environment, LongSupplier linkLimit, LongSupplier threadWaitNanos) {
        this.environment = environment;
        this.linkLimit = linkLimit;
        this.threadWaitNanos = threadWaitNanos;
        eventLoop = environment.newEventLoop();
        lastQueueNanos = environment.nanoTime();
    }

    /** Completes when the caller should send its mutation, or with {@code OVERLOADED} after {@link Requests#MAX_CREDIT_WAIT_NANOS}. */
    CompletableFuture<Response> awaitCredit(int shard, String database, CreditRequest request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Waiter waiter = new Waiter(shard, request, environment.nanoTime() + Requests.MAX_CREDIT_WAIT_NANOS, response);
        CompletableFuture<Response> original = mutationsById.get(request.getRequestId());
        if (original == null) {
            addWaiter(database, waiter);
            return response;
        }
        // A copy would only wait for the original. If that succeeds, the client needs no credit unless the reply is
        // lost.
        response.thenRun(eventLoop.schedule(Requests.MAX_CREDIT_WAIT_NANOS, () -> response.complete(REFUSAL))::cancel);
        original.whenComplete((result, error) -> eventLoop.schedule(DUPLICATE_DELAY_NANOS, () -> {
            if (error == null && !result.hasFailure()) {
                response.complete(GRANT);
            } else if (!response.isDone()) {
                addWaiter(database, waiter);
            }
        }));
        return response;
    }

    /** Runs {@code execution} at once, and accounts for it if {@code request} is a large mutation. */
    CompletableFuture<Response> trackRequest(Request request, Supplier<CompletableFuture<Response>> execution) {
        if (!Requests.usesCredit(request)) {
            return execution.get();
        }
        String id = request.getRequestId();
        CompletableFuture<Response> result = execution.get();
        Credit credit = useCredit(id);
        mutationsById.put(id, result);
        return result.whenComplete((response, error) -> {
                    mutationsById.remove(id, result);
                    if (credit != null) {
                        returnCredit(credit, response);
                    }
                })
                .thenApply(response ->
                        hasQueue ? response.toBuilder().setRequiresCredit(true).build() : response);
    }

    private void addWaiter(String database, Waiter waiter) {
        synchronized (this) {
            if (!hasQueue && environment.nanoTime() - lastQueueNanos > LIMIT_EXPIRY_NANOS) {
                limitBytes = INITIAL_LIMIT_BYTES;
            }
            waiters.addEntry(waiter.shard(), database, waiter);
        }
        grantCredits();
    }

    private synchronized @Nullable Credit useCredit(String requestId) {
        return unusedCreditsById.remove(requestId);
    }

    private void returnCredit(Credit credit, @Nullable Response response) {
        boolean isShed = response == null || Failures.hasCode(response, FailureCode.OVERLOADED);
        boolean isLate = response != null
                && Math.max(response.getQueueDelayMs(), TimeUnit.NANOSECONDS.toMillis(threadWaitNanos.getAsLong()))
                        > MAX_PROMPT_DELAY_MILLIS;
        synchronized (this) {
            // A limit that grew while no request waited would not hold back a burst.
            if (hasQueue || isShed) {
                if (isShed) {
                    limitBytes -= 2 * credit.byteCount();
                } else {
                    limitBytes += (isLate && limitBytes > MIN_LATE_LIMIT_BYTES ? -1 : 1) * credit.byteCount() / 2;
                }
                lastQueueNanos = environment.nanoTime();
            }
        }
        if (isShed) {
            eventLoop.schedule(SHED_HOLD_NANOS, () -> freeCredit(credit));
        } else {
            freeCredit(credit);
        }
    }

    private void freeCredit(Credit credit) {
        synchronized (this) {
            waiters.addCreditedBytes(credit.shard(), -credit.byteCount());
        }
        grantCredits();
    }

    private void grantCredits() {
        List<Waiter> granted = new ArrayList<>();
        synchronized (this) {
            limitBytes = Longs.constrainToRange(
                    limitBytes, MIN_LIMIT_BYTES, Math.max(MIN_LIMIT_BYTES, linkLimit.getAsLong()));
            for (Waiter waiter = waiters.pollNext(limitBytes); waiter != null; waiter = waiters.pollNext(limitBytes)) {
                Credit credit = new Credit(
                        waiter.shard(),
                        Integer.toUnsignedLong(waiter.request().getByteCount()),
                        environment.nanoTime() + CREDIT_EXPIRY_NANOS);
                Credit replaced = unusedCreditsById.put(waiter.request().getRequestId(), credit);
                waiters.addCreditedBytes(credit.shard(), credit.byteCount());
                if (replaced != null) {
                    waiters.addCreditedBytes(replaced.shard(), -replaced.byteCount());
                }
                granted.add(waiter);
            }
            hasQueue = !waiters.isEmpty();
            scheduleSweep();
        }
        granted.forEach(waiter -> waiter.response().complete(hasQueue ? BUSY_GRANT : GRANT));
    }

    @GuardedBy("this")
    private void scheduleSweep() {
        if (!isSweepScheduled && !(waiters.isEmpty() && unusedCreditsById.isEmpty())) {
            isSweepScheduled = true;
            eventLoop.schedule(SWEEP_INTERVAL_NANOS, this::sweepExpired);
        }
    }

    private void sweepExpired() {
        List<Waiter> refused;
        synchronized (this) {
            long nowNanos = environment.nanoTime();
            for (Iterator<Credit> credits = unusedCreditsById.values().iterator(); credits.hasNext(); ) {
                Credit credit = credits.next();
                if (nowNanos - credit.expiryNanos() >= 0) {
                    waiters.addCreditedBytes(credit.shard(), -credit.byteCount());
                    credits.remove();
                }
            }
            refused = waiters.removeExpired(waiter -> nowNanos - waiter.expiryNanos() >= 0);
            isSweepScheduled = false;
        }
        refused.forEach(waiter -> waiter.response().complete(REFUSAL));
        grantCredits();
    }
}
