package io.varve.server.http;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import java.util.concurrent.Semaphore;

/** One request's share of the memory for HTTP bodies. Thread-safe. */
final class MemoryReservation {
    static final int MAX_TOTAL_BYTES = 128 << 20;
    static final HttpReply OVERLOADED = HttpReply.ofResponse(Failures.newResponse(Failures.newFailure(
                    FailureCode.OVERLOADED,
                    "The HTTP bodies in progress reached the limit of " + MAX_TOTAL_BYTES + " bytes")
            .setRetryDelayMs(100)));

    private final Semaphore freeBytes;
    private int reservedBytes;
    private boolean isReleased;

    MemoryReservation(Semaphore freeBytes) {
        this.freeBytes = freeBytes;
    }

    synchronized boolean tryReserveBytes(long byteCount) {
        if (isReleased || byteCount > MAX_TOTAL_BYTES || !freeBytes.tryAcquire((int) byteCount)) {
            return false;
        }
        reservedBytes += (int) byteCount;
        return true;
    }

    synchronized void releaseBytes() {
        isReleased = true;
        freeBytes.release(reservedBytes);
        reservedBytes = 0;
    }
}
