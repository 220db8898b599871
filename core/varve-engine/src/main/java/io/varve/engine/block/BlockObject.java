package io.varve.engine.block;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A registered object that holds blocks. */
public record BlockObject(String name, ObjectEntry entry) {
    /** Returns the offset of each block, followed by the size of the body. */
    long[] computeOffsets() {
        long[] offsets = new long[entry.getBlockSizesCount() + 1];
        for (int index = 0; index < entry.getBlockSizesCount(); index++) {
            offsets[index + 1] = offsets[index] + entry.getBlockSizes(index);
        }
        return offsets;
    }

    public int computeBodySize() {
        return Math.toIntExact(computeOffsets()[entry.getBlockSizesCount()]);
    }

    /** Verifies {@code body}, which was read from {@code key}, and returns its referenced blocks. */
    public List<ByteString> extractBlocks(String key, ByteString body) {
        if (body.size() != computeBodySize()) {
            throw new CorruptObjectException(
                    key, "is truncated: read " + body.size() + " bytes of " + computeBodySize());
        }
        long[] offsets = computeOffsets();
        List<ByteString> blocks = IntStream.range(0, entry.getBlockSizesCount())
                .mapToObj(index -> body.substring((int) offsets[index], (int) offsets[index + 1]))
                .toList();
        int checksumSum = IntStream.range(0, blocks.size())
                .map(index ->
                        entry.getReleasedChecksumsOrDefault(index, ObjectFormat.computeChecksum(blocks.get(index))))
                .sum();
        if (checksumSum != entry.getChecksumSum()) {
            throw new CorruptObjectException(key, "has a checksum mismatch in its blocks");
        }
        return streamReferencedIndexes().mapToObj(blocks::get).toList();
    }

    /** Adds the relocation key and the owner to each result of {@link #extractBlocks}. */
    List<RepackLayout.Block> describeBlocks(List<ByteString> blocks) {
        long[] offsets = computeOffsets();
        return Streams.mapWithIndex(
                        streamReferencedIndexes(),
                        (index, referenceIndex) -> new RepackLayout.Block(
                                entry.getRelocationKeysCount() > 0
                                        ? entry.getRelocationKeys(index)
                                        : ByteString.copyFrom(Relocations.encodeKey(name, offsets[index])),
                                BlockOwners.getOwner(entry, index),
                                blocks.get((int) referenceIndex)))
                .toList();
    }

    private IntStream streamReferencedIndexes() {
        Set<Integer> releasedIndexes = new HashSet<>(entry.getReleasedIndexesList());
        return IntStream.range(0, entry.getBlockSizesCount()).filter(index -> !releasedIndexes.contains(index));
    }

    /** Returns whether damage to a released block would fail {@link #extractBlocks}. */
    public boolean lacksReleasedChecksums() {
        return entry.getReleasedChecksumsCount() < entry.getReleasedIndexesCount();
    }
}
