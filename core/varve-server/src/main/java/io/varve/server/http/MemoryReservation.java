package io.varve.server.http;

import io.varve.protocol.Failures;
import io.varve.server.rpc.ResponseBudget;
import java.util.concurrent.Semaphore;

/** One request's share of the memory for HTTP request bodies, and of the node's memory for responses. Thread-safe. */
final class MemoryReservation {
    static final int MAX_TOTAL_BYTES = 128 << 20;
    static final HttpReply OVERLOADED = HttpReply.ofResponse(Failures.newOverloadResponse(
            "The HTTP bodies in progress reached the limit of " + MAX_TOTAL_BYTES + " bytes"));

    private final Semaphore freeBytes;
    private final ResponseBudget responseBudget;
    private int reservedBytes;
    private long responseBytes;
    private boolean isReleased;

    MemoryReservation(Semaphore freeBytes, ResponseBudget responseBudget) {
        this.freeBytes = freeBytes;
        this.responseBudget = responseBudget;
    }

    synchronized boolean tryReserveBytes(long byteCount) {
        if (isReleased || byteCount > MAX_TOTAL_BYTES || !freeBytes.tryAcquire((int) byteCount)) {
            return false;
        }
        reservedBytes += (int) byteCount;
        return true;
    }

    synchronized boolean tryReserveResponseBytes(long byteCount) {
        if (isReleased || !responseBudget.tryAcquireBytes(byteCount, 0)) {
            return false;
        }
        responseBytes += byteCount;
        return true;
    }

    synchronized void releaseBytes() {
        responseBudget.addBytes(-responseBytes);
        responseBytes = 0;
        isReleased = true;
        freeBytes.release(reservedBytes);
        reservedBytes = 0;
    }
}
