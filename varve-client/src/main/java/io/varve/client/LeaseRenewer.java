package io.varve.client;

import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.RenewTransaction;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionHandle;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Renews one lease until it is stopped, the lease is lost or the client is closed. Thread-safe. */
final class LeaseRenewer {
    private static final int RENEWALS_PER_LEASE = 4;

    /** A lost renewal must not delay the next one, and an unavailable leader must not accumulate them. */
    private static final int MAX_PENDING_RENEWALS = 3;

    private final Database database;
    private final RenewTransaction renewal;
    private final EventLoop eventLoop;
    private final long intervalNanos;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile boolean isStopped;

    LeaseRenewer(Database database, TransactionHandle handle, Duration lease) {
        this.database = database;
        this.renewal = RenewTransaction.newBuilder().setTransaction(handle).build();
        this.eventLoop = database.getDispatcher().getEnvironment().newEventLoop();
        this.intervalNanos = lease.toNanos() / RENEWALS_PER_LEASE;
    }

    void start() {
        eventLoop.schedule(intervalNanos, this::renewLease);
    }

    void stop() {
        isStopped = true;
    }

    Request.Builder newRequest() {
        return Request.newBuilder().setDatabase(database.getName()).setRenewTransaction(renewal);
    }

    private void renewLease() {
        if (isStopped) {
            return;
        }
        eventLoop.schedule(intervalNanos, this::renewLease);
        if (pendingCount.get() < MAX_PENDING_RENEWALS) {
            pendingCount.incrementAndGet();
            database.getDispatcher()
                    .startMutationOperation(newRequest(), null)
                    .getResponse()
                    .thenAccept(this::handleResponse);
        }
    }

    private void handleResponse(Response response) {
        pendingCount.decrementAndGet();
        switch (response.getFailure().getCode()) {
            case TRANSACTION_CLOSED, TRANSACTION_FENCED, ALREADY_COMMITTED, ABORTED -> stop();
            default -> {}
        }
    }
}
