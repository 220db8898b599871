package io.varve.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.protocol.v1.FailureCode;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** A typed table in one version. It is thread-safe and holds no resources. */
public final class TableSnapshot {
    private static final int MAX_CACHED_BLOCK_COUNT = 4000;

    private final Snapshot snapshot;
    private final TableInfo info;
    private final StoredSchema schema;

    /** Null unless this is a result of {@link #withCachedListing}. It returns empty for a large table. */
    private @Nullable Supplier<Optional<List<BlockInfo>>> cachedListing;

    /** The totals of a table's blocks. */
    public record Size(long rowCount, long blockCount, long storedBytes) {}

    /** Opens a table that {@code snapshot} listed, or throws {@link TableException} if it holds raw blocks. */
    public TableSnapshot(Snapshot snapshot, TableInfo info) {
        this(
                snapshot,
                info,
                StoredSchema.fromTable(info)
                        .orElseThrow(() -> new TableException(
                                "Table '%s' holds raw blocks and has no schema; read it with 'varve cat' or the block API"
                                        .formatted(info.getName()))));
    }

    private TableSnapshot(Snapshot snapshot, TableInfo info, StoredSchema schema) {
        this.snapshot = snapshot.withMarkedBlocks();
        this.info = info;
        this.schema = schema;
    }

    public static TableSnapshot open(Snapshot snapshot, String table) {
        return new TableSnapshot(snapshot, snapshot.getTable(table));
    }

