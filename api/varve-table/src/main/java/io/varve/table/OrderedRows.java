package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an upsert with an order column. They stay in memory until the commit, because only the version that it reads tells
 * which of them are <em>outdated</em>: older than a row of the table with their key. Of its own rows with one key, the newest counts, and of equally new
 * ones the last.
 */
final class OrderedRows {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 3;

    /** The heap of one key in {@link #newestRows}. */
    private static final int KEY_BYTES = 144;

    /** The newest row of a key. {@code order} sorts like its value in the order column. */
    @SuppressWarnings("ArrayRecordComponent") // Each row has one instance, so the identity of the array suffices.
    record NewRow(int blockIndex, int row, byte[] order) {}

    private final Column orderColumn;
    private final String storedOrderName;
    private final List<Column> storedColumns;
    private final List<EncodedBlock> blocks = new ArrayList<>();

    /** For each block, the rows whose key has a newer row. */
    private final List<BitSet> supersededRows = new ArrayList<>();

    private final Map<HashValue128, NewRow> newestRows = new HashMap<>();
    private long rowCount;
    private long contentBytes;
    private @Nullable Set<NewRow> omittedRows;
    private int writtenBlockCount;

    /** New blocks hold each column of {@code rowSchema} as the corresponding one of {@code storedColumns}. */
    OrderedRows(TableSchema rowSchema, List<Column> storedColumns, Column orderColumn) {
        if (!SortKeys.hasRowKeys(orderColumn.type())) {
            throw new IllegalArgumentException(
                    "Order column '%s' has the type %s; expected a number, a date, a timestamp or VARCHAR"
                            .formatted(orderColumn.name(), orderColumn.type()));
        }
        this.orderColumn = orderColumn;
        this.storedColumns = storedColumns;
        storedOrderName =
                storedColumns.get(rowSchema.columns().indexOf(orderColumn)).name();
    }

    Column getOrderColumn() {
        return orderColumn;
    }

    /** {@code keyHashes} has the key of each row of {@code block}, whose arrays are {@code columns}. */
    void addBlock(EncodedBlock block, Map<String, ArrowArray> columns, Iterable<HashValue128> keyHashes) {
        ArrowArray orders = requireNonNull(columns.get(storedOrderName));
        IntFunction<byte[]> encoder = SortKeys.createRowEncoder(List.of(orders));
        supersededRows.add(new BitSet());
        // The block, and the values of its order column again.
        WorkMeter.reserveBytes(2L * block.content.length);
        Iterator<HashValue128> hashes = keyHashes.iterator();
        for (int row = 0; hashes.hasNext(); row++) {
            rowCount++;
            if (orders.isNull(row)) {
                throw new TableException("Row %d of the upsert has a null in the order column '%s'"
                        .formatted(rowCount, orderColumn.name()));
            }
            int keyCount = newestRows.size();
            newestRows.merge(hashes.next(), new NewRow(blocks.size(), row, encoder.apply(row)), this::keepNewerRow);
            WorkMeter.reserveBytes((long) KEY_BYTES * (newestRows.size() - keyCount));
        }
        blocks.add(block);
        contentBytes += block.content.length;
        if (contentBytes + (long) KEY_BYTES * newestRows.size() > MAX_HEAP_BYTES) {
            throw new TableException(
                    "An upsert with an order column keeps its rows in memory, and its first %d exceed a third of the heap of %d MiB; split it, or raise -Xmx"
                            .formatted(rowCount, Runtime.getRuntime().maxMemory() >> 20));
        }
    }

    private NewRow keepNewerRow(NewRow earlier, NewRow later) {
        boolean keepsEarlier = Arrays.compareUnsigned(earlier.order, later.order) > 0;
        NewRow superseded = keepsEarlier ? later : earlier;
        supersededRows.get(superseded.blockIndex).set(superseded.row);
        return keepsEarlier ? earlier : later;
    }

    /** {@code keyHash} must be one of the upsert's. Concurrent calls are safe. */
    NewRow getNewestRow(HashValue128 keyHash) {
        return requireNonNull(newestRows.get(keyHash));
    }

    /** Returns whether the last call of {@link #writeBlocks} had these {@code outdatedRows}. */
    boolean isWrittenWithout(Set<NewRow> outdatedRows) {
        return outdatedRows.equals(omittedRows);
    }

    /** Passes blocks with the newest row of each key to {@code consumer}, except for {@code outdatedRows}. */
    void writeBlocks(Set<NewRow> outdatedRows, Consumer<EncodedBlock> consumer) {
        omittedRows = null;
        writtenBlockCount = 0;
        List<BitSet> omitted = listOmittedRows(outdatedRows);
        for (int index = 0; index < blocks.size(); index++) {
            EncodedBlock block = blocks.get(index);
            BitSet rows = omitted.get(index);
            List<EncodedBlock> copies = new ArrayList<>();
            WorkMeter.runComputation(
                    () -> copies.addAll(rows.isEmpty() ? List.of(block) : copyRowsExcept(block, rows)));
            copies.forEach(consumer);
            writtenBlockCount += copies.size();
        }
        omittedRows = outdatedRows;
    }

    /** Returns the rows that {@link #writeBlocks} would omit, counted through all blocks. */
    BitSet findSkippedRows(Set<NewRow> outdatedRows) {
        List<BitSet> omitted = listOmittedRows(outdatedRows);
        BitSet skipped = new BitSet();
        int endRow = 0;
        for (int index = 0; index < blocks.size(); index++) {
            int firstRow = endRow;
            omitted.get(index).stream().forEach(row -> skipped.set(firstRow + row));
            endRow += BlockStatistics.parseMetadata(blocks.get(index).metadata).rowCount();
        }
        return skipped;
    }

    private List<BitSet> listOmittedRows(Set<NewRow> outdatedRows) {
        List<BitSet> omitted =
                supersededRows.stream().map(rows -> (BitSet) rows.clone()).toList();
        outdatedRows.forEach(row -> omitted.get(row.blockIndex).set(row.row));
        return omitted;
    }

    int getWrittenBlockCount() {
        return writtenBlockCount;
    }

    /** Returns the number of rows that the last call of {@link #writeBlocks} omitted. */
    long getSkippedRowCount() {
        return omittedRows == null ? 0 : rowCount - newestRows.size() + omittedRows.size();
    }

    private List<EncodedBlock> copyRowsExcept(EncodedBlock block, BitSet rows) {
        DecodedBlock parsed = new DecodedBlock(ArrowBlock.parseContent(block.content, block.content.length));
        StoredSchema schema = StoredSchema.ofNewTable(new TableSchema(storedColumns));
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                VectorSchemaRoot remaining = ArrowRows.createRows(
                        storedColumns,
                        parsed.getRowCount() - rows.cardinality(),
                        allocator,
                        (target, index) -> parsed.readColumn(schema, storedColumns.get(index), target, rows))) {
            return BlockBuilder.encodeBlocks(remaining, storedColumns, allocator);
        }
    }
}
