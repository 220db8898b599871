package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.OrderedRows.NewRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that an upsert replaces, from the key columns alone. Blocks are immutable, so a later attempt under the same schema reads
 * only the blocks that are new. All row indexes are stored ones.
 */
final class KeyLookup {
    private static final int PARALLEL_BLOCK_COUNT = 16;

    /** Up to this size of the blocks to read, fetching them whole saves a round trip and costs less than that. */
    private static final long MAX_WHOLE_FETCH_BYTES = 1 << 20;

    private static final int REFERENCE_BYTES = 8;
    private static final int SET_ENTRY_BYTES = 48;

    private interface NewRowVisitor {
        /** With an order column, {@code newRows} has the upsert's row for each of the matching {@code rows}, in their order. */
        void visitBlock(BlockInfo block, BitSet rows, List<NewRow> newRows);
    }

    /** @param replacedRows by block id, for the blocks that have any */
    record Result(Map<Long, BitSet> replacedRows, Set<NewRow> outdatedRows) {
        static final Result EMPTY = new Result(Map.of(), Set.of());
    }

    /** The rows of one block that had one of the keys, and were unmarked at its read. */
    private static final class Matches {
        final BlockInfo block;
        final RowSet rows;

        /** With an order column: those of {@link #rows} that are newer than the upsert's row. */
        final RowSet newerRows;

        /** With an order column: the upsert's row for each of {@link #rows}, in their order. Null if the block must be read again for them. */
        NewRow @Nullable [] newRows;

        /** The rows that {@link #checkOmittedColumns} need not read. */
        RowSet checkedRows = RowSet.EMPTY;

        Matches(BlockInfo block, BitSet rows, BitSet newerRows) {
            this.block = block;
            this.rows = RowSet.copyOf(rows);
            this.newerRows = RowSet.copyOf(newerRows);
        }
    }

    private final UpsertKeys keys;
    private final Map<Long, Matches> matchesByBlockId = new ConcurrentHashMap<>();

    /** What is left for {@link Matches#newRows}. A few keys can match all rows of a table. */
    private final AtomicLong remainingNewRowCount = new AtomicLong(WorkMeter.getMaxBytes() / 16 / REFERENCE_BYTES);

    KeyLookup(UpsertKeys keys) {
        this.keys = keys;
    }

    /** Reads {@code blocks}, and forgets those without one of the keys. Returns the others, which {@link #findRows} need not read again. */
    List<BlockInfo> selectMatchingBlocks(TableSnapshot base, List<BlockInfo> blocks) {
        readUnreadBlocks(base, blocks);
        blocks.stream()
                .filter(block -> getMatches(block).rows.isEmpty())
                .forEach(block -> matchesByBlockId.remove(block.getId()));
        return blocks.stream().filter(this::isRead).toList();
    }

    /** {@code candidates} are the blocks of {@code base} whose bounds allow one of the keys. */
    Result findRows(TableSnapshot base, List<BlockInfo> candidates) {
        readUnreadBlocks(base, candidates);
        Set<NewRow> outdatedRows = findOutdatedRows(base, candidates);
        Map<Long, RowSet> keptRows = new ConcurrentHashMap<>();
        if (!outdatedRows.isEmpty()) {
            visitNewRows(base, candidates, matches -> matches.rows, (block, rows, newRows) -> {
                BitSet kept = new BitSet();
                Iterator<NewRow> remaining = newRows.iterator();
                rows.stream().forEach(row -> kept.set(row, outdatedRows.contains(remaining.next())));
                keptRows.put(block.getId(), RowSet.copyOf(kept));
            });
        }
        Map<Long, RowSet> replacedRows = new LinkedHashMap<>();
        for (BlockInfo block : candidates) {
            RowSet matched = getMatches(block).rows;
            BitSet rows = RowIndexes.subtract(matched.toBitSet(), block.getMarkedRows());
            rows.andNot(keptRows.getOrDefault(block.getId(), RowSet.EMPTY).toBitSet());
            if (!rows.isEmpty()) {
                replacedRows.put(block.getId(), rows.equals(matched.toBitSet()) ? matched : RowSet.copyOf(rows));
            }
        }
        keptRows.values().forEach(rows -> WorkMeter.releaseBytes(rows.getHeapBytes()));
        return new Result(Maps.transformValues(replacedRows, RowSet::toBitSet), outdatedRows);
    }

    private Set<NewRow> findOutdatedRows(TableSnapshot base, List<BlockInfo> candidates) {
        Set<NewRow> outdatedRows = ConcurrentHashMap.newKeySet();
        visitNewRows(base, candidates, matches -> matches.newerRows, (block, rows, newRows) -> {
            BitSet newerRows = RowIndexes.subtract(getMatches(block).newerRows.toBitSet(), block.getMarkedRows());
            Iterator<NewRow> remaining = newRows.iterator();
            rows.stream().forEach(row -> {
                NewRow newRow = remaining.next();
                if (newerRows.get(row) && outdatedRows.add(newRow)) {
                    WorkMeter.reserveBytes(SET_ENTRY_BYTES);
                }
            });
        });
        return outdatedRows;
    }

    /** Visits each of {@code blocks} for which {@code selector} returns a row. It may call {@code visitor} concurrently. */
    private void visitNewRows(
            TableSnapshot base, List<BlockInfo> blocks, Function<Matches, RowSet> selector, NewRowVisitor visitor) {
        List<BlockInfo> unread = new ArrayList<>();
        for (BlockInfo block : blocks) {
            Matches matches = getMatches(block);
            NewRow[] newRows = matches.newRows;
            if (selector.apply(matches).isEmpty()) {
                continue;
            }
            if (newRows == null) {
                unread.add(block);
            } else {
                visitor.visitBlock(block, matches.rows.toBitSet(), Arrays.asList(newRows));
            }
        }
        readBlocks(
                base,
                unread,
                keys.getSelectingSchema().columns(),
                block -> matchBlock(block, /* newerRows= */ null, visitor));
    }

