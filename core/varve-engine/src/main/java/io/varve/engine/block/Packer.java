package io.varve.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.format.PackFooter;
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
import io.varve.engine.store.Footer;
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

    private static final int FOOTER_SUFFIX_BYTES = 64;

    /**
     * Tells a pack from the one that a discarded run has left at its name, as after an earlier copy was written over the store.
     * Such a run has another stream, or has added to the same blocks.
     */
    private record PackIdentity(String name, long streamId, long bodyBytes) {
        ByteString encodeFooter() {
            return PackFooter.newBuilder().setStreamId(streamId).build().toByteString();
        }

        boolean matches(Footer stored) {
            return stored.bodySize() == bodyBytes && stored.bytes().equals(encodeFooter());
        }
    }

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
        int owner = BlockOwners.computeOwner(decision.getInlineDatabase());
        decision.getInlineBlocks().forEach(block -> pack.addBlock(owner, block));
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
        BlockRegistry.registerPack(registration, pack.name, pack.blockSizes, pack.owners, pack.checksumSum);
        appendRegistration(registration);
        PackIdentity identity = new PackIdentity(pack.name, writer.getStreamId(), pack.byteCount);
        // Until the registration is durable, a successor can give the same name to other blocks.
        CompletableFuture<Void> write = writer.awaitDurable(Long.MAX_VALUE)
                .thenApplyAsync(
                        ignored -> pack.encodeAndFree(body -> encodePack(identity, body)),
                        store.getEnvironment().getBackgroundExecutor())
                .whenCompleteAsync((object, error) -> {}, store.getEventLoop())
                .thenCompose(object -> writePack(identity, object))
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
        long bodyBytes = pack.sections().stream()
                .flatMap(section -> section.getBlockSizesList().stream())
                .mapToLong(Integer::longValue)
                .sum();
        PackIdentity identity =
                new PackIdentity(name, inheritedRoot.getStreamId(pack.sections().get(0)), bodyBytes);
        return writer.awaitDurable(Long.MAX_VALUE)
                .thenCompose(ignored -> readFooter(name))
                .thenCompose(stored ->
                        index.read(view -> stored.filter(identity::matches).isEmpty()
                                ? Optional.ofNullable(BlockRegistry.OBJECTS.get(view, Keys.encode(name)))
                                : Optional.<ObjectEntry>empty()))
                .thenCompose(entry -> entry.isPresent()
                        ? rebuildPack(identity, pack.sections(), entry.get())
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> rebuildPack(PackIdentity identity, List<LogSection> sections, ObjectEntry entry) {
        return index.runRewriteStep(
                identity.bodyBytes(),
                () -> readPackBody(store, inheritedRoot, sections, entry.getReleasedChecksumsMap(), expediteSignal)
                        .thenCompose(body -> writePack(identity, encodePack(identity, List.of(body)))));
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

    private ByteBuffer encodePack(PackIdentity identity, List<ByteString> body) {
        return store.getFormat().encodeObject(getKey(identity.name()), ObjectType.DATA, body, identity.encodeFooter());
    }

    private CompletableFuture<Void> writePack(PackIdentity identity, ByteBuffer object) {
        return store.createObject(getKey(identity.name()), object, Priority.BACKGROUND)
                .thenCompose(token -> token.isPresent() ? CompletableFuture.allOf() : replacePack(identity, object));
    }

    /** A pack with the same identity stays, because it differs at most in blocks that were released and redacted (R37). */
    private CompletableFuture<Void> replacePack(PackIdentity identity, ByteBuffer object) {
        return readFooter(identity.name()).thenCompose(stored -> {
            if (stored.isEmpty()) {
                return writePack(identity, object);
            }
            if (identity.matches(stored.get())) {
                return CompletableFuture.allOf();
            }
            return store.swapObject(getKey(identity.name()), stored.get().token(), object, Priority.BACKGROUND)
                    .thenCompose(
                            token -> token.isPresent() ? CompletableFuture.allOf() : replacePack(identity, object));
        });
    }

    private CompletableFuture<Optional<Footer>> readFooter(String name) {
        return store.readFooter(getKey(name), FOOTER_SUFFIX_BYTES, Priority.BACKGROUND);
    }

    private String getKey(String name) {
        return ShardLayout.getObjectKey(log.shard(), name);
    }
}
