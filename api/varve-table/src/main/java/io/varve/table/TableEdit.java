package io.varve.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.varve.client.BlockInfo;
import io.varve.client.ChangeFeed;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VersionExpiredException;
import io.varve.client.VersionInfo;
import io.varve.protocol.v1.ColumnBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations of a transaction on one table, and the version of that table to which they are applied. */
final class TableEdit {
    /** The blocks that a rewrite without a change of rows selects. */
    enum Compaction {
        SMALL_BLOCKS,
        DROPPED_COLUMNS,
        MARKED_ROWS,
        SORT
    }

    private final Database database;
    private final String name;
    private final PendingBlocks blocks;
    private final List<TableWriter> writers = new ArrayList<>();
    private final List<RowFilter> filters = new ArrayList<>();
    private final List<RowMatcher> evaluatingMatchers = new ArrayList<>();
    private final List<Column> usedColumns = new ArrayList<>();
    private ColumnBindings bindings = new ColumnBindings();
    private @Nullable UpsertKeys keys;
    private @Nullable Compaction compaction;
    private List<String> orderColumns = List.of();

    private @Nullable TableSnapshot base;
    private @Nullable RowBounds newRowBounds;
    private int newBlockCount;

    TableEdit(Database database, String name, PendingBlocks blocks) {
        this.database = database;
        this.name = name;
        this.blocks = blocks;
    }

    String getName() {
        return name;
    }

    /** Returns null if the table is absent, or has not been read. */
    @Nullable
    TableSnapshot getBase() {
        return base;
    }

    List<RowFilter> getFilters() {
        return filters;
    }

    @Nullable
    UpsertKeys getKeys() {
        return keys;
    }

    boolean isCompacted() {
        return compaction != null;
    }

    boolean writesRows() {
        return !writers.isEmpty();
    }

    long countWrittenRows() {
        return writers.stream().mapToLong(TableWriter::getRowCount).sum();
    }

    boolean selectsRows() {
        return keys != null || !filters.isEmpty();
    }

    @Nullable
    Compaction getCompaction() {
        return compaction;
    }

    void addCompaction(Compaction kind) {
        compaction = kind;
    }

    /** Returns null unless the edit is an upsert with an order column. */
    @Nullable
    OrderedRows getOrderedRows() {
        return keys == null ? null : keys.getOrderedRows();
    }

    /** Rewrites all blocks, in the order of {@code columns}. */
    void addSort(List<String> columns) {
        compaction = Compaction.SORT;
        orderColumns = List.copyOf(columns);
    }

    /** Returns no columns unless the edit is a sort. */
    List<String> getOrderColumns() {
        return orderColumns;
    }

    void addFilter(RowFilter filter) {
        checkUnwritten();
        filters.add(filter);
        addUsedColumns(filter.schema());
    }

    /** Gives each filter one time until {@link #endEvaluation}, and the ranges that hold at that time. */
    void beginEvaluation() {
        filters.replaceAll(filter -> {
            if (!(filter.matcher() instanceof RowMatcher matcher)) {
                return filter;
            }
            List<ColumnRange> ranges = new ArrayList<>(matcher.beginEvaluation());
            evaluatingMatchers.add(matcher);
            ranges.addAll(filter.ranges());
            return new RowFilter(filter.identity(), filter.schema(), ranges, matcher);
        });
    }

    void endEvaluation() {
        evaluatingMatchers.forEach(RowMatcher::endEvaluation);
        evaluatingMatchers.clear();
    }

    void setBindings(ColumnBindings bindings) {
        this.bindings = bindings;
    }

    /** Declares columns whose names the first base must bind. */
    void addUsedColumns(TableSchema schema) {
        usedColumns.addAll(schema.columns());
    }

    void addWriter(TableWriter writer) {
        writers.add(writer);
        keys = keys == null ? writer.getKeys() : keys;
    }

    /** Deletes and upserts select among committed rows only, so they cannot follow the transaction's own. */
    void checkUnwritten() {
        checkState(
                writers.isEmpty(),
                "The transaction already writes to table '%s'; its deletes must come first, then at most one upsert, then its appends",
                name);
    }

    List<Column> mapToStoredColumns(TableSchema schema) {
        return base == null ? schema.columns() : base.mapToStoredColumns(schema);
    }

    void addNewBounds(BlockStatistics statistics) {
        RowBounds bounds = new RowBounds(statistics.bounds());
        newRowBounds = newRowBounds == null ? bounds : newRowBounds.extendBy(bounds);
    }

    void addNewBlock(EncodedBlock block) {
        newBlockCount++;
        blocks.addNewBlock(name, block);
    }

    /** Returns the number of blocks with new rows, which precede the copies. */
    int countNewBlocks() {
        OrderedRows ordered = getOrderedRows();
        return newBlockCount + (ordered == null ? 0 : ordered.getWrittenBlockCount());
    }

