package io.varve.engine.store;

/** Who waits for a store operation, which decides how much its latency is worth. See journal/write-policy.md. */
public enum Priority {
    /** So many commits wait that five copies cost each about a fifth of a write. */
    CRITICAL_DENSE(5, 0.95, 0.1),
    /** Many commits wait: a busy shard's segments and the root swap of a takeover. */
    CRITICAL(3, 0.95, 0.1),
    /** A few commits wait, so each bears more of the cost of a copy. */
    CRITICAL_SPARSE(2, 0.7, 0.3),
    /** Commits wait, but there are too many bytes to send twice as a rule. */
    CRITICAL_BULK(1, 0.8, 0.28),
    /** Each standby of a failed leader seals dozens of keys at once, so a seal gets only one {@link ReadBack} (I4). */
    CRITICAL_SEAL(2, 0.7, 0.3),
    /** One request waits. */
    FOREGROUND(1, 0.95, 0.1),
    /** A root, a stream record or a segment that is not worth a hedge. Only a stalled attempt is repeated. */
    UNHEDGED(1, 1, 0),
    /** Like {@link #UNHEDGED}, and it waits while many such operations are running. */
    BACKGROUND(1, 1, 0);

    /** The most attempts that start together. */
    final int copyCount;

    /** The quantile of observed latency after which one more attempt starts. */
    final double hedgeQuantile;

    /** The budget for such delayed attempts, as a share of operations. */
    final double hedgeShare;

    Priority(int copyCount, double hedgeQuantile, double hedgeShare) {
        this.copyCount = copyCount;
        this.hedgeQuantile = hedgeQuantile;
        this.hedgeShare = hedgeShare;
    }

    /** Returns whether commits wait for the operation, in which case a write gets a {@link ReadBack}. */
    boolean isCritical() {
        return compareTo(FOREGROUND) < 0;
    }
}
