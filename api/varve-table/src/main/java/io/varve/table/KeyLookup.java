package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.OrderedRows.NewRow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Finds the rows that an upsert replaces, from the key columns alone. Blocks are immutable, so a later attempt under the same schema reads
 * only the blocks that are new. All row indexes are stored ones.
 */
final class KeyLookup {
    private static final int PARALLEL_BLOCK_COUNT = 16;

    /** Up to this size of the blocks to read, fetching them whole saves a round trip and costs less than that. */
    private static final long MAX_WHOLE_FETCH_BYTES = 1 << 20;

    /** @param replacedRows by block id, for the blocks that have any */
    record Result(Map<Long, BitSet> replacedRows, Set<NewRow> outdatedRows) {
        static final Result EMPTY = new Result(Map.of(), Set.of());
    }

    /** The rows of one block that had one of the keys, and were unmarked at its read. */
    private static final class Matches {
        final BlockInfo block;
        final BitSet rows = new BitSet();

        /** With an order column: the upsert's row for each of {@link #rows}, and those of them that are newer than it. */
        final Map<Integer, NewRow> newRows = new HashMap<>();

        final BitSet newerRows = new BitSet();

        /** The rows that {@link #checkOmittedColumns} need not read. */
        final BitSet checkedRows = new BitSet();

        Matches(BlockInfo block) {
            this.block = block;
        }
    }

    private final UpsertKeys keys;
    private final Map<Long, Matches> matchesByBlockId = new ConcurrentHashMap<>();

    KeyLookup(UpsertKeys keys) {
        this.keys = keys;
    }

    /** {@code candidates} are the blocks of {@code base} whose bounds allow one of the keys. */
    Result findRows(TableSnapshot base, List<BlockInfo> candidates) {
        List<BlockInfo> unread =
                candidates.stream().filter(block -> !isRead(block)).toList();
        boolean fetchesWhole =
                unread.stream().mapToLong(BlockInfo::getStoredSize).sum() <= MAX_WHOLE_FETCH_BYTES;
        readBlocks(
                base,
                unread,
                (fetchesWhole ? base.getSchema() : keys.getSelectingSchema()).columns(),
                this::matchBlock);
        Set<NewRow> outdatedRows = new HashSet<>();
        for (BlockInfo block : candidates) {
            Matches matches = getMatches(block);
            RowIndexes.subtract(matches.newerRows, block.getMarkedRows()).stream()
                    .forEach(row -> outdatedRows.add(matches.newRows.get(row)));
        }
        Map<Long, BitSet> replacedRows = new LinkedHashMap<>();
        for (BlockInfo block : candidates) {
            Matches matches = getMatches(block);
            BitSet rows = RowIndexes.subtract(matches.rows, block.getMarkedRows());
            matches.newRows.forEach((row, newRow) -> rows.set(row, rows.get(row) && !outdatedRows.contains(newRow)));
            if (!rows.isEmpty()) {
                replacedRows.put(block.getId(), rows);
            }
        }
        return new Result(replacedRows, outdatedRows);
    }

    /** Throws {@link TableException} if one of the {@code replacedRows} of {@code blocks} has a value in a column that the upsert lacks. */
    void checkOmittedColumns(TableSnapshot base, List<BlockInfo> blocks, Map<Long, BitSet> replacedRows) {
        List<Column> columns = keys.listOmittedColumns(base.getSchema());
        List<BlockInfo> unchecked = blocks.stream()
                .filter(block -> !columns.isEmpty()
                        && replacedRows.containsKey(block.getId())
                        && !RowIndexes.subtract(replacedRows.get(block.getId()), getMatches(block).checkedRows)
                                .isEmpty())
                .toList();
        readBlocks(base, unchecked, columns, block -> {
            BitSet stored = RowIndexes.subtract(
                    requireNonNull(replacedRows.get(block.getInfo().getId())), getMatches(block.getInfo()).checkedRows);
            BitSet visible = RowIndexes.toVisible(stored, block.getInfo().getMarkedRows());
            try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                    VectorSchemaRoot rows = block.readStoredRows(columns, allocator)) {
                for (FieldVector vector : rows.getFieldVectors()) {
                    if (!visible.stream().allMatch(vector::isNull)) {
                        throw new TableException(
                                "The upsert lacks column '%s', in which a row that it replaces has a value; an upsert replaces whole rows"
                                        .formatted(vector.getName()));
                    }
                }
            }
            exemptRows(block.getInfo(), stored);
        });
    }

    void exemptRows(BlockInfo block, BitSet rows) {
        getMatches(block).checkedRows.or(rows);
    }

    private boolean isRead(BlockInfo block) {
        Matches matches = matchesByBlockId.get(block.getId());
        return matches != null && RowIndexes.keepsMarks(matches.block, block);
    }

    private Matches getMatches(BlockInfo block) {
        return requireNonNull(matchesByBlockId.get(block.getId()));
    }

    private static void readBlocks(
            TableSnapshot base, List<BlockInfo> blocks, List<Column> columns, Consumer<RowBlock> reader) {
        for (List<RowBlock> group : Iterables.partition(base.readBlocks(blocks, columns), PARALLEL_BLOCK_COUNT)) {
            group.forEach(RowBlock::awaitFetch);
            (WorkMeter.isMetered() ? group.stream() : group.parallelStream())
                    .forEach(block -> WorkMeter.runComputation(() -> reader.accept(block)));
        }
    }

    private void matchBlock(RowBlock block) {
        Matches matches = new Matches(block.getInfo());
        OrderedRows ordered = keys.getOrderedRows();
        List<Column> columns = keys.getSelectingSchema().columns();
        BitSet markedRows = block.getInfo().getMarkedRows();
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                VectorSchemaRoot rows = block.readRows(columns, allocator)) {
            List<ArrowArray> arrays =
                    rows.getFieldVectors().stream().map(ArrowArray::ofVector).toList();
            RowIndexes.Converter converter = new RowIndexes.Converter(markedRows);
            if (ordered == null) {
                keys.matchRows(arrays, (hash, row) -> matches.rows.set(converter.toStored(row)));
            } else {
                ArrowArray orders = arrays.get(columns.indexOf(ordered.getOrderColumn()));
                IntFunction<byte[]> encoder = SortKeys.createRowEncoder(List.of(orders));
                keys.matchRows(arrays, (hash, row) -> {
                    int stored = converter.toStored(row);
                    NewRow newRow = ordered.getNewestRow(hash);
                    matches.rows.set(stored);
                    matches.newRows.put(stored, newRow);
                    matches.newerRows.set(
                            stored,
                            !orders.isNull(row) && Arrays.compareUnsigned(encoder.apply(row), newRow.order()) > 0);
                });
            }
        }
        matchesByBlockId.put(block.getInfo().getId(), matches);
    }
}
