package io.varve.engine.shard;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a process is to one shard. The transitions are Following, TakingOver, Leading, Releasing and back to Following,
 * which each state can also reach directly.
 */
sealed interface LeadershipState {

    /** Returns the leader of this process, if it has one. */
    default @Nullable Leader leader() {
        return null;
    }

    /** A reader of the store, or a standby. */
    record Following() implements LeadershipState {}

    /** A candidate. Requests for the leader wait for {@code result}. */
    record TakingOver(CompletableFuture<Leadership> result) implements LeadershipState {}

    /** The leader, which accepts requests. */
    record Leading(Leader leader) implements LeadershipState {}

    /** A leader that has appended its release, and only waits for its writes. */
    record Releasing(Leader leader, CompletableFuture<Void> result) implements LeadershipState {}
}
