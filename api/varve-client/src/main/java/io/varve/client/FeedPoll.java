package io.varve.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One asynchronous poll of a {@link ChangeFeed}. It is abandoned once its future or a dependent stage has timed out, or a
 * wait for one. It then holds its page back until the caller waits again, so that the next poll can return it instead.
 */
final class FeedPoll {
    private final Stage<List<VersionInfo>> future = new Stage<>();

    // Guarded by this.
    private final List<Stage<?>> stages = new ArrayList<>(List.of(future));
    private @Nullable List<VersionInfo> page;
    private boolean isAbandoned;

    CompletableFuture<List<VersionInfo>> getFuture() {
        return future;
    }

    void completeWith(List<VersionInfo> versions) {
        synchronized (this) {
            isAbandoned |= stages.removeIf(Stage::hasEnded);
            page = versions;
            if (isAbandoned) {
                return;
            }
        }
        future.complete(versions);
    }

    synchronized List<VersionInfo> getReceivedVersions() {
        return page != null && !isAbandoned && future.hasValue(page) ? page : List.of();
    }

    private void releasePage() {
        List<VersionInfo> versions;
        synchronized (this) {
            versions = page;
        }
        if (versions != null) {
            future.complete(versions);
        }
    }

    private final class Stage<T> extends CompletableFuture<T> {
        @Override
        public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
            resumePoll();
            try {
                return super.get(timeout, unit);
            } catch (InterruptedException | TimeoutException e) {
                abandonPoll();
                throw e;
            }
        }

        @Override
        public T get() throws InterruptedException, ExecutionException {
            resumePoll();
            try {
                return super.get();
            } catch (InterruptedException e) {
                abandonPoll();
                throw e;
            }
        }

        @Override
        public T join() {
            resumePoll();
            return super.join();
        }

        @Override
        public T getNow(T valueIfAbsent) {
            return isDone() ? join() : valueIfAbsent;
        }

        @Override
        public boolean isDone() {
            synchronized (FeedPoll.this) {
                if (hasEnded() || page == null) {
                    return hasEnded();
                }
                // Dependent stages receive the page now. Without one, only a wait receives it.
                isAbandoned &= stages.size() == 1;
            }
            releasePage();
            return hasEnded();
        }

        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            Stage<U> dependent = new Stage<>();
            synchronized (FeedPoll.this) {
                if (stages.contains(this)) {
                    stages.add(dependent);
                }
            }
            resumePoll();
            return dependent;
        }

        boolean hasEnded() {
            return super.isDone();
        }

        boolean hasValue(T value) {
            return hasEnded() && !isCompletedExceptionally() && value.equals(super.join());
        }

        /** A stage that ended before the page arrived cannot deliver it. */
        private void resumePoll() {
            synchronized (FeedPoll.this) {
                if (!stages.contains(this)) {
                    return;
                }
                isAbandoned = false;
            }
            releasePage();
        }

        private void abandonPoll() {
            synchronized (FeedPoll.this) {
                isAbandoned = true;
            }
        }
    }
}
