package io.varve.client;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.TableChange;
import java.util.LinkedHashMap;
import java.util.Map;

/** An immutable summary of the blocks that a {@link Transaction} had staged at one time. */
public final class Savepoint {
    private final int batchCount;

    /** The count and the digest of each table's blocks, in the order of first use. */
    private final Map<String, TableChange> tables;

    Savepoint() {
        this(0, new LinkedHashMap<>());
    }

    private Savepoint(int batchCount, Map<String, TableChange> tables) {
        this.batchCount = batchCount;
        this.tables = tables;
    }

    public int getBatchCount() {
        return batchCount;
    }

    /** Returns the number of staged blocks, which tells a resumed job where to continue. */
    public int getBlockCount() {
        return tables.values().stream()
                .mapToInt(TableChange::getStagedBlockCount)
                .sum();
    }

    Savepoint withBatch(Batch batch) {
        Map<String, TableChange> extended = new LinkedHashMap<>(tables);
        for (TableChange change : batch.getChangesList()) {
            TableChange previous = tables.getOrDefault(change.getTable(), TableChange.getDefaultInstance());
            extended.put(
                    change.getTable(),
                    TableChange.newBuilder()
                            .setTable(change.getTable())
                            .setStagedBlockCount(previous.getStagedBlockCount() + change.getAddedBlocksCount())
                            .setStagedDigest(
                                    BlockCodec.extendDigest(previous.getStagedDigest(), change.getAddedBlocksList()))
                            .setStagedMetadataDigest(BlockCodec.extendMetadataDigest(
                                    previous.getStagedMetadataDigest(), change.getAddedBlocksList()))
                            .build());
        }
        return new Savepoint(batchCount + 1, extended);
    }

    /** Makes {@code commit} name exactly these blocks. */
    void copyTo(Commit.Builder commit) {
        Map<String, TableChange> changes = new LinkedHashMap<>(tables);
        for (TableChange change : commit.getChangesList()) {
            changes.merge(
                    change.getTable(),
                    change,
                    (staged, other) -> other.toBuilder().mergeFrom(staged).build());
        }
        commit.clearChanges().addAllChanges(changes.values()).setBatchCount(batchCount);
    }
}
