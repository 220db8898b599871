package io.varve.storage.s3;

import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** Keeps a connection out of the pool between consecutive requests. Confined to its event loop. */
final class ConnectionLease {
    final EventLoop eventLoop;

    private @Nullable HttpConnection connection;
    private boolean isReleased;
    private boolean needsNewConnection;

    ConnectionLease(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** After a change of a DNS record, an older connection can lead to another server than the one that replied. */
    void recordReply() {
        needsNewConnection = true;
    }

    /** Returns whether only a new connection may replace the leased one. */
    boolean needsNewConnection() {
        return needsNewConnection;
    }

    boolean tryHold(HttpConnection idleConnection) {
        if (isReleased || connection != null) {
            return false;
        }
        connection = idleConnection;
        return true;
    }

    /** Returns null if no open connection is held. */
    @Nullable
    HttpConnection takeConnection() {
        HttpConnection held = connection;
        connection = null;
        return held != null && held.isReusable(System.nanoTime()) ? held : null;
    }

    void releaseConnection() {
        isReleased = true;
        HttpConnection held = takeConnection();
        if (held != null) {
            held.returnToPool();
        }
    }
}
