package io.varve.engine.block;

import static java.util.Objects.requireNonNull;

import io.varve.engine.block.PackWriter.PackIdentity;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Index;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.UnflushedBlocks;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.OpenPack;
import io.varve.engine.state.OpenPacks;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamChannel;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectBody;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Flushes one epoch's inline blocks: it gathers them into packs, and stores each pack once its registration is durable (S5).
 * Confined to the shard's event loop. See journal/large-packs.md.
 *
 * <p>A pack is <em>open</em> from its first block, <em>closed</em> from the decision that registers it, and then <em>stored</em>. A
 * shard has one shared open pack, and one for each of its busiest databases.
 *
 * <p>Invariant: a decision names a block's pack and offset for good, so blocks are never reordered, and the log alone determines each
 * pack's bytes. A checkpoint closes all packs and waits for them, so no pack spans one.
 *
 * <p>Example: the busy database {@code a} commits at positions 10 and 12, and {@code b} at 11. That opens the packs 10 and 11. If the
 * leader then crashes, its successor registers both, and reads their blocks from the segments.
 */
public final class Packer implements OpenPacks {

    /** Releasing or checking one block reads the index entry of its pack, which lists all of them. */
    static final int FULL_PACK_BLOCK_COUNT = 1000;

    /** A pack can be full from this fraction of its largest size. */
    private static final int MIN_PACK_DIVISOR = 4;

    /** Log writes share the link with a pack, so its transfer should take at most this fraction of a second. */
    private static final int PACKS_PER_WINDOW = 16;

    /** Bounds the memory of a shard, and the packs that a successor or a backup reads from segments. */
    private static final int MAX_BUSY_DATABASE_COUNT = 3;

    /** The key of the shared pack. No database has this name. */
    private static final String SHARED = "";

    private final StoreClient store;
    private final PackWriter packWriter;
    private final LogWriter writer;
    private final Index index;
    private final MemoryPool memoryPool;
    private final int maxPackBytes;
    private final Root inheritedRoot;
    private final Queue<UnflushedBlocks.Pack> inheritedPacks;
    private final Map<String, PackBuffer> buffersByDatabase = new TreeMap<>();

    /** The databases with a pack of their own, and whether each has filled one since the last {@link #closePacks}. */
    private final Map<String, Boolean> hasFilledPackByDatabase = new HashMap<>();

    private CompletableFuture<Void> ownWrites = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> inheritedWrites = CompletableFuture.completedFuture(null);
    private long bufferedBytes;

    /** Completes when rebuilds, the running one too, must read faster. */
    private final CompletableFuture<Void> expediteSignal = new CompletableFuture<>();

    /** Takes over the {@code inherited} blocks of earlier epochs, and appends the registration of their open packs. */
    public Packer(ShardLog log, LogWriter writer, Index index, UnflushedBlocks inherited, int maxPackBytes) {
        this.store = log.store();
        this.packWriter = new PackWriter(log);
        this.writer = writer;
        this.index = index;
        this.memoryPool = index.getMemoryPool();
        this.maxPackBytes = maxPackBytes;
        this.inheritedRoot = inherited.root();
        this.inheritedPacks = new ArrayDeque<>(inherited.listPacks());
        WriteBatch registration = BlockRegistry.registerOpenPacks(inherited);
        if (!registration.isEmpty()) {
            appendRegistration(registration, StreamChannel.ALL_PACKS);
        }
    }

    @Override
    public OpenPack selectPack(String database) {
        PackBuffer buffer = buffersByDatabase.get(selectKey(database));
        long position = writer.getAppendedPosition() + 1;
        return buffer == null ? new OpenPack(position, ShardLayout.getPackName(position), 0) : buffer.describePack();
    }

    @Override
    public Set<Long> copyPositions() {
        return buffersByDatabase.values().stream()
                .map(buffer -> buffer.position)
                .collect(Collectors.toSet());
    }

    private String selectKey(String database) {
        return hasFilledPackByDatabase.containsKey(database) ? database : SHARED;
    }

