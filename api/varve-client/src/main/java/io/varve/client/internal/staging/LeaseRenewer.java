package io.varve.client.internal.staging;

import io.varve.client.internal.call.Operation;
import io.varve.client.internal.call.OperationFactory;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.RenewTransaction;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionHandle;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Renews one lease until it is stopped, the lease is lost or the client is closed. Thread-safe. */
public final class LeaseRenewer {
    private static final int RENEWALS_PER_LEASE = 4;

    /** A re-send extends no lease if only its reply was lost, so a new renewal replaces the oldest pending one. */
    private static final int MAX_PENDING_RENEWALS = 3;

    private final OperationFactory operations;
    private final String database;
    private final RenewTransaction renewal;
    private final EventLoop eventLoop;
    private final long intervalNanos;
    private final Queue<Operation> recentRenewals = new ArrayDeque<>();
    private volatile boolean isStopped;

    public LeaseRenewer(
            OperationFactory operations,
            EventLoop eventLoop,
            String database,
            TransactionHandle handle,
            Duration lease) {
        this.operations = operations;
        this.database = database;
        this.renewal = RenewTransaction.newBuilder().setTransaction(handle).build();
        this.eventLoop = eventLoop;
        this.intervalNanos = lease.toNanos() / RENEWALS_PER_LEASE;
    }

    public void start() {
        eventLoop.schedule(intervalNanos, this::renewLease);
    }

    public void stop() {
        isStopped = true;
    }

    public Request.Builder newRequest() {
        return Request.newBuilder().setDatabase(database).setRenewTransaction(renewal);
    }

    private void renewLease() {
        if (isStopped || operations.isClosed()) {
            return;
        }
        eventLoop.schedule(intervalNanos, this::renewLease);
        if (recentRenewals.size() == MAX_PENDING_RENEWALS) {
            recentRenewals.remove().abort("A later renewal replaced this one");
        }
        Operation operation = operations.startMutation(newRequest(), null);
        recentRenewals.add(operation);
        operation.getResponse().thenAccept(this::handleResponse);
    }

    private void handleResponse(Response response) {

        switch (response.getFailure().getCode()) {
            case TRANSACTION_CLOSED, TRANSACTION_FENCED, ALREADY_COMMITTED -> stop();
            default -> {}
        }
    }
}