    /**
     * Reads the table from {@code snapshot}. One that existed and was dropped since is not created again. Columns keep the
     * names that they had in the first base, by which the operations refer to them.
     */
    void readBase(Snapshot snapshot, boolean mayCreate) {
        TableSnapshot previous = base;
        if (previous != null && previous.hasSameState(snapshot)) {
            return;
        }
        base = previous == null && mayCreate
                ? TableSnapshot.find(snapshot, name).orElse(null)
                : TableSnapshot.open(snapshot, name);
        if (base == null) {
            bindings.bindOriginalNames(usedColumns);
        } else if (previous == null) {
            base = bindings.bindNames(usedColumns, base);
        } else {
            TableSnapshot latest = base;
            TableSnapshot renamed = latest.withNamesOf(previous);
            if (renamed.getSchema().equals(latest.getSchema())
                    || Arrays.equals(previous.getMetadata(), latest.getMetadata())
                    || !mayBeReplaced(previous, latest)) {
                base = renamed;
            }
            for (TableSchema schema : listSelectingSchemas()) {
                if (!base.mapToStoredColumns(schema).equals(previous.mapToStoredColumns(schema))) {
                    throw new TableException(
                            "The schema is incompatible: a column by which rows of table '%s' are selected was replaced"
                                    .formatted(name));
                }
            }
        }
    }

    /** Throws {@link TableException} unless the base has the columns that the operations read and write. */
    void checkColumns() {
        TableSnapshot table = base;
        if (table != null) {
            writers.forEach(writer -> writer.checkColumns(table));
            listSelectingSchemas().forEach(table::mapToStoredColumns);
        }
    }

    /** Returns the blocks of {@code table} whose bounds allow a row that a filter or a key selects. */
    List<BlockInfo> listCandidates(TableSnapshot table) {
        return listCandidates(table, (block, statistics) -> {});
    }

    /** {@code observer} gets all blocks of {@code table}. */
    List<BlockInfo> listCandidates(TableSnapshot table, BiConsumer<BlockInfo, BlockStatistics> observer) {
        List<RowBounds> selected = filters.stream()
                .map(filter -> RowBounds.ofRanges(table, filter.ranges()))
                .toList();
        return Streams.stream(table.listBlocks(List.of()))
                .filter(block -> {
                    BlockStatistics statistics = BlockStatistics.ofBlock(name, block);
                    observer.accept(block, statistics);
                    return selected.stream().anyMatch(bounds -> bounds.mayOverlap(statistics))
                            || (keys != null && keys.mayOverlap(statistics));
                })
                .toList();
    }

    /** Returns the indexes of the rows of {@code block} that any filter selects. */
    BitSet matchFilters(RowBlock block) {
        BitSet matches = new BitSet();
        filters.forEach(filter -> matches.or(filter.matcher().apply(block)));
        return matches.get(0, block.getRowCount());
    }

    /** Makes {@code commit} depend on the schema of the base. */
    void expectSchema(CommitBuilder commit) {
        commit.expectTableMetadata(name, base == null ? new byte[0] : base.getMetadata());
    }

    /** Gives the table the columns of all writers. */
    void createTable(CommitBuilder commit) {
        List<Column> columns = writers.stream()
                .flatMap(writer -> writer.getSchema().columns().stream())
                .distinct()
                .toList();
        commit.setRequiredTableMetadata(name, new TableSchema(columns).toMetadata());
    }

    /** Declares the new rows, and makes {@code commit} conflict with any since {@code readVersion} that it would select. */
    void declareBounds(CommitBuilder commit, long readVersion) {
        Optional<RowBounds> selected = Stream.concat(
                        filters.stream()
                                .map(filter ->
                                        base == null ? RowBounds.ALL : RowBounds.ofRanges(base, filter.ranges())),
                        Stream.ofNullable(keys == null ? null : keys.getBounds()))
                .reduce(RowBounds::extendBy);
        selected.ifPresent(bounds -> {
            // A commit that names a dropped table would create it.
            expectSchema(commit);
            commit.expectNoInsertion(name, readVersion, addKeyHashes(bounds.toMessages(bounds), filters.isEmpty()));
        });
        if (newRowBounds != null) {
            commit.declareInsertion(
                    name,
                    countNewBlocks(),
                    addKeyHashes(newRowBounds.toMessages(selected.orElse(RowBounds.ALL)), writers.size() == 1));
        }
    }

    void close() {
        writers.forEach(TableWriter::close);
    }

    /** A stored name identifies a renamed column only within one table, and not in a new table of the same name. */
    private boolean mayBeReplaced(TableSnapshot previous, TableSnapshot latest) {
        try {
            ChangeFeed feed = database.watch(previous.getVersion());
            for (Iterator<VersionInfo> versions = feed.iterator(); feed.getLastVersion() < latest.getVersion(); ) {
                VersionInfo version = versions.next();
                if (version.restoresTable(name)
                        || version.changes().stream()
                                .anyMatch(change -> (change.dropped() || change.truncated())
                                        && change.table().equals(name))) {
                    return true;
                }
            }
            return false;
        } catch (VersionExpiredException e) {
            return !latest.continuesFrom(previous);
        }
    }

    private List<ColumnBounds> addKeyHashes(List<ColumnBounds> bounds, boolean coverOnlyUpsert) {
        return keys != null && coverOnlyUpsert ? keys.addHashesTo(bounds) : bounds;
    }

    private List<TableSchema> listSelectingSchemas() {
        return Stream.concat(
                        filters.stream().map(RowFilter::schema),
                        Stream.ofNullable(keys).map(UpsertKeys::getSelectingSchema))
                .toList();
    }
}
