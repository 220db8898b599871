package io.varve.engine.reclaim;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockStore;
import io.varve.engine.block.Relocations;
import io.varve.engine.block.SharedUploads;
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
    private static final int MAX_SOURCE_BYTES = 8 << 20;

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

    private record Source(BlockObject object, List<ByteString> blocks) {}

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
                .decide(decision -> planStep(decision.getView()))
                .thenCompose(plan -> {
                    if (plan.lastName().equals(lastName)) {
                        return CompletableFuture.completedFuture(false);
                    }
                    lastName = plan.lastName();
                    return context.stateMachine()
                            .settlePacks()
                            .thenCompose(ignored -> context.memoryPool()
                                    .getQueue(MemoryPool.Stage.MAINTENANCE)
                                    .runStep(
                                            estimateStepBytes(plan),
                                            context.log().store().getEventLoop(),
                                            () -> copySources(plan)));
                });
    }

    /** The sources, and the new object. */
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
                        .decide(decision -> context.uploadGenerations().acquireGeneration(decision.getView()))
                        .thenCompose(generation -> replaceSources(
                                sources.stream().flatMap(Optional::stream).toList(), generation)));
    }

    private Plan planStep(IndexView view) {
        List<BlockObject> sources = new ArrayList<>();
        String name = lastName;
        long byteCount = 0;
        long blockCount = 0;
        for (BlockObject object : finder.findObjects(view, lastName, MAX_SOURCE_COUNT)) {
            if (!SharedUploads.isOpen(view, object.name())) {
                byteCount += object.computeBodySize();
                blockCount += object.entry().getBlockSizesCount();
                if (!sources.isEmpty() && (byteCount > MAX_SOURCE_BYTES || blockCount > context.getStepEntryCount())) {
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
        List<ByteString> blocks =
                sources.stream().flatMap(source -> source.blocks().stream()).toList();
        return new BlockStore(context.log().store())
                .uploadObject(context.log().shard(), generation, blocks, Priority.BACKGROUND)
                .thenComposeAsync(
                        upload -> context.stateMachine().decide(decision -> {
                            Relocations.replaceObjects(decision, Lists.transform(sources, Source::object), upload);
                            return sources.stream()
                                    .mapToLong(source -> source.object().name().length())
                                    .sum();
                        }),
                        context.log().store().getEventLoop())
                .thenApply(deletedBytes -> {
                    // A merge then drops the tombstones, which the next pass would have to skip.
                    context.indexWriter().recordDeletedBytes(Family.OBJECTS, deletedBytes);
                    return true;
                });
    }
}
