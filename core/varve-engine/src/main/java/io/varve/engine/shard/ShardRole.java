package io.varve.engine.shard;

import io.varve.engine.log.LogReplica;
import io.varve.protocol.v1.Response;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a request needs to know of its shard. Called on the event loop. */
interface ShardRole {
    /** Returns the leader, if this process has one that accepts new requests. */
    @Nullable
    Leader findActiveLeader();

    /** Returns the incomplete takeover, if there is one. Requests for the leader wait for it. */
    @Nullable
    CompletableFuture<?> findTakeover();

    /** Returns the replica, and keeps it from being discarded as idle. */
    LogReplica useReplica();

    /** See {@link io.varve.engine.store.ZoneOwnership#findAdoptionToSweep}. */
    OptionalLong findAdoptionToSweep();

    Response newNotLeaderResponse();

    HistoryLossReporter getHistoryLossReporter();
}
