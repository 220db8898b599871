package io.varve.engine.shard;

import com.google.protobuf.ByteString;

/** Receives a shard's events on its event loop. */
public interface ShardListener {
    /** Offers an update for {@link Shard#applyUpdate} on the standby. */
    void onUpdate(ByteString update);

    /** This process no longer leads the epoch with the number {@code epoch}. */
    void onLeadershipLost(long epoch);
}
