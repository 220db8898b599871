package io.varve.engine.log;

import io.varve.engine.format.IndexManifest;

/**
 * The one mutable object of a shard.
 *
 * @param checkpoint the first log key that {@code manifest} does not cover
 * @param revision increases with each swap, so that no content repeats (R2)
 * @param token the store's version token of this revision or, before a swap, of the revision that it replaces
 */
public record Root(
        EpochId epoch,
        String leaderId,
        String leaderAddress,
        LogPosition checkpoint,
        IndexManifest manifest,
        long revision,
        String token) {
    /** The root of a new shard. */
    public static final Root INITIAL = new Root(
            EpochId.INITIAL, "", "", new LogPosition(EpochId.INITIAL, 0, 0), IndexManifest.getDefaultInstance(), 0, "");

    /** Returns the next revision, with another checkpoint. */
    public Root withCheckpoint(LogPosition newCheckpoint, IndexManifest newManifest) {
        return new Root(epoch, leaderId, leaderAddress, newCheckpoint, newManifest, revision + 1, token);
    }

    /** Returns the next revision, with another leader. */
    Root withLeader(EpochId newEpoch, String newLeaderId, String newLeaderAddress) {
        return new Root(newEpoch, newLeaderId, newLeaderAddress, checkpoint, manifest, revision + 1, token);
    }

    Root withToken(String newToken) {
        return new Root(epoch, leaderId, leaderAddress, checkpoint, manifest, revision, newToken);
    }
}
