package io.varve.engine.state;

import io.varve.engine.index.IndexView;

/** The input of one read, and the conditions that must hold before its answer is released. */
public final class Query {
    private final IndexView view;
    private final long leaderTimeMillis;
    private long requiredPosition;
    private boolean requiresLatest;

    public Query(IndexView view) {
        this(view, 0);
    }

    public Query(IndexView view, long leaderTimeMillis) {
        this.view = view;
        this.leaderTimeMillis = leaderTimeMillis;
    }

    /** Returns the shard clock. Without a leader, it stands at the time of the last segment. */
    public long getShardTimeMillis() {
        return Math.max(leaderTimeMillis, ShardCounter.CLOCK.get(view));
    }

    /** Returns the state, which on a leader includes records that are not durable yet. */
    public IndexView getView() {
        return view;
    }

    /** Declares that the answer depends on the records up to {@code logPosition} (R3). */
    public void requirePosition(long logPosition) {
        requiredPosition = Math.max(requiredPosition, logPosition);
    }

    /** Declares that a newer leader could have changed the answer (R12). */
    public void requireLatest() {
        requiresLatest = true;
    }

    /** Declares that the answer depends on all records of all leaders, as the absence of an entry does. */
    public void requireWholeLog() {
        requirePosition(Long.MAX_VALUE);
        requireLatest();
    }

    public long getRequiredPosition() {
        return requiredPosition;
    }

    public boolean requiresLatest() {
        return requiresLatest;
    }
}
