package io.varve.client;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The future of one poll of a {@link ChangeFeed}. It knows whether its caller has received the versions. */
final class FeedPoll extends CompletableFuture<List<VersionInfo>> {
    private volatile List<VersionInfo> versions = List.of();
    private volatile boolean hasUnfinishedWait;
    private final Queue<CompletableFuture<?>> dependents = new ConcurrentLinkedQueue<>();

    void completeWith(List<VersionInfo> page) {
        // A stage that has timed out or was cancelled never runs its function.
        if (dependents.removeIf(CompletableFuture::isDone)) {
            hasUnfinishedWait = true;
        }
        versions = page;
        complete(page);
    }

    /** Returns no versions if the poll is pending, the caller completed or cancelled it, or its last wait ended early. */
    List<VersionInfo> getReceivedVersions() {
        // It is read once, and after isDone, because a page can arrive after a timeout.
        boolean isSuccessful = isDone() && !isCompletedExceptionally();
        List<VersionInfo> page = versions;
        boolean isReceived = isSuccessful && (!dependents.isEmpty() || !hasUnfinishedWait) && page.equals(super.join());
        return isReceived ? page : List.of();
    }

    @Override
    public List<VersionInfo> get(long timeout, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        hasUnfinishedWait = true;
        return recordReceipt(super.get(timeout, unit));
    }

    @Override
    public List<VersionInfo> get() throws InterruptedException, ExecutionException {
        hasUnfinishedWait = true;
        return recordReceipt(super.get());
    }

    @Override
    public List<VersionInfo> join() {
        return recordReceipt(super.join());
    }

    @Override
    public List<VersionInfo> getNow(List<VersionInfo> valueIfAbsent) {
        return isDone() ? join() : valueIfAbsent;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        CompletableFuture<U> dependent = super.newIncompleteFuture();
        dependents.add(dependent);
        return dependent;
    }

    private List<VersionInfo> recordReceipt(List<VersionInfo> result) {
        hasUnfinishedWait = false;
        return result;
    }
}