    /** Like {@link #open}, but returns empty if {@code snapshot} has no such table. */
    public static Optional<TableSnapshot> find(Snapshot snapshot, String table) {
        try {
            return Optional.of(open(snapshot, table));
        } catch (NotFoundException e) {
            if (e.getCode() != FailureCode.TABLE_NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns the same table, which keeps its list of blocks in memory if that is short. Planning a query lists a table several times. */
    public TableSnapshot withCachedListing() {
        TableSnapshot cached = new TableSnapshot(snapshot, info, schema);
        cached.cachedListing = Suppliers.memoize(() -> Optional.<List<BlockInfo>>of(ImmutableList.copyOf(
                        Iterables.limit(snapshot.listBlocks(getName()), MAX_CACHED_BLOCK_COUNT + 1)))
                .filter(blocks -> blocks.size() <= MAX_CACHED_BLOCK_COUNT));
        return cached;
    }

    public String getName() {
        return info.getName();
    }

    String getDatabaseName() {
        return snapshot.getDatabaseName();
    }

    public long getVersion() {
        return snapshot.getVersion();
    }

    /** The creation of a branch changes the shared blocks without a new version. */
    boolean hasSameState(Snapshot other) {
        return getVersion() == other.getVersion()
                && snapshot.getFirstUnsharedBlockId() == other.getFirstUnsharedBlockId();
    }

    /** See {@link Snapshot#getFirstUnsharedBlockId}. */
    boolean isShared(long blockId) {
        return blockId < snapshot.getFirstUnsharedBlockId();
    }

    public TableSchema getSchema() {
        return schema.schema();
    }

    /** Returns the columns by which compaction sorts rows, which is empty if the table has no sort key. */
    public List<Column> getSortKey() {
        return schema.getSortKey();
    }

    /** Lists the blocks, and reads none. */
    public Size computeSize() {
        long rowCount = 0;
        long blockCount = 0;
        long storedBytes = 0;
        for (BlockInfo block : listBlocks(List.of())) {
            rowCount += BlockStatistics.ofBlock(getName(), block).rowCount();
            blockCount++;
            storedBytes += block.getStoredSize();
        }
        return new Size(rowCount, blockCount, storedBytes);
    }

    /** Reads, in order and in bounded memory, the blocks that may have a row within all {@code ranges}. It filters no rows. */
    public Iterable<RowBlock> scanBlocks(List<ColumnRange> ranges) {
        return readBlocks(listBlocks(ranges));
    }

    /** Like {@link #scanBlocks(List)}, but fetches only {@code columns}. Without any, it fetches no block. */
    public Iterable<RowBlock> scanBlocks(List<ColumnRange> ranges, List<Column> columns) {
        return readBlocks(listBlocks(ranges), columns);
    }

    /** Returns this version with the column names of an {@code earlier} one. Blocks are the same under either. */
    TableSnapshot withNamesOf(TableSnapshot earlier) {
        return new TableSnapshot(snapshot, info, schema.withNamesOf(earlier.schema));
    }

    /** Returns a reader of the blocks of an {@code earlier} version of this table, with the schema of this one. */
    TableSnapshot withSnapshot(Snapshot earlier) {
        return new TableSnapshot(earlier, info, schema);
    }

    /** Returns this version with other {@code names} for the columns that have those stored columns. */
    TableSnapshot withNames(Map<Column, String> names) {
        return new TableSnapshot(snapshot, info, schema.withNames(names));
    }

    /** Reserves each block that it returns, for a caller that may keep them all. So do the other methods that are not named {@code stream}. */
    Iterable<BlockInfo> listBlocks(List<ColumnRange> ranges) {
        RowBounds bounds = RowBounds.ofRanges(this, ranges);
        return BlockMemory.reserveEach(Iterables.filter(
                streamBlocks(),
                block -> ranges.isEmpty() || bounds.mayOverlap(BlockStatistics.ofBlock(getName(), block))));
    }

    Iterable<BlockInfo> listBlocksFrom(long minBlockId, long maxCount) {
        return BlockMemory.reserveEach(streamBlocksFrom(minBlockId, maxCount));
    }

    Iterable<BlockInfo> findBlocks(Collection<Long> blockIds) {
        return BlockMemory.reserveEach(streamBlocks(blockIds));
    }

    /** Reserves nothing, so the caller must pass each block that it keeps to {@link BlockMemory#reserveBlock}. */
    Iterable<BlockInfo> streamBlocks() {
        Optional<List<BlockInfo>> cached = cachedListing == null ? Optional.empty() : cachedListing.get();
        return cached.isPresent() ? cached.get() : snapshot.listBlocks(getName());
    }

    Iterable<BlockInfo> streamBlocksFrom(long minBlockId, long maxCount) {
        return snapshot.listBlocksFrom(getName(), minBlockId).limit(maxCount);
    }

    Iterable<BlockInfo> streamBlocks(Collection<Long> blockIds) {
        return snapshot.findBlocks(getName(), blockIds);
    }

    /** Reads {@code blocks}, which this version listed, in their order and in bounded memory. */
    public Iterable<RowBlock> readBlocks(Iterable<BlockInfo> blocks) {
        return readBlocks(blocks, getSchema().columns());
    }

    Iterable<RowBlock> readBlocks(Iterable<BlockInfo> blocks, List<Column> columns) {
        return readBlocks(blocks, columns, KeyMatcher.ALL_ROWS, new LongAdder());
    }

    /** The caller must skip each block for which {@link RowBlock#mayMatchFilter} is false. */
    Iterable<RowBlock> readBlocks(
            Iterable<BlockInfo> blocks, List<Column> columns, KeyMatcher filter, LongAdder fetchedBytes) {
        return readBlocks(blocks, columns, filter, fetchedBytes, /* decompressesAhead= */ true);
    }

    /** Without {@code decompressesAhead}, a block is decompressed by the thread that reads it. */
    Iterable<RowBlock> readBlocks(
            Iterable<BlockInfo> blocks,
            List<Column> columns,
            KeyMatcher filter,
            LongAdder fetchedBytes,
            boolean decompressesAhead) {
        Set<String> names = resolveNames(columns);
        return () -> new TableScan(
                snapshot, getName(), schema, names, blocks.iterator(), filter, fetchedBytes, decompressesAhead);
    }

    /** Reads only the stored rows of each block that {@code selector} returns, which costs little if they are few. */
    Iterable<RowBlock> readSelectedRows(
            Iterable<BlockInfo> blocks, List<Column> columns, Function<BlockInfo, BitSet> selector) {
        Set<String> names = resolveNames(columns);
        return () -> new TableScan(
                        snapshot,
                        getName(),
                        schema,
                        names,
                        blocks.iterator(),
                        KeyMatcher.ALL_ROWS,
                        new LongAdder(),
                        /* decompressesAhead= */ true)
                .selectRows(selector);
    }

    private Set<String> resolveNames(List<Column> columns) {
        return columns.stream()
                .map(column -> getSchema().getColumn(column.name()).name())
                .collect(Collectors.toSet());
    }

    /** Starts to fetch the head of {@code block}. The result waits for its fields, which include dropped columns. */
    Supplier<List<Field>> fetchFields(BlockInfo block) {
        BlockSource source = new BlockSource(
                block,
                new BlockFetch(snapshot, getName(), block, new LongAdder())
                        .fetchColumns(Set.of(), KeyMatcher.ALL_ROWS));
        return () -> {
            try (DecodedBlock content = source.openContent()) {
                return content.listFields();
            } catch (IllegalArgumentException e) {
                throw RowBlock.describeInvalidBlock(getName(), block, e);
            }
        };
    }

    /** Throws {@link TableException} unless the table has every column of {@code expected}, with its type. */
    void checkColumns(TableSchema expected) {
        Set<Column> columns = new HashSet<>(getSchema().columns());
        for (Column column : expected.columns()) {
            if (!columns.contains(column)) {
                throw describeMissingColumn(column);
            }
        }
    }

    /** Returns the stored columns in which new blocks hold {@code written}, or throws {@link TableException}. */
    List<Column> mapToStoredColumns(TableSchema written) {
        return written.columns().stream()
                .map(column -> schema.findStoredColumn(column).orElseThrow(() -> describeMissingColumn(column)))
                .toList();
    }

    /**
     * Throws {@link TableException} unless the table reads {@code storedColumns} as the columns of {@code written}. After a
     * restore or in a new table, another column can have one of their stored names.
     */
    void checkStoredColumns(TableSchema written, List<Column> storedColumns) {
        for (int index = 0; index < storedColumns.size(); index++) {
            Column column = written.columns().get(index);
            if (!schema.findStoredColumn(column).equals(Optional.of(storedColumns.get(index)))) {
                throw schema.listStoredColumns().contains(storedColumns.get(index))
                        ? new TableException(
                                "The schema is incompatible: the columns of table '%s' changed, and it may have been replaced or restored"
                                        .formatted(getName()))
                        : describeMissingColumn(column);
            }
        }
    }

    private TableException describeMissingColumn(Column column) {
        return new TableException("The schema is incompatible: table '%s' has no column '%s' of type %s"
                .formatted(getName(), column.name(), column.type()));
    }

    /** Returns the version of the database's last restore. This must be the latest version. */
    long getRestoreVersion() {
        return snapshot.getRestoreVersion();
    }

    boolean continuesFrom(TableSnapshot earlier) {
        return info.continuesFrom(earlier.info);
    }

    byte[] getMetadata() {
        return info.getMetadata();
    }

    StoredSchema getStoredSchema() {
        return schema;
    }
}