    /** Returns the size of the blocks that are held in memory. */
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Adds the inline blocks of {@code decision} to their pack, and returns them for the log. Call {@link #closePackIfFull} once it is appended. */
    public StreamChannel.InlineBlocks addBlocks(Decision decision) {
        OpenPack target = decision.getInlinePack();
        PackBuffer pack = buffersByDatabase.computeIfAbsent(
                selectKey(decision.getInlineDatabase()), ignored -> new PackBuffer(target, memoryPool));
        List<ObjectBody> blocks = pack.addBlocks(decision);
        bufferedBytes += pack.byteCount - target.byteCount();
        return new StreamChannel.InlineBlocks(
                blocks, decision.getInlineChecksumSum(), target.position(), target.byteCount());
    }

    public void closePackIfFull(Decision decision) {
        String key = selectKey(decision.getInlineDatabase());
        PackBuffer pack = requireNonNull(buffersByDatabase.get(key));
        int addedBytes = pack.byteCount - decision.getInlinePack().byteCount();
        if (isFull(pack)) {
            closePack(key);
            recordBusyDatabases(pack);
        } else if (addedBytes >= Limits.MIN_UPLOAD_BYTES && writer.isLinkSaturated()) {
            // A full pack would delay the log for long. A pack for one commit costs as much as an upload.
            closePack(key);
        }
    }

    private boolean isFull(PackBuffer pack) {
        if (pack.byteCount >= maxPackBytes || pack.blockCount >= FULL_PACK_BLOCK_COUNT) {
            return true;
        }
        return pack.byteCount >= maxPackBytes / MIN_PACK_DIVISOR
                && (isMemoryScarce() || pack.byteCount >= writer.getWindow().getWindowBytes() / PACKS_PER_WINDOW);
    }

    /** Returns whether the memory tables and packs use a third of their limit. Half of it forces checkpoints, which cost more than small packs. */
    private boolean isMemoryScarce() {
        return memoryPool.getUsedBytes(MemoryPool.Stage.MEMORY_TABLES)
                > memoryPool.getFreeBytes(MemoryPool.Stage.MEMORY_TABLES) / 2;
    }

    private void recordBusyDatabases(PackBuffer fullPack) {
        fullPack.sumBytesByDatabase().forEach((database, byteCount) -> {
            if (hasFilledPackByDatabase.containsKey(database)
                    || (byteCount
                                    >= Math.max(fullPack.byteCount, maxPackBytes / MIN_PACK_DIVISOR)
                                            / MAX_BUSY_DATABASE_COUNT
                            && hasFilledPackByDatabase.size() < MAX_BUSY_DATABASE_COUNT)) {
                hasFilledPackByDatabase.put(database, true);
            }
        });
    }

    /** Registers the open packs and starts to store them. A database that has filled none since the last call loses its own. */
    public void closePacks() {
        List.copyOf(buffersByDatabase.keySet()).forEach(this::closePack);
        hasFilledPackByDatabase.values().removeIf(hasFilledPack -> !hasFilledPack);
        hasFilledPackByDatabase.replaceAll((database, hasFilledPack) -> false);
    }

    private void closePack(String key) {
        PackBuffer pack = requireNonNull(buffersByDatabase.remove(key));
        WriteBatch registration = new WriteBatch();
        BlockRegistry.registerPack(registration, pack.name, pack.getBlockSizes(), pack.getOwners(), pack.checksumSum);
        appendRegistration(registration, pack.position);
        PackIdentity identity = new PackIdentity(pack.name, writer.getStreamId(), pack.byteCount);
        // Until the registration is durable, a successor can give the same name to other blocks.
        CompletableFuture<Void> write = writer.awaitDurable(Long.MAX_VALUE)
                .thenCompose(ignored -> packWriter.writePack(identity, pack.finishBody()))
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
    public CompletableFuture<Void> flushInheritedPacks() {
        if (inheritedWrites.isDone() && !inheritedPacks.isEmpty()) {
            inheritedWrites = Futures.repeatWhile(
                    () -> flushPack(inheritedPacks.element()).thenApply(ignored -> {
                        inheritedPacks.remove();
                        return !inheritedPacks.isEmpty();
                    }),
                    store.getEventLoop());
        }
        return inheritedWrites;
    }

    /** A released pack is not written again, because its erasure may be complete. */
    private CompletableFuture<Void> flushPack(UnflushedBlocks.Pack pack) {
        String name = ShardLayout.getPackName(pack.position());
        long bodyBytes = pack.sections().stream()
                .flatMap(section -> section.getBlockSizesList().stream())
                .mapToLong(Integer::longValue)
                .sum();
        PackIdentity identity =
                new PackIdentity(name, inheritedRoot.getStreamId(pack.sections().get(0)), bodyBytes);
        return writer.awaitDurable(Long.MAX_VALUE)
                .thenCompose(ignored -> packWriter.isStored(identity))
                .thenCompose(isStored -> index.read(view -> isStored
                        ? Optional.<ObjectEntry>empty()
                        : Optional.ofNullable(BlockRegistry.OBJECTS.get(view, Keys.encode(name)))))
                .thenCompose(entry -> entry.isPresent()
                        ? rebuildPack(identity, pack.sections(), entry.get())
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> rebuildPack(PackIdentity identity, List<LogSection> sections, ObjectEntry entry) {
        return index.runRewriteStep(
                identity.bodyBytes(),
                () -> PackReader.readPackBody(
                                store, inheritedRoot, sections, entry.getReleasedChecksumsMap(), expediteSignal)
                        .thenCompose(body -> packWriter.writePack(
                                identity, ObjectBody.of(ByteStrings.listBuffers(List.of(body)), () -> {}))));
    }

    private void appendRegistration(WriteBatch registration, long packPosition) {
        index.applyBatch(registration);
        writer.appendPackEnd(registration.toRecords(), packPosition);
    }
}
