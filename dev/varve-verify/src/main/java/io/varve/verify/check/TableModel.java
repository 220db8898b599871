package io.varve.verify.check;

import io.varve.verify.history.ContentDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The metadata and blocks of one table name in every version. */
final class TableModel {
    private final String name;
    // Whether the table exists after each version that changed it.
    private final NavigableMap<Long, Boolean> changes = new TreeMap<>();
    private final NavigableMap<Long, String> metadataChanges = new TreeMap<>();
    private final Map<Long, BlockLifetime> blocks = new LinkedHashMap<>();
    private final Map<Long, BlockLifetime> liveBlocks = new LinkedHashMap<>();
    private long blockDigest;

    private static final class BlockLifetime {
        final long hash;
        final long addedVersion;
        // A restore gives a removed block another lifetime.
        final @Nullable BlockLifetime previous;
        long removedVersion = Long.MAX_VALUE;

        BlockLifetime(long hash, long addedVersion, @Nullable BlockLifetime previous) {
            this.previous = previous;
            this.hash = hash;
            this.addedVersion = addedVersion;
        }

        boolean isLiveAt(long version) {
            return addedVersion <= version && version < removedVersion;
        }
    }

    TableModel(String name) {
        this.name = name;
    }

    /** Returns the table's part of the digest of the newest version. */
    long getDigest() {
        return existsAt(Long.MAX_VALUE) ? ContentDigest.hashTable(name + getMetadata(Long.MAX_VALUE)) + blockDigest : 0;
    }

    boolean existsAt(long version) {
        Map.Entry<Long, Boolean> change = changes.floorEntry(version);
        return change != null && change.getValue();
    }

    /** Whether a version above {@code sinceVersion} and up to {@code version} changed the table. */
    boolean hasChanged(long sinceVersion, long version) {
        Long changeVersion = changes.higherKey(sinceVersion);
        return changeVersion != null && changeVersion <= version;
    }

    /** Returns the content hash of a block, if {@code version} has the block. */
    OptionalLong findHash(long version, long blockId) {
        BlockLifetime block = blocks.get(blockId);
        while (block != null && block.addedVersion > version) {
            block = block.previous;
        }
        return block != null && block.isLiveAt(version) ? OptionalLong.of(block.hash) : OptionalLong.empty();
    }

    void recordChange(long version, boolean exists) {
        changes.put(version, exists);
        if (!exists) {
            setMetadata(version, "");
        }
    }

    /** An absent table has empty metadata. */
    String getMetadata(long version) {
        Map.Entry<Long, String> change = metadataChanges.floorEntry(version);
        return change == null ? "" : change.getValue();
    }

    void setMetadata(long version, String metadata) {
        metadataChanges.put(version, metadata);
    }

    /** Returns false if {@code blockId} was used before. */
    boolean addBlock(long version, long blockId, long hash) {
        BlockLifetime block = new BlockLifetime(hash, version, blocks.get(blockId));
        liveBlocks.put(blockId, block);
        blockDigest += ContentDigest.hashBlock(name, blockId, hash);
        return blocks.put(blockId, block) == null;
    }

    void removeBlock(long version, long blockId) {
        BlockLifetime block = liveBlocks.remove(blockId);
        if (block != null) {
            block.removedVersion = version;
            blockDigest -= ContentDigest.hashBlock(name, blockId, block.hash);
        }
    }

    /** Gives {@code version} the content of {@code sourceVersion}. */
    void restoreContent(long version, long sourceVersion) {
        long previousDigest = getDigest();
        setMetadata(version, getMetadata(sourceVersion));
        for (long blockId : List.copyOf(blocks.keySet())) {
            OptionalLong hash = findHash(sourceVersion, blockId);
            if (hash.isEmpty()) {
                removeBlock(version, blockId);
            } else if (!liveBlocks.containsKey(blockId)) {
                addBlock(version, blockId, hash.getAsLong());
            }
        }
        if (getDigest() != previousDigest || existsAt(sourceVersion) != existsAt(version)) {
            recordChange(version, existsAt(sourceVersion));
        }
    }

    void removeAllBlocks(long version) {
        List.copyOf(liveBlocks.keySet()).forEach(blockId -> removeBlock(version, blockId));
    }
}
