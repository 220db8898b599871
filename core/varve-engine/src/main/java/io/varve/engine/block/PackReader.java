package io.varve.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.log.Root;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the blocks of a pack that may not be stored yet from their segments. Confined to the event loop of the store client. */
public final class PackReader {
    /** Checkpoints wait for a rebuilt pack. But after a failover many shards rebuild one, while commits need the CPU. */
    private static final int PARALLEL_READ_COUNT = 2;

    /** Applies while commits or takeovers wait for the memory that the checkpoint frees. Only waiting reads are merged. */
    private static final int URGENT_READ_COUNT = Packer.FULL_PACK_BLOCK_COUNT;

    private PackReader() {}

    /** Reads the blocks of a pack from the segments of its {@code sections}, which follow the checkpoint of {@code root}. */
    public static CompletableFuture<ByteString> readPackBody(StoreClient store, Root root, List<LogSection> sections) {
        return readPackBody(store, root, sections, Map.of(), new CompletableFuture<>());
    }

    /** The blocks whose index in the pack is in {@code releasedChecksums} may be damaged. {@code expediteSignal} raises the number of parallel reads. */
    static CompletableFuture<ByteString> readPackBody(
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
}
