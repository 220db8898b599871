package io.varve.server.http;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.server.security.Grant;
import org.jspecify.annotations.Nullable;

/** The memory of one HTTP request's body and reply. Thread-safe. */
final class HttpMemory {
    private static final int MAX_SMALL_BODY_BYTES = 64 << 10;

    private final MemoryPool pool;
    private final Grant grant;
    private MemoryPool.@Nullable Reservation bodyReservation;
    private long bodyBytes;
    private long responseBytes;
    private boolean isReleased;

    HttpMemory(MemoryPool pool, Grant grant) {
        this.pool = pool;
        this.grant = grant;
    }

    /** Names the owner of a body, whose database is unknown until it is parsed. No database name has a control character. */
    static String getOwner(Grant grant, long bodySize) {
        return (bodySize > MAX_SMALL_BODY_BYTES ? "\nlarge\n" : "\nsmall\n") + grant.name();
    }

    /** The last buffer of a body can have half its size, and be nearly empty. */
    static long estimateBodyBytes(long size) {
        return size + size / 2;
    }

    synchronized boolean tryReserveBody(long size) {
        if (size <= bodyBytes) {
            return true;
        }
        if (bodyReservation != null) {
            bodyReservation.release();
        }
        bodyBytes = size;
        bodyReservation = pool.newReservation(Stage.REQUESTS, getOwner(grant, size));
        return bodyReservation.tryResize(estimateBodyBytes(size));
    }

    synchronized boolean tryResizeResponse(long byteCount) {
        if (isReleased) {
            return false;
        }
        if (byteCount <= responseBytes) {
            pool.addBytes(Stage.RESPONSES, byteCount - responseBytes);
        } else if (!pool.tryAddBytes(Stage.RESPONSES, byteCount - responseBytes, 0)) {
            return false;
        }
        responseBytes = byteCount;
        return true;
    }

    synchronized void release() {
        pool.addBytes(Stage.RESPONSES, -responseBytes);
        responseBytes = 0;
        isReleased = true;
        releaseBody();
    }

    synchronized void releaseBody() {
        if (bodyReservation != null) {
            bodyReservation.release();
        }
    }
}
