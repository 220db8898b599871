package io.varve.engine.shard;

import io.varve.engine.flow.UsageMeter;
import io.varve.protocol.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Finds the databases that write far more to a shard's log than their neighbors. Confined to the event loop. */
final class LogShare {
    /** A database may always write this many times the bytes of all light neighbors together. */
    private static final int NEIGHBOR_FACTOR = 3;

    private static final long NEIGHBOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final UsageMeter usage;
    private final AtomicLong smallCommitExpiryNanos;

    LogShare(Environment environment, AtomicLong smallCommitExpiryNanos) {
        usage = new UsageMeter(environment::nanoTime);
        this.smallCommitExpiryNanos = smallCommitExpiryNanos;
    }

    /** Counts the records and inline blocks of one decision. */
    void recordLogBytes(String database, long byteCount) {
        usage.recordBytes(database, byteCount);
    }

    /** Records a commit whose blocks are too small for an upload. */
    void recordSmallCommit(String database, long nowNanos) {
        // All shards share the value, so most commits only read it.
        if (smallCommitExpiryNanos.get() - nowNanos < NEIGHBOR_TIMEOUT_NANOS / 2 && !usage.isHeavy(database)) {
            smallCommitExpiryNanos.set(nowNanos + NEIGHBOR_TIMEOUT_NANOS);
        }
    }

    /** Returns whether the small commits of other databases would mostly wait for the bytes of {@code database} (R3). */
    boolean delaysNeighbors(String database, long nowNanos) {
        return hasNeighbors(nowNanos) && usage.exceedsLightOwners(database, NEIGHBOR_FACTOR);
    }

    /** Returns whether the process's stream has recently carried a small commit of a light database. */
    boolean hasNeighbors(long nowNanos) {
        return nowNanos - smallCommitExpiryNanos.get() < 0;
    }

    /** Returns whether {@code database} is one of the few that cause most of the shard's writes. */
    boolean isDominant(String database) {
        return usage.hasShare(database, 1.0 / (NEIGHBOR_FACTOR + 1));
    }
}
