package io.varve.table;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one commit adds: first those with new rows, then those with copies of existing rows. A few megabytes
 * travel in the commit itself, and more are staged in a transaction.
 */
final class PendingBlocks implements AutoCloseable {
    /** Holds the copy of one full block beside a small upsert. */
    private static final int MAX_UNSTAGED_BYTES = 4 << 20;

    /** {@code copyIndex} counts the earlier copies, and is -1 for a block of new rows. */
    private record TableBlock(String table, EncodedBlock block, int copyIndex) {}

    /** {@code rowCount} is zero for a block of an upsert with an order column, which can be discarded like a copy but holds new rows. */
    private record Copy(String table, int rowCount) {}

    /** A row of the copy that follows {@code copyIndex} other copies of its table. */
    record CopiedRow(int copyIndex, int row) {}

    private final Database database;
    private final List<TableBlock> unstagedBlocks = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private final BitSet markedCopyIndexes = new BitSet();
    /** The state of the transaction before the copy at each marked index. */
    private final NavigableMap<Integer, Savepoint> savepoints = new TreeMap<>();

    private @Nullable Transaction transaction;
    private long reservedBytes;

    PendingBlocks(Job job) {
        database = job.getDatabase();
    }

    boolean isStaged() {
        return transaction != null;
    }

    void addNewBlock(String table, EncodedBlock block) {
        addBlock(new TableBlock(table, block, -1));
    }

    void addCopy(String table, EncodedBlock block) {
        addBlock(new TableBlock(table, block, copies.size()));
        copies.add(new Copy(table, BlockStatistics.parseMetadata(block.metadata).rowCount()));
    }

    /** Like {@link #addNewBlock}, for a block that {@link #discardCopies} can discard. It must precede all copies. */
    void addDiscardableBlock(String table, EncodedBlock block) {
        addBlock(new TableBlock(table, block, copies.size()));
        copies.add(new Copy(table, 0));
    }

    /** Locates ascending {@code positions}, which count the rows of {@code table} from the copy at {@code firstIndex} on. */
    List<CopiedRow> locateRows(String table, int firstIndex, long[] positions) {
        List<CopiedRow> rows = new ArrayList<>();
        int tableIndex = 0;
        long firstPosition = 0;
        for (int index = 0; rows.size() < positions.length; index++) {
            Copy copy = copies.get(index);
            if (copy.table().equals(table) && copy.rowCount() > 0) {
                long endPosition = firstPosition + (index < firstIndex ? 0 : copy.rowCount());
                while (rows.size() < positions.length && positions[rows.size()] < endPosition) {
                    rows.add(new CopiedRow(tableIndex, (int) (positions[rows.size()] - firstPosition)));
                }
                firstPosition = endPosition;
                tableIndex++;
            }
        }
        return rows;
    }

    /** Returns the row counts of the copies of {@code table} before the one at {@code endIndex}. */
    List<Integer> listCopyRowCounts(String table, int endIndex) {
        return copies.stream()
                .limit(endIndex)
                .filter(copy -> copy.table().equals(table) && copy.rowCount() > 0)
                .map(Copy::rowCount)
                .toList();
    }

    /** Returns the number of rows in the copies that the commit adds to {@code table}. */
    long getCopiedRowCount(String table) {
        return copies.stream()
                .filter(copy -> copy.table().equals(table))
                .mapToLong(Copy::rowCount)
                .sum();
    }

    /** Returns the index of the next copy, for {@link #discardCopies}. */
    int markCopyIndex() {
        markedCopyIndexes.set(copies.size());
        return copies.size();
    }

    /** Discards the copies from the marked {@code firstIndex} on. */
    void discardCopies(int firstIndex) {
        Savepoint savepoint = savepoints.get(firstIndex);
        if (transaction != null && savepoint != null) {
            transaction.rollbackTo(savepoint);
        }
        unstagedBlocks.removeIf(entry -> entry.copyIndex() >= firstIndex);
        savepoints.tailMap(firstIndex).clear();
        copies.subList(firstIndex, copies.size()).clear();
    }

    /** Nodes accept a sectioned frame only if the commit {@code namesSchemas}. */
    CommitBuilder newCommit(boolean namesSchemas) {
        CommitBuilder commit = transaction == null ? database.newCommit() : transaction.newCommit();
        unstagedBlocks.forEach(entry -> commit.addBlock(
                entry.table(),
                entry.block().content,
                entry.block().metadata,
                namesSchemas ? entry.block().getCompressor() : BlockCodec.DEFAULT_COMPRESSOR));
        return commit;
    }

    /** Discards the blocks unless they are committed. */
    @Override
    public void close() {
        if (transaction != null) {
            transaction.close();
        }
    }

    private void addBlock(TableBlock added) {
        // The content and its frame. A task's client stages no more than the limit at a time.
        long byteCount = Math.min(2L * added.block().content.length, WorkMeter.getMaxBytes() / 4 - reservedBytes);
        WorkMeter.reserveBytes(byteCount);
        reservedBytes += byteCount;
        unstagedBlocks.add(added);
        if (transaction == null) {
            if (unstagedBlocks.size() == 1
                    || unstagedBlocks.stream()
                                    .mapToLong(entry -> entry.block().content.length)
                                    .sum()
                            <= MAX_UNSTAGED_BYTES) {
                return;
            }
            transaction = database.beginTransaction();
        }
        for (TableBlock entry : unstagedBlocks) {
            if (entry.copyIndex() >= 0 && markedCopyIndexes.get(entry.copyIndex())) {
                savepoints.put(entry.copyIndex(), transaction.createSavepoint());
            }
            transaction.stageImmutableBlock(
                    entry.table(),
                    entry.block().content,
                    entry.block().metadata,
                    entry.block().getCompressor());
        }
        unstagedBlocks.clear();
    }
}
