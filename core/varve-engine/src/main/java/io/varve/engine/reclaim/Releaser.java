package io.varve.engine.reclaim;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockStore;
import io.varve.engine.block.Relocations;
import io.varve.engine.catalog.ReleaseQueue;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.state.StateMachine;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the storage of expired versions and dropped databases. A round deletes their index entries, and then copies the
 * remaining blocks out of the objects that they shared. One bounded step runs at a time, and a pause follows its
 * durability, so commits keep most of the event loop and the log. Confined to the shard's event loop.
 */
public final class Releaser {
    private static final Logger LOGGER = LoggerFactory.getLogger(Releaser.class);
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_SOURCE_COUNT = 64;
    private static final int MAX_SOURCE_BYTES = 8 << 20;

    /** Gives 1,024 entries a step with default pages, and many steps in simulations with tiny ones. */
    private static final int PAGE_BYTES_PER_STEP_ENTRY = 16;

    private final ShardLog log;
    private final StateMachine stateMachine;
    private final UploadGenerations uploadGenerations;
    private final IndexWriter indexWriter;
    private final int stepEntryCount;
    private String nextDatabase = "";
    private String lastObject = "";

    private record Plan(List<BlockObject> sources, long generation) {}

    private record Source(BlockObject object, List<ByteString> blocks) {}

    public Releaser(
            ShardLog log,
            StateMachine stateMachine,
            UploadGenerations uploadGenerations,
            IndexWriter indexWriter,
            IndexOptions options) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.uploadGenerations = uploadGenerations;
        this.indexWriter = indexWriter;
        this.stepEntryCount = Math.max(1, options.pageBytes() / PAGE_BYTES_PER_STEP_ENTRY);
    }

    /** Visits each queued database and then each queued object once. Calls must not overlap. */
    public CompletableFuture<Void> runRound() {
        nextDatabase = "";
        lastObject = "";
        Executor afterPause = task -> log.store().getEventLoop().schedule(PAUSE_NANOS, task);
        return Futures.repeatWhile(this::releaseEntries, afterPause)
                .thenCompose(ignored -> Futures.repeatWhile(this::repackObjects, afterPause));
    }

    private CompletableFuture<Boolean> releaseEntries() {
        return stateMachine
                .decide(decision -> ReleaseQueue.runStep(decision, nextDatabase, stepEntryCount))
                .thenApply(result -> {
                    result.ifPresent(step -> {
                        nextDatabase = step.nextName();
                        step.deletedBytes().forEach(indexWriter::recordDeletedBytes);
                    });
                    return result.isPresent();
                });
    }

    private CompletableFuture<Boolean> repackObjects() {
        return stateMachine
                .decide(decision -> planRepacking(decision.getView()))
                .thenCompose(plan -> {
                    if (plan.sources().isEmpty()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    lastObject = plan.sources().get(plan.sources().size() - 1).name();
                    return Futures.collectResults(plan.sources().stream()
                                    .map(this::readSource)
                                    .toList())
                            .thenCompose(sources -> replaceSources(
                                    sources.stream().flatMap(Optional::stream).toList(), plan.generation()));
                });
    }

    private Plan planRepacking(IndexView view) {
        List<BlockObject> sources = new ArrayList<>();
        long byteCount = 0;
        long blockCount = 0;
        for (BlockObject object : Relocations.findPartlyReleased(view, lastObject, MAX_SOURCE_COUNT)) {
            byteCount += object.computeBodySize();
            blockCount += object.entry().getBlockSizesCount();
            if (!sources.isEmpty() && (byteCount > MAX_SOURCE_BYTES || blockCount > stepEntryCount)) {
                break;
            }
            sources.add(object);
        }
        // Acquiring a generation causes log writes later, which an idle shard must not do.
        return new Plan(sources, sources.isEmpty() ? 0 : uploadGenerations.acquireGeneration(view));
    }

    /** An unreadable object stays queued, and does not hold up the others. */
    private CompletableFuture<Optional<Source>> readSource(BlockObject object) {
        String key = ShardLayout.getShardPrefix(log.shard()) + object.name();
        return SlotCopies.readRange(
                        log.store(),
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
                    return Optional.empty();
                });
    }

    private CompletableFuture<Boolean> replaceSources(List<Source> sources, long generation) {
        if (sources.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        List<ByteString> blocks =
                sources.stream().flatMap(source -> source.blocks().stream()).toList();
        return new BlockStore(log.store())
                .uploadObject(log.shard(), generation, blocks, Priority.BACKGROUND)
                .thenComposeAsync(
                        upload -> stateMachine.decide(decision -> {
                            Relocations.replaceObjects(decision, Lists.transform(sources, Source::object), upload);
                            return true;
                        }),
                        log.store().getEventLoop());
    }
}