    private void readUnreadBlocks(TableSnapshot base, List<BlockInfo> blocks) {
        List<BlockInfo> unread = blocks.stream().filter(block -> !isRead(block)).toList();
        boolean fetchesWhole =
                unread.stream().mapToLong(BlockInfo::getStoredSize).sum() <= MAX_WHOLE_FETCH_BYTES;
        readBlocks(
                base,
                unread,
                (fetchesWhole ? base.getSchema() : keys.getSelectingSchema()).columns(),
                this::recordMatches);
    }

    private void recordMatches(RowBlock block) {
        BitSet newerRows = new BitSet();
        matchBlock(block, newerRows, (info, rows, newRows) -> {
            Matches matches = new Matches(info, rows, newerRows);
            if (remainingNewRowCount.addAndGet(-newRows.size()) >= 0) {
                WorkMeter.reserveBytes((long) REFERENCE_BYTES * newRows.size());
                matches.newRows = newRows.toArray(NewRow[]::new);
            }
            matchesByBlockId.put(info.getId(), matches);
        });
    }

    /** Throws {@link TableException} if one of the {@code replacedRows} of {@code blocks} has a value in a column or field that the upsert lacks. */
    void checkOmittedColumns(TableSnapshot base, List<BlockInfo> blocks, Map<Long, BitSet> replacedRows) {
        List<OmittedFields.Part> parts = keys.listOmittedParts(base.getSchema());
        List<Column> columns =
                parts.stream().map(OmittedFields.Part::column).distinct().toList();
        List<BlockInfo> unchecked = blocks.stream()
                .filter(block -> !columns.isEmpty()
                        && replacedRows.containsKey(block.getId())
                        && !RowIndexes.subtract(
                                        replacedRows.get(block.getId()),
                                        getMatches(block).checkedRows.toBitSet())
                                .isEmpty())
                .toList();
        readBlocks(base, unchecked, columns, block -> {
            BitSet stored = RowIndexes.subtract(
                    requireNonNull(replacedRows.get(block.getInfo().getId())),
                    getMatches(block.getInfo()).checkedRows.toBitSet());
            BitSet visible = RowIndexes.toVisible(stored, block.getInfo().getMarkedRows());
            try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                    VectorSchemaRoot rows = block.readStoredRows(columns, allocator)) {
                for (OmittedFields.Part part : parts) {
                    FieldVector vector = rows.getVector(columns.indexOf(part.column()));
                    if (visible.stream().anyMatch(row -> part.hasValue(vector, row))) {
                        throw new TableException(
                                "The upsert lacks %s, in which a row that it replaces has a value; an upsert replaces whole rows"
                                        .formatted(part.describePart()));
                    }
                }
            }
            exemptRows(block.getInfo(), stored);
        });
    }

    void exemptRows(BlockInfo block, BitSet rows) {
        Matches matches = getMatches(block);
        BitSet checkedRows = matches.checkedRows.toBitSet();
        checkedRows.or(rows);
        matches.checkedRows = RowSet.copyOf(checkedRows);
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
        // A metered scan reserves only the block that it has returned last.
        int groupSize = WorkMeter.isMetered() ? 1 : PARALLEL_BLOCK_COUNT;
        for (List<RowBlock> group : Iterables.partition(base.readBlocks(blocks, columns), groupSize)) {
            group.forEach(RowBlock::awaitFetch);
            (WorkMeter.isMetered() ? group.stream() : group.parallelStream())
                    .forEach(block -> WorkMeter.runComputation(() -> reader.accept(block)));
        }
    }

    /** Sets in {@code newerRows} the matching rows that are newer than the upsert's. */
    private void matchBlock(RowBlock block, @Nullable BitSet newerRows, NewRowVisitor visitor) {
        OrderedRows ordered = keys.getOrderedRows();
        List<Column> columns = keys.getSelectingSchema().columns();
        BitSet matchingRows = new BitSet();
        List<NewRow> newRows = new ArrayList<>();
        long listBytes = ordered == null ? 0 : (long) REFERENCE_BYTES * block.getRowCount();
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                VectorSchemaRoot rows = block.readRows(columns, allocator)) {
            WorkMeter.reserveBytes(listBytes);
            List<ArrowArray> arrays =
                    rows.getFieldVectors().stream().map(ArrowArray::ofVector).toList();
            RowIndexes.Converter converter =
                    new RowIndexes.Converter(block.getInfo().getMarkedRows());
            if (ordered == null) {
                keys.matchRows(arrays, (hash, row) -> matchingRows.set(converter.toStored(row)));
            } else {
                ArrowArray orders = arrays.get(columns.indexOf(ordered.getOrderColumn()));
                IntFunction<byte[]> encoder = SortKeys.createRowEncoder(List.of(orders));
                keys.matchRows(arrays, (hash, row) -> {
                    int stored = converter.toStored(row);
                    NewRow newRow = ordered.getNewestRow(hash);
                    matchingRows.set(stored);
                    newRows.add(newRow);
                    if (newerRows != null
                            && !orders.isNull(row)
                            && Arrays.compareUnsigned(encoder.apply(row), newRow.order()) > 0) {
                        newerRows.set(stored);
                    }
                });
            }
        }
        visitor.visitBlock(block.getInfo(), matchingRows, newRows);
        WorkMeter.releaseBytes(listBytes);
    }
}
