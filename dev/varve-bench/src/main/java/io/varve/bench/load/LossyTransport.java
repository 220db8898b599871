package io.varve.bench.load;

import io.varve.protocol.Failures;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Loses a share of the requests or their replies, with equal odds, while the connection stays healthy. The driver
 * selects the commits, so that it can report their latency.
 */
final class LossyTransport implements Transport {
    private final Transport delegate;
    private final Selection selection;

    /** Selects the messages that the transports of one worker lose. */
    static final class Selection {
        private final double lostShare;
        private final Set<Long> contentHashes = ConcurrentHashMap.newKeySet();

        Selection(double lostShare) {
            this.lostShare = lostShare;
        }

        /** Decides whether the first attempt of {@code commit} is lost, and marks it if so. */
        void sampleCommit(LoggedOperation commit) {
            if (drawLoss()) {
                commit.markMessageLost();
                contentHashes.add(commit.getContentHash());
            }
        }

        private boolean isLost(Request request) {
            if (!request.hasCommit()) {
                return drawLoss();
            }
            return request.getCommit().getChanges(0).getAddedBlocksList().stream()
                    .anyMatch(block -> contentHashes.remove(LoggedOperation.truncateHash(block.getContentHash())));
        }

        private boolean drawLoss() {
            return ThreadLocalRandom.current().nextDouble() < lostShare;
        }
    }

    LossyTransport(Transport delegate, Selection selection) {
        this.delegate = delegate;
        this.selection = selection;
    }

    @Override
    public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
        if (!selection.isLost(request)) {
            return delegate.send(address, request, timeoutNanos);
        }
        if (ThreadLocalRandom.current().nextBoolean()) {
            delegate.send(address, request, timeoutNanos);
        }
        Response timeout = Failures.newResponse(FailureCode.TIMEOUT, "No reply from " + address + " (injected loss)");
        return new CompletableFuture<Response>().completeOnTimeout(timeout, timeoutNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void cancelIfUnsent(CompletableFuture<Response> call) {
        delegate.cancelIfUnsent(call);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
