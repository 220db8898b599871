package io.varve.engine.state;

import io.varve.engine.index.IndexView;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The input of one read, and the conditions that must hold before its answer is released. */
public final class Query {
    private final IndexView view;
    private final long leaderTimeMillis;
    private final @Nullable WallTime wallTime;
    private final byte @Nullable [] resumeKey;
    private final OptionalLong adoptionToSweep;
    private byte @Nullable [] nextKey;
    private long requiredPosition;
    private boolean requiresLatest;
    private boolean readsVersion;

    /** {@code resumeKey} is the {@link #getNextKey} of the previous turn of the same request, or null in its first turn. */
    public Query(
            IndexView view,
            long leaderTimeMillis,
            @Nullable WallTime wallTime,
            byte @Nullable [] resumeKey,
            OptionalLong adoptionToSweep) {
        this.adoptionToSweep = adoptionToSweep;
        this.wallTime = wallTime;
        this.resumeKey = resumeKey;
        this.view = view;
        this.leaderTimeMillis = leaderTimeMillis;
    }

    /** Returns the shard clock. Without a leader, it stands at the time of the last segment. */
    public long getLeaseTimeMillis() {
        return Math.max(leaderTimeMillis, ShardCounter.CLOCK.get(view));
    }

    /** Returns the leader's time of day, or null without a leader. */
    public @Nullable WallTime getWallTime() {
        return wallTime;
    }

    /** Returns whether the shard may still have objects that a copy left before the store's last adoption or fork (R43). */
    public boolean awaitsLeftoverSweep() {
        return adoptionToSweep.isPresent() && adoptionToSweep.getAsLong() != ShardCounter.SWEPT_ADOPTION_ID.get(view);
    }

    /** Returns the state, which on a leader includes records that are not durable yet. */
    public IndexView getView() {
        return view;
    }

    /** Declares that the answer depends on the records up to {@code logPosition} (R3). */
    public void requirePosition(long logPosition) {
        requiredPosition = Math.max(requiredPosition, logPosition);
    }

    /** Declares that the answer is from a version, which only a removal can invalidate (R34). */
    public void requireRetainedVersion() {
        readsVersion = true;
    }

    public boolean readsVersion() {
        return readsVersion;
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

    /** Returns the index key at which a listing starts: {@code firstKey}, unless an earlier turn has come further. */
    public byte[] selectStartKey(byte[] firstKey) {
        return resumeKey == null || Arrays.compareUnsigned(resumeKey, firstKey) < 0 ? firstKey : resumeKey;
    }

    /** Declares that a listing has found nothing below {@code key}. Its answer is discarded, and a later turn continues. */
    public void continueFrom(byte[] key) {
        nextKey = key;
    }

    public byte @Nullable [] getNextKey() {
        return nextKey;
    }

    public long getRequiredPosition() {
        return requiredPosition;
    }

    public boolean requiresLatest() {
        return requiresLatest;
    }
}
