package io.varve.engine.reclaim;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockStore;
import io.varve.engine.block.DeferredRepacks;
import io.varve.engine.block.Relocations;
import io.varve.engine.block.RepackLayout;
import io.varve.engine.block.RepackLayout.Source;
import io.varve.engine.block.SharedUploads;
import io.varve.engine.catalog.ErasureQueue;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the referenced blocks of objects to new ones, so that the sources can be deleted. Each instance makes one pass. */
final class Repacker {
    private static final Logger LOGGER = LoggerFactory.getLogger(Repacker.class);
    private static final int MAX_SOURCE_COUNT = 128;
    /** A step writes up to one object for each database, so a larger step needs fewer store writes for the same bytes. */
    private static final long MAX_SOURCE_BYTES = 32 << 20;

    private static final int MIN_STEPS_PER_MEMORY_POOL = 32;

    /** Finds the candidates of a pass in name order. */
    interface ObjectFinder {
        List<BlockObject> findObjects(IndexView view, String afterName, int maxCount);
    }

    private final ReclaimContext context;
    private final ObjectFinder finder;
    private String lastName = "";
    private long stepCount;
    private boolean isComplete = true;

    private record Plan(List<BlockObject> sources, String lastName) {}

    Repacker(ReclaimContext context, ObjectFinder finder) {
        this.context = context;
        this.finder = finder;
    }

    /** Continues the pass, and returns whether it has ended. No block may be released until the future completes. */
    CompletableFuture<Boolean> runSteps(long maxStepCount) {
        stepCount = 0;
        return context.repeatSteps(() -> repackObjects().thenApply(hasMore -> hasMore && ++stepCount < maxStepCount))
                .thenApply(ignored -> stepCount < maxStepCount);
    }

    /** Returns whether every selected object so far could be read. */
    boolean isComplete() {
        return isComplete;
    }

    private CompletableFuture<Boolean> repackObjects() {
        return context.stateMachine()
                .runDecision(decision -> planStep(decision.getView()))
                .thenCompose(plan -> {
                    if (plan.lastName().equals(lastName)) {
                        return CompletableFuture.completedFuture(false);
                    }
                    lastName = plan.lastName();
                    return context.stateMachine()
                            .flushPacks()
                            .thenCompose(ignored -> context.memoryPool()
                                    .getQueue(MemoryPool.Stage.MAINTENANCE)
                                    .runStep(
                                            estimateStepBytes(plan),
                                            context.log().store().getEventLoop(),
                                            () -> copySources(plan)));
                });
    }

    /** The sources, and the new objects. */
    private static long estimateStepBytes(Plan plan) {
        return plan.sources().stream()
                        .mapToLong(source -> RequestMemory.estimateArrayBytes(source.computeBodySize()))
                        .sum()
                + RequestMemory.estimateArrayBytes(plan.sources().stream()
                        .mapToLong(BlockObject::computeBodySize)
                        .sum());
    }

    /** The generation is acquired after the wait for memory, which can outlast it. */
    private CompletableFuture<Boolean> copySources(Plan plan) {
        // Acquiring a generation causes log writes later, which an idle shard must not do.
        if (plan.sources().isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return Futures.collectResults(
                        plan.sources().stream().map(this::readSource).toList())
                .thenCompose(sources -> context.stateMachine()
                        .runDecision(decision -> context.uploadGenerations().acquireGeneration(decision.getView()))
                        .thenCompose(generation -> replaceSources(
                                sources.stream().flatMap(Optional::stream).toList(), generation)));
    }

    private Plan planStep(IndexView view) {
        List<BlockObject> sources = new ArrayList<>();
        String name = lastName;
        long byteCount = 0;
        long blockCount = 0;
        long maxBytes = Math.min(MAX_SOURCE_BYTES, context.memoryPool().getCapacityBytes() / MIN_STEPS_PER_MEMORY_POOL);
        for (BlockObject object : finder.findObjects(view, lastName, MAX_SOURCE_COUNT)) {
            if (!SharedUploads.isOpen(view, object.name())) {
                byteCount += object.computeBodySize();
                blockCount += object.entry().getBlockSizesCount();
                if (!sources.isEmpty() && (byteCount > maxBytes || blockCount > context.getStepEntryCount())) {
                    break;
                }
                sources.add(object);
            }
            name = object.name();
        }
        return new Plan(sources, name);
    }

    /** An unreadable object stays queued, and does not hold up the others. */
    private CompletableFuture<Optional<Source>> readSource(BlockObject object) {
        String key = ShardLayout.getObjectKey(context.log().shard(), object.name());
        return SlotCopies.readRange(
                        context.log().store(),
                        key,
                        new ByteRange.Slice(0, object.computeBodySize()),
                        Priority.BACKGROUND,
                        (copyKey, body) -> object.extractBlocks(copyKey, UnsafeByteOperations.unsafeWrap(body)))
                .thenApply(blocks -> Optional.of(new Source(object, blocks)))
                .exceptionally(error -> {
                    LOGGER.warn(
                            "Repacking of '{}' will be retried: {}",
                            key,
                            Futures.unwrapCause(error).toString());
                    isComplete = false;
                    return Optional.empty();
                });
    }

    private CompletableFuture<Boolean> replaceSources(List<Source> sources, long generation) {
        if (sources.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        BlockStore blockStore = new BlockStore(context.log().store());
        List<BlockObject> objects = Lists.transform(sources, Source::object);
        return Futures.collectResults(RepackLayout.groupBlocks(sources).stream()
                        .map(blocks -> blockStore
                                .uploadObject(
                                        context.log().shard(),
                                        generation,
                                        Lists.transform(blocks, RepackLayout.Block::data),
                                        Priority.BACKGROUND)
                                .thenApply(upload -> new Relocations.Replacement(upload, blocks)))
                        .toList())
                .thenComposeAsync(
                        replacements -> context.stateMachine().runDecision(decision -> {
                            Relocations.replaceObjects(decision, objects, replacements);
                            ErasureQueue.awaitDeletion(decision, objects);
                            return objects.stream()
                                    .mapToLong(object -> object.name().length())
                                    .sum();
                        }),
                        context.log().store().getEventLoop())
                .thenApply(deletedBytes -> {
                    // A merge then drops the tombstones, which the next pass would have to skip.
                    context.indexWriter().recordDeletedBytes(Family.OBJECTS, deletedBytes);
                    context.indexWriter()
                            .recordDeletedBytes(Family.DEFERRED_REPACKS, DeferredRepacks.countKeyBytes(objects));
                    return true;
                });
    }
}
