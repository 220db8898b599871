package io.varve.engine.reclaim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Decision;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * R43: removes the objects that a shard's state does not know, once after each adoption or fork. A copy into a used store leaves
 * them: objects that the source has since erased, or those of a history that the copy has discarded. No queued sweep covers them.
 * Confined to the shard's event loop.
 *
 * <p>Most are garbage by the usual proofs (R14). A discarded history also leaves names that this one has yet to reach. Its uploads
 * become garbage once the leader has skipped their generations. Its packs may get new content at any time, so a late deletion
 * would be unsafe (R2), and they are emptied by compare-and-swap instead.
 */
public final class LeftoverSweep {
    private static final int PARALLEL_SWAP_COUNT = 16;

    private final ReclaimContext context;
    private final StoreClient store;
    private final Sweeper sweeper;
    private final Sweeper.Checkpoints checkpoints;
    private CompletableFuture<Void> sweep = completedFuture(null);
    private OptionalLong sweptAdoptionId = OptionalLong.empty();

    /** The highest upload generation that a listing has shown. */
    private long lastListedGeneration = -1;

    public LeftoverSweep(ReclaimContext context, Sweeper sweeper, Sweeper.Checkpoints checkpoints) {
        this.context = context;
        this.store = context.log().store();
        this.sweeper = sweeper;
        this.checkpoints = checkpoints;
    }

    /** Sweeps the shard unless that is in progress, or a leader has done so since the last adoption. After a failure, the next call starts again. */
    public CompletableFuture<Void> sweepIfDue() {
        OptionalLong adoptionId = store.getZoneOwnership().findAdoptionToSweep();
        if (!sweep.isDone() || adoptionId.equals(sweptAdoptionId)) {
            return completedFuture(null);
        }
        sweep = context.stateMachine()
                .runDecision(decision -> ShardCounter.SWEPT_ADOPTION_ID.get(decision.getView()))
                .thenCompose(sweptId -> sweptId == adoptionId.orElse(sweptId)
                        ? completedFuture(null)
                        : runSweep(adoptionId.orElseThrow()))
                .thenRun(() -> sweptAdoptionId = adoptionId);
        return sweep;
    }

    private CompletableFuture<Void> runSweep(long adoptionId) {
        // The checkpoint makes the slots of a log of format version 1 garbage, and lets the streams be trimmed.
        return checkpoints
                .requestCheckpoint()
                .thenCompose(ignored -> scanUnreachedNames())
                .thenCompose(ignored -> context.uploadGenerations().retireThrough(lastListedGeneration))
                .thenCompose(ignored -> sweeper.sweepDirectory(""))
                .thenCompose(ignored -> sweeper.sweepCheckpoint())
                .thenCompose(ignored ->
                        context.streams().awaitSegmentDeletion(context.log().shard()))
                .thenComposeAsync(
                        ignored -> context.stateMachine().runDecision(decision -> {
                            ShardCounter.SWEPT_ADOPTION_ID.set(decision.getBatch(), adoptionId);
                            return adoptionId;
                        }),
                        store.getEventLoop())
                .thenAccept(ignored -> {});
    }

    private CompletableFuture<Void> scanUnreachedNames() {
        String prefix = ShardLayout.getShardPrefix(context.log().shard());
        return store.listPages(
                prefix,
                page -> readClosedPacks().thenCompose(closedPacks -> {
                    List<String> packNames = new ArrayList<>();
                    page.entries().forEach(entry -> {
                        String name = entry.key().substring(prefix.length());
                        lastListedGeneration = Math.max(
                                lastListedGeneration,
                                ShardLayout.parseGeneration(name).orElse(-1L));
                        if (isUnwrittenPack(name, closedPacks)) {
                            packNames.add(name);
                        }
                    });
                    return Futures.runConcurrently(
                            packNames, PARALLEL_SWAP_COUNT, this::emptyPack, store.getEventLoop());
                }));
    }

    /** A version that was read before this leader or a later one could write the pack is a leftover, and the swap names that version. */
    private CompletableFuture<Void> emptyPack(String name) {
        String key = ShardLayout.getObjectKey(context.log().shard(), name);
        return store.readObject(key, new ByteRange.Suffix(1), Priority.BACKGROUND, StoredObject::token)
                .thenCompose(token -> readClosedPacks()
                        .thenCompose(closedPacks -> token.isEmpty() || !isUnwrittenPack(name, closedPacks)
                                ? completedFuture(null)
                                : sweeper.requireOwnRoot()
                                        .thenCompose(ignored -> store.swapObject(
                                                key,
                                                token.get(),
                                                store.getFormat()
                                                        .encodeObject(
                                                                key, ObjectType.DATA, List.of(), ByteString.EMPTY),
                                                Priority.BACKGROUND))
                                        .thenCompose(swapped ->
                                                swapped.isPresent() ? completedFuture(null) : emptyPack(name))));
    }

    private static boolean isUnwrittenPack(String name, LongPredicate closedPacks) {
        return ShardLayout.parsePackPosition(name)
                .filter(position -> !closedPacks.test(position))
                .isPresent();
    }

    private CompletableFuture<LongPredicate> readClosedPacks() {
        return context.stateMachine().runDecision(Decision::getClosedPacks);
    }
}
