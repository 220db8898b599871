package io.varve.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Index;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.log.UnsettledBlocks;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.OpenPack;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Settles one epoch's inline blocks: it gathers them into packs, and stores each pack once its registration is durable
 * (S5). The log decides a pack's bytes, so any leader may write it. Confined to the shard's event loop.
 */
public final class Packer {
    /** A smaller commit is not worth a store write of its own. */
    public static final int MIN_UPLOAD_BYTES = 16 << 10;

    private static final int FULL_PACK_BYTES = 2 << 20;

    /** Releasing or checking one block reads the index entry of its pack, which lists all of them. */
    private static final int FULL_PACK_BLOCK_COUNT = 1000;

    /** Checkpoints wait for a rebuilt pack. But after a failover many shards rebuild one, while commits need the CPU. */
    private static final int PARALLEL_READ_COUNT = 2;

    /** Applies while commits or takeovers wait for the memory that the checkpoint frees. Only waiting reads are merged. */
    private static final int URGENT_READ_COUNT = FULL_PACK_BLOCK_COUNT;

    private final ShardLog log;
    private final StoreClient store;
    private final LogWriter writer;
    private final Index index;
    private final Root inheritedRoot;
    private final Queue<UnsettledBlocks.Pack> inheritedPacks;
    private @Nullable PackBuffer buffer;
    private CompletableFuture<Void> ownWrites = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> inheritedWrites = CompletableFuture.completedFuture(null);
    private long bufferedBytes;
    /** Completes when rebuilds, the running one too, change to {@link #URGENT_READ_COUNT}. */
    private final CompletableFuture<Void> expediteSignal = new CompletableFuture<>();

    /** Takes over the {@code inherited} blocks of earlier epochs, and appends the registration of their open pack. */
    public Packer(ShardLog log, LogWriter writer, Index index, UnsettledBlocks inherited) {
        this.log = log;
        this.store = log.store();

        this.writer = writer;
        this.index = index;
        this.inheritedRoot = inherited.root();
        this.inheritedPacks = new ArrayDeque<>(inherited.listPacks());
        WriteBatch registration = BlockRegistry.registerOpenPack(inherited);
        if (!registration.isEmpty()) {
            appendRegistration(registration);
        }
    }

    public OpenPack getOpenPack() {
        if (buffer != null) {
            return new OpenPack(buffer.position, buffer.name, buffer.byteCount);
        }
        long position = writer.getAppendedPosition() + 1;
        return new OpenPack(position, ShardLayout.getPackName(position), 0);
    }

    /** Returns the size of the blocks that are held in memory. */
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Adds the inline blocks of {@code decision}, which has just been appended to the log. */
    public void addBlocks(Decision decision) {
        PackBuffer pack = buffer == null ? new PackBuffer(decision.getOpenPack()) : buffer;
        buffer = pack;
        long previousBytes = pack.byteCount;
        decision.getInlineBlocks().forEach(pack::addBlock);
        bufferedBytes += pack.byteCount - previousBytes;
        pack.checksumSum += decision.getInlineChecksumSum();
        // A full pack would delay the log for long on a saturated link. A pack for one commit costs as much as an
        // upload.
        boolean replacesUpload = writer.isLinkSaturated() && pack.byteCount - previousBytes >= MIN_UPLOAD_BYTES;
        if (replacesUpload || pack.byteCount >= FULL_PACK_BYTES || pack.blockSizes.size() >= FULL_PACK_BLOCK_COUNT) {
            closePack();
        }
    }

    /** Registers the open pack and starts to store it, unless it is empty. */
    public void closePack() {
        PackBuffer pack = buffer;
        if (pack == null) {
            return;
        }
        buffer = null;
        WriteBatch registration = new WriteBatch();
        BlockRegistry.registerPack(registration, pack.name, pack.blockSizes, pack.checksumSum);
        appendRegistration(registration);
        // Until the registration is durable, a successor can give the same name to other blocks.
        CompletableFuture<Void> write = writer.awaitDurable(Long.MAX_VALUE)
                .thenApplyAsync(
                        ignored -> pack.encodeAndFree(body -> encodePack(pack.name, body)),
                        store.getEnvironment().getBackgroundExecutor())
                .whenCompleteAsync((object, error) -> {}, store.getEventLoop())
                .thenCompose(object -> writePack(pack.name, object))
                .thenRun(() -> bufferedBytes -= pack.byteCount);
        ownWrites = CompletableFuture.allOf(ownWrites, write);
    }

    /** Returns a future that completes when the packs that this epoch has closed so far are stored. */
    public CompletableFuture<Void> awaitOwnPacks() {
        return ownWrites;
    }

    public void expediteInheritedPacks() {
        expediteSignal.complete(null);
    }

    /** Stores the packs of earlier epochs. After a failure, the next call continues. */
    public CompletableFuture<Void> settleInheritedPacks() {
        if (inheritedWrites.isDone() && !inheritedPacks.isEmpty()) {
            inheritedWrites = Futures.repeatWhile(
                    () -> settlePack(inheritedPacks.element()).thenApply(ignored -> {
                        inheritedPacks.remove();
                        return !inheritedPacks.isEmpty();
                    }),
                    store.getEventLoop());
        }
        return inheritedWrites;
    }

