package io.varve.storage.s3;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a limited number of requests at a time, and starts the others in order. Thread-safe. */
final class RequestLimiter {
    private final Set<Runnable> waitingRequests = new LinkedHashSet<>();

    private int freePermitCount;

    RequestLimiter(int limit) {
        freePermitCount = limit;
    }

    /** Runs {@code start}, which must only submit a task, when it has a permit, unless {@code reply} completes first. */
    void submitRequest(CompletableFuture<?> reply, Runnable start) {
        if (acquireOrEnqueue(start)) {
            start.run();
        }
        reply.whenComplete((result, error) -> {
            Runnable next = finishRequest(start);
            if (next != null) {
                next.run();
            }
        });
    }

    private synchronized boolean acquireOrEnqueue(Runnable start) {
        if (freePermitCount == 0) {
            waitingRequests.add(start);
            return false;
        }
        freePermitCount--;
        return true;
    }

    private synchronized @Nullable Runnable finishRequest(Runnable start) {
        if (waitingRequests.remove(start)) {
            return null;
        }
        Iterator<Runnable> starts = waitingRequests.iterator();
        if (!starts.hasNext()) {
            freePermitCount++;
            return null;
        }
        Runnable next = starts.next();
        starts.remove();
        return next;
    }
}
