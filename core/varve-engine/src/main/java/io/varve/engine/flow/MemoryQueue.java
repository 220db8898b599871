package io.varve.engine.flow;

import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Grants the memory of one stage in arrival order, to work that cannot be shed. One account at a time may be overdrawn,
 * so work that is larger than the stage still runs (journal/bugs/bug-unbounded-memory.md). Thread-safe.
 */
public final class MemoryQueue {
    /** A release in another stage notifies no waiter. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int RESERVE_DIVISOR = 16;

    private record Waiter(Account account, long byteCount, EventLoop eventLoop, CompletableFuture<Void> granted) {}

    private final MemoryPool pool;
    private final Stage stage;
    private final List<Runnable> evictors = new CopyOnWriteArrayList<>();

    // Guarded by this, as are the fields of the accounts.
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private @Nullable Account overdrawnAccount;
    private boolean isPollScheduled;

    /** What the accounts hold that are small enough for the reserve. */
    private long reserveUsedBytes;

    MemoryQueue(MemoryPool pool, Stage stage) {
        this.pool = pool;
        this.stage = stage;
    }

    public Account newAccount() {
        return new Account();
    }

    /** Runs {@code step} on {@code eventLoop}, the caller's, and reserves {@code byteCount} until its future completes. */
    public <T> CompletableFuture<T> runStep(long byteCount, EventLoop eventLoop, Supplier<CompletableFuture<T>> step) {
        Account account = newAccount();
        return account.awaitBytes(byteCount, eventLoop)
                .thenCompose(ignored -> step.get())
                .whenComplete((result, error) -> account.addBytes(-byteCount));
    }

    /** Calls {@code evictor}, which releases memory that is not in use, on any thread and repeatedly while work waits. */
    public void addEvictor(Runnable evictor) {
        evictors.add(evictor);
    }

    public synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    /** Small accounts pass a waiter, and ignore an overdraft, so that one large step does not stop all others. */
    private boolean tryGrant(Account account, long byteCount, boolean hasEarlierWaiter) {
        long freeBytes = computeAvailableBytes(0);
        boolean isGranted = account.equals(overdrawnAccount)
                || (!hasEarlierWaiter && byteCount <= freeBytes)
                || fitsReserve(account, byteCount)
                || (account.heldBytes + byteCount <= MemoryPool.SMALL_OWNER_BYTES
                        && byteCount
                                <= computeAvailableBytes(overdrawnAccount == null ? 0 : overdrawnAccount.heldBytes));
        if (!isGranted && !hasEarlierWaiter && overdrawnAccount == null && (freeBytes >= 0 || isDeadlocked(account))) {
            overdrawnAccount = account;
            isGranted = true;
        }
        if (isGranted) {
            account.recordBytes(byteCount);
        }
        return isGranted;
    }

    /**
     * Returns what the stage could still grant without {@code excludedBytes} of its use. Maintenance holds no more than stays
     * free, because all commits wait while the memory tables have no free bytes.
     */
    private long computeAvailableBytes(long excludedBytes) {
        long freeBytes = pool.getFreeBytes(stage) + excludedBytes;
        return stage == Stage.MAINTENANCE ? (freeBytes - (pool.getUsedBytes(stage) - excludedBytes)) / 2 : freeBytes;
    }

    /** Large commits can hold the whole stage for a minute, so ordinary index reads have a reserve beyond its limit. */
    private boolean fitsReserve(Account account, long byteCount) {
        return stage == Stage.INDEX_READS
                && mayUseReserve(account.heldBytes + byteCount)
                && reserveUsedBytes + byteCount <= pool.getCapacityBytes() / RESERVE_DIVISOR;
    }

    private boolean mayUseReserve(long heldBytes) {
        return heldBytes <= pool.getCapacityBytes() / RESERVE_DIVISOR / 2;
    }

    /** Returns whether the stage exceeds its limit only by what {@code account} and the waiters hold. */
    private boolean isDeadlocked(Account account) {
        long waitingBytes = waiters.stream()
                .map(Waiter::account)
                .filter(other -> !other.equals(account))
                .distinct()
                .mapToLong(other -> other.heldBytes)
                .sum();
        return pool.getFreeBytes(stage) + waitingBytes + account.heldBytes >= 0;
    }

    private void grantWaiters() {
        List<Waiter> granted;
        synchronized (this) {
            if (overdrawnAccount != null && (overdrawnAccount.heldBytes == 0 || computeAvailableBytes(0) >= 0)) {
                overdrawnAccount = null;
            }
            if (waiters.isEmpty()) {
                return;
            }
            granted = new ArrayList<>();
            boolean hasEarlierWaiter = false;
            for (Waiter waiter : waiters) {
                if (tryGrant(waiter.account(), waiter.byteCount(), hasEarlierWaiter)) {
                    granted.add(waiter);
                } else {
                    hasEarlierWaiter = true;
                }
            }
            granted.forEach(waiters::remove);
        }
        granted.forEach(
                waiter -> waiter.eventLoop().execute(() -> waiter.granted().complete(null)));
    }

    private void pollWaiters() {
        evictors.forEach(Runnable::run);
        grantWaiters();
        EventLoop eventLoop;
        synchronized (this) {
            isPollScheduled = !waiters.isEmpty();
            if (!isPollScheduled) {
                return;
            }
            eventLoop = waiters.iterator().next().eventLoop();
        }
        eventLoop.schedule(POLL_INTERVAL_NANOS, this::pollWaiters);
    }

    /** The memory of one holder. */
    public final class Account {
        private long heldBytes;

        private Account() {}

        /** Reserves {@code byteCount} more, unless the caller would have to wait for that. */
        public boolean tryAddBytes(long byteCount) {
            synchronized (MemoryQueue.this) {
                return tryGrant(this, byteCount, !waiters.isEmpty());
            }
        }

        /** Reserves {@code byteCount} more. The future completes on {@code eventLoop}, which is the caller's. */
        public CompletableFuture<Void> awaitBytes(long byteCount, EventLoop eventLoop) {
            CompletableFuture<Void> granted = new CompletableFuture<>();
            synchronized (MemoryQueue.this) {
                if (tryAddBytes(byteCount)) {
                    return CompletableFuture.completedFuture(null);
                }
                waiters.add(new Waiter(this, byteCount, eventLoop, granted));
                if (isPollScheduled) {
                    return granted;
                }
                isPollScheduled = true;
            }
            eventLoop.schedule(POLL_INTERVAL_NANOS, MemoryQueue.this::pollWaiters);
            return granted;
        }

        /** Charges memory that is already in use, or releases memory if {@code byteCount} is negative. */
        public void addBytes(long byteCount) {
            if (byteCount == 0) {
                return;
            }
            synchronized (MemoryQueue.this) {
                recordBytes(byteCount);
            }
            if (byteCount < 0) {
                grantWaiters();
            }
        }

        private void recordBytes(long byteCount) {
            reserveUsedBytes -= mayUseReserve(heldBytes) ? heldBytes : 0;
            heldBytes += byteCount;
            reserveUsedBytes += mayUseReserve(heldBytes) ? heldBytes : 0;
            pool.addBytes(stage, byteCount);
        }

        /** Returns whether other work waits for this account's overdraft to end. */
        public boolean isBlockingWaiters() {
            synchronized (MemoryQueue.this) {
                return equals(overdrawnAccount) && !waiters.isEmpty();
            }
        }
    }
}