    /** A released pack is not written again, because its erasure may be complete. */
    private CompletableFuture<Void> settlePack(UnsettledBlocks.Pack pack) {
        String name = ShardLayout.getPackName(pack.position());
        return writer.awaitDurable(Long.MAX_VALUE)
                .thenCompose(ignored -> store.readFooter(getKey(name), ObjectFormat.TRAILER_BYTES, Priority.BACKGROUND))
                .thenCompose(stored -> index.read(view -> stored.isEmpty()
                        ? Optional.ofNullable(BlockRegistry.OBJECTS.get(view, Keys.encode(name)))
                        : Optional.<ObjectEntry>empty()))
                .thenCompose(entry -> entry.isPresent()
                        ? rebuildPack(name, pack.sections(), entry.get())
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> rebuildPack(String name, List<LogSection> sections, ObjectEntry entry) {
        long bodyBytes = sections.stream()
                .flatMap(section -> section.getBlockSizesList().stream())
                .mapToLong(Integer::longValue)
                .sum();
        return index.runRewriteStep(
                bodyBytes,
                () -> readPackBody(store, inheritedRoot, sections, entry.getReleasedChecksumsMap(), expediteSignal)
                        .thenCompose(body -> writePack(name, encodePack(name, List.of(body)))));
    }

    /** Reads the blocks of a pack from the segments of its {@code sections}, which follow the checkpoint of {@code root}. */
    public static CompletableFuture<ByteString> readPackBody(StoreClient store, Root root, List<LogSection> sections) {
        return readPackBody(store, root, sections, Map.of(), new CompletableFuture<>());
    }

    /** The blocks whose index in the pack is in {@code releasedChecksums} may be damaged. */
    private static CompletableFuture<ByteString> readPackBody(
            StoreClient store,
            Root root,
            List<LogSection> sections,
            Map<Integer, Integer> releasedChecksums,
            CompletableFuture<Void> expediteSignal) {
        Map<Integer, ObjectEntry> entriesByOffset = new HashMap<>();
        int packIndex = 0;
        for (LogSection section : sections) {
            ObjectEntry.Builder entry = ObjectEntry.newBuilder()
                    .addAllBlockSizes(section.getBlockSizesList())
                    .setChecksumSum(section.getChecksumSum());
            for (int sectionIndex = 0; sectionIndex < section.getBlockSizesCount(); sectionIndex++) {
                Integer checksum = releasedChecksums.get(packIndex++);
                if (checksum != null) {
                    entry.putReleasedChecksums(sectionIndex, checksum);
                }
            }
            entriesByOffset.put(section.getPackOffset(), entry.build());
        }
        Map<Integer, ByteString> partsByOffset = new TreeMap<>();
        Queue<LogSection> unreadSections = new ArrayDeque<>(sections);
        Supplier<CompletableFuture<Boolean>> readStep = () -> {
            LogSection section = unreadSections.poll();
            return section == null
                    ? CompletableFuture.completedFuture(false)
                    : readBlocks(
                                    store,
                                    root.getSegmentKey(section),
                                    section,
                                    Objects.requireNonNull(entriesByOffset.get(section.getPackOffset())))
                            .thenAccept(part -> partsByOffset.put(section.getPackOffset(), part))
                            .thenApply(ignored -> !unreadSections.isEmpty());
        };
        IntFunction<CompletableFuture<Void>> readerStarter =
                readerCount -> CompletableFuture.allOf(IntStream.range(0, Math.min(readerCount, unreadSections.size()))
                        .mapToObj(index -> Futures.repeatWhile(readStep, store.getEventLoop()))
                        .toArray(CompletableFuture<?>[]::new));
        CompletableFuture<Void> firstReaders = readerStarter.apply(PARALLEL_READ_COUNT);
        return CompletableFuture.anyOf(firstReaders, expediteSignal)
                .thenCompose(ignored -> CompletableFuture.allOf(firstReaders, readerStarter.apply(URGENT_READ_COUNT)))
                .thenApply(ignored -> ByteString.copyFrom(partsByOffset.values()));
    }

    /** A merged read can fail because of another shard, and cannot tell a redaction (R37) from damage, so a single one decides. */
    private static CompletableFuture<ByteString> readBlocks(
            StoreClient store, String key, LogSection section, ObjectEntry entry) {
        BlockObject blocks = new BlockObject(key, entry);
        ByteRange.Slice range = new ByteRange.Slice(section.getBodyOffset(), blocks.computeBodySize());
        return store.getRangeReadQueue()
                .readRange(
                        key,
                        range,
                        mergedRange -> SlotCopies.readRange(
                                store, key, mergedRange, Priority.BACKGROUND, (copyKey, bytes) -> bytes))
                .thenApplyAsync(bytes -> ByteString.copyFrom(blocks.extractBlocks(key, bytes)), store.getEventLoop())
                .exceptionallyComposeAsync(
                        error -> SlotCopies.readRange(
                                store,
                                key,
                                range,
                                Priority.BACKGROUND,
                                (copyKey, bytes) -> ByteString.copyFrom(
                                        blocks.extractBlocks(copyKey, UnsafeByteOperations.unsafeWrap(bytes)))),
                        store.getEventLoop());
    }

    private void appendRegistration(WriteBatch registration) {
        index.applyBatch(registration);
        writer.appendPackEnd(registration.toRecords());
    }

    private ByteBuffer encodePack(String name, List<ByteString> body) {
        return store.getFormat().encodeObject(getKey(name), ObjectType.DATA, body, ByteString.EMPTY);
    }

    private CompletableFuture<Void> writePack(String name, ByteBuffer object) {

        return store.createObject(getKey(name), object, Priority.BACKGROUND).thenAccept(token -> {
            if (token.isEmpty()) {
                throw new CorruptObjectException(getKey(name), "differs from the blocks in the log");
            }
        });
    }

    private String getKey(String name) {
        return ShardLayout.getObjectKey(log.shard(), name);
    }
}
