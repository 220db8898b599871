package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockRemoval;
import io.varve.protocol.v1.ChangePlan;
import io.varve.protocol.v1.ChangedBlock;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.CopyRows;
import io.varve.protocol.v1.EncodedRows;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PlanChanges;
import io.varve.protocol.v1.PlanUpsert;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UpsertPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Computes the parts of an upsert or a delete for a client without this library, and the rows that versions changed, on a node. It only reads. Each method throws
 * {@link IllegalArgumentException} or {@link TableException} if its arguments are invalid.
 */
public final class ChangePlanner {
    /** The objects of one block's entry in a plan. */
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** An upsert reads this many candidates at a time, and keeps only those with one of its keys. */
    private static final int CANDIDATE_BATCH_SIZE = 256;

    // A plan of changes ends after this many versions, or with the version in which it reaches one of these sizes.
    private static final int MAX_VERSION_COUNT = 2000;
    private static final int MAX_PLAN_BYTES = 2 << 20;
    private static final int MAX_READ_BYTES = 256 << 20;

    private ChangePlanner() {}

    public static ChangePlan planChanges(Database database, PlanChanges request) {
        long fromVersion = request.getFromVersion();
        checkArgument(
                fromVersion >= 0 && fromVersion <= request.getToVersion(),
                "from_version is %s; expected one from 0 to to_version, %s",
                fromVersion,
                request.getToVersion());
        TableChanges.History history = TableChanges.readHistory(
                database,
                request.getTable(),
                fromVersion,
                database.getSnapshot(fromVersion + Math.min(MAX_VERSION_COUNT, request.getToVersion() - fromVersion))
                        .getVersion(),
                WorkMeter.getMaxBytes() / 8);
        long lastVersion = history.lastVersion();
        ChangePlan.Builder plan = ChangePlan.newBuilder().setLastVersion(lastVersion);
        TableChanges changes;
        try {
            changes = TableChanges.open(
                            database, request.getTable(), fromVersion, database.getSnapshot(lastVersion), history)
                    .withoutValues();
        } catch (NotFoundException e) {
            // A later version may create the table.
            if (e.getCode() == FailureCode.TABLE_NOT_FOUND && lastVersion < request.getToVersion()) {
                return plan.build();
            }
            throw e;
        }
        long planBytes = 0;
        long readBytes = 0;
        long version = fromVersion;
        for (ChangedRows changed : changes) {
            // The search for deleted rows reads whole blocks, and a request must end within its timeout.
            if ((planBytes >= MAX_PLAN_BYTES || readBytes >= MAX_READ_BYTES) && changed.version() > version) {
                return plan.setLastVersion(version).build();
            }
            version = changed.version();
            BlockInfo block = changed.rows().getInfo();
            boolean hasAllRows = changed.rows().getRowCount()
                    == BlockStatistics.ofBlock(request.getTable(), block).rowCount();
            ChangedBlock.Builder described = ChangedBlock.newBuilder();
            block.getHeadRange().ifPresent(described::setHead);
            ChangedBlock entry = described
                    .setRowCount(changed.rows().getRowCount())
                    .setStoredSize(block.getStoredSize())
                    .setUncompressedSize(block.getUncompressedSize())
                    .setVersion(version)
                    .setIsDelete(changed.kind() == ChangedRows.Kind.DELETE)
                    .setBlockId(block.getId())
                    .setSelectedRows(
                            hasAllRows
                                    ? ByteString.EMPTY
                                    : ByteString.copyFrom(
                                            changed.rows().getStoredIndexes().toByteArray()))
                    .build();
            WorkMeter.reserveBytes(
                    ENTRY_OVERHEAD_BYTES + entry.getSelectedRows().size());
            planBytes += entry.getSerializedSize();
            readBytes += block.getUncompressedSize();
            plan.addBlocks(entry);
        }
        return plan.build();
    }

    public static UpsertPlan planUpsert(Database database, PlanUpsert request) {
        Snapshot snapshot = database.getSnapshot(request.getVersion());
        checkArgument(request.getKeyRowsCount() > 0, "key_rows is empty; expected at least one Arrow stream");
        List<UpsertKeys> collected = new ArrayList<>();
        WorkMeter.runComputation(() -> collected.add(collectKeys(request)));
        UpsertKeys keys = collected.get(0);
        UpsertPlan.Builder plan = UpsertPlan.newBuilder();
        RowBounds bounds = keys.getBounds();
        if (bounds == null) {
            return plan.build();
        }
        List<ColumnBounds> keyBounds = keys.addHashesTo(bounds.toMessages(bounds));
        TableChange.Builder change = plan.getChangeBuilder();
        change.getInsertionBuilder().addAllBounds(keyBounds);
        change.getNoInsertionBuilder().setSinceVersion(snapshot.getVersion()).addAllBounds(keyBounds);
        Set<OrderedRows.NewRow> outdatedRows = TableSnapshot.find(snapshot, request.getTable())
                .map(base -> {
                    checkArgument(
                            request.getTableMetadata().equals(ByteString.copyFrom(base.getMetadata())),
                            "table_metadata is not that of version %s",
                            snapshot.getVersion());
                    return addReplacedRows(
                            base,
                            keys,
                            () -> request.getMayMergeBlocks()
                                    && ScatteredBlocks.isUncontended(database, snapshot.getVersion()),
                            plan);
                })
                .orElse(Set.of());
        OrderedRows ordered = keys.getOrderedRows();
        if (ordered != null) {
            plan.setSkippedRows(
                    ByteString.copyFrom(ordered.findSkippedRows(outdatedRows).toByteArray()));
        }
        return plan.build();
    }

    /** Returns the copy of a block, and of those that it is merged with, without their deleted and their marked rows. */
    public static EncodedRows copyRows(Snapshot snapshot, CopyRows request) {
        TableSnapshot base = TableSnapshot.open(snapshot, request.getTable());
        long blockId = request.getRemoval().getBlockId();
        List<BlockRemoval> merged = request.getRemoval().getMergedBlocksList();
        checkArgument(
                merged.size() <= ScatteredBlocks.MAX_BLOCK_COUNT,
                "merged_blocks has %s blocks; the limit is %s",
                merged.size(),
                ScatteredBlocks.MAX_BLOCK_COUNT);
        Map<Long, BitSet> deletedRows = Maps.transformValues(
                Maps.uniqueIndex(Iterables.concat(List.of(request.getRemoval()), merged), BlockRemoval::getBlockId),
                removal -> BitSet.valueOf(removal.getDeletedRows().asReadOnlyByteBuffer()));
        List<BlockInfo> sources = ImmutableList.copyOf(base.findBlocks(deletedRows.keySet()));
        checkArgument(
                sources.size() == deletedRows.size(), "The table lacks one of the blocks %s", deletedRows.keySet());
        long keptCount = 0;
        for (BlockInfo source : sources) {
            BitSet rows = requireNonNull(deletedRows.get(source.getId()));
            int rowCount = BlockStatistics.ofBlock(base.getName(), source).rowCount();
            checkArgument(
                    rows.length() <= rowCount,
                    "deleted_rows has row %s; the block has %s rows",
                    rows.length() - 1,
                    rowCount);
            keptCount += rowCount - rows.cardinality();
        }
        EncodedRows.Builder copy = EncodedRows.newBuilder();
        CompactionPlan.Group group = new CompactionPlan.Group(sources, /* addsAllColumns= */ false, List.of());
        try (RowCopier copier = new RowCopier(base, block -> copy.addBlocks(RowCodec.describeBlock(block)))) {
            for (RowBlock block : base.readBlocks(sources)) {
                copier.copyRowsExcept(
                        block,
                        group,
                        requireNonNull(deletedRows.get(block.getInfo().getId())));
            }
            copier.flushBlocks();
        }
        long copiedCount = copy.getBlocksList().stream()
                .mapToLong(block -> BlockStatistics.parseMetadata(
                                block.getMetadata().toByteArray())
                        .rowCount())
                .sum();
        verify(copiedCount == keptCount, "The copy of block %s has %s rows", blockId, copiedCount);
        BitSet rows = requireNonNull(deletedRows.get(blockId));
        if (merged.isEmpty() && rows.cardinality() <= Limits.MAX_DECLARED_ROWS_PER_COMMIT) {
            BlockInfo source = sources.get(0);
            WorkMeter.reserveBytes(4L * Integer.BYTES * (rows.cardinality() + source.getMarkedRowCount()));
            BitSet storedRows = RowIndexes.toStored(rows, source.getMarkedRows());
            storedRows.stream().forEach(copy::addDeletedRows);
            new RowMoves()
                    .describeMove(new RewriteProgress.Removal(source, storedRows), source, new CopyPositions(), 0, 0)
                    .ifPresent(copy::setMove);
        }
        return copy.build();
    }

    private static UpsertKeys collectKeys(PlanUpsert request) {
        StoredSchema schema = RowCodec.parseSchema(request.getTableMetadata());
        TableSchema written = new TableSchema(request.getColumnsList().stream()
                .map(schema.schema()::getColumn)
                .toList());
        List<Column> stored = written.columns().stream()
                .map(column -> schema.findStoredColumn(column).orElseThrow())
                .toList();
        List<String> names = listNames(request.getKeyRows(0));
        String orderName = request.hasOrderColumn() ? request.getOrderColumn() : null;
        checkArgument(
                orderName == null || names.contains(orderName),
                "order_column is '%s'; expected one of the columns of key_rows, %s",
                orderName,
                names);
        List<String> keyNames = names.stream()
                .filter(name -> !name.equals(orderName) || request.getIsOrderColumnInKey())
                .toList();
        UpsertKeys keys = new UpsertKeys(written, stored, keyNames, orderName);
        keys.getOmittedFields().addPaths(request.getOmittedFieldsList());
        for (ByteString rows : request.getKeyRowsList()) {
            checkArgument(listNames(rows).equals(names), "The streams of key_rows have different columns");
            List<EncodedBlock> blocks = WorkMeter.runScoped(() -> RowCodec.encodeInTableTypes(schema, rows));
            WorkMeter.reserveBytes(
                    blocks.stream().mapToLong(block -> block.content.length).sum());
            blocks.forEach(block -> keys.addKeys(block, BlockStatistics.parseMetadata(block.metadata)));
            blocks.forEach(block -> WorkMeter.releaseBytes(block.content.length));
        }
        return keys;
    }

    private static List<String> listNames(ByteString rows) {
        return List.copyOf(ArrowBlock.parseContent(rows.toByteArray(), rows.size())
                .getColumns()
                .keySet());
    }

    /** Returns the upsert's outdated rows. */
    private static Set<OrderedRows.NewRow> addReplacedRows(
            TableSnapshot base, UpsertKeys keys, BooleanSupplier mayMerge, UpsertPlan.Builder plan) {
        ScatteredBlocks scattered = new ScatteredBlocks(base);
        RewriteProgress progress = new RewriteProgress(base.getMetadata(), keys);
        KeyLookup keyLookup = requireNonNull(progress.lookup);
        Iterable<BlockInfo> overlapping = FluentIterable.from(base.streamBlocks())
                .filter(block -> {
                    BlockStatistics statistics = BlockStatistics.ofBlock(base.getName(), block);
                    scattered.addBlock(block, statistics);
                    return keys.mayOverlap(statistics);
                })
                .transform(block -> BlockMemory.reserveBlock(BlockStatistics.removeBounds(block)));
        List<BlockInfo> candidates = new ArrayList<>();
        for (List<BlockInfo> batch : Iterables.partition(overlapping, CANDIDATE_BATCH_SIZE)) {
            List<BlockInfo> matching = keyLookup.selectMatchingBlocks(base, batch);
            batch.forEach(BlockMemory::releaseBlock);
            Iterables.addAll(candidates, BlockMemory.reserveEach(matching));
        }
        progress.beginAttempt(candidates);
        KeyLookup.Result lookup = keyLookup.findRows(base, candidates);
        progress.planMarks(base.getName(), lookup.replacedRows(), new MarkBudget());
        progress.checkOmittedColumns(base);
        List<BlockInfo> selected = scattered.selectBlocks();
        List<BlockInfo> merged = !selected.isEmpty() && mayMerge.getAsBoolean() ? selected : List.of();
        Set<Long> mergedIds = merged.stream().map(BlockInfo::getId).collect(Collectors.toSet());
        for (BlockInfo block : candidates) {
            BitSet rows = progress.getReplacedRows(block.getId());
            plan.setReplacedRowCount(plan.getReplacedRowCount() + rows.cardinality());
            if (mergedIds.contains(block.getId())) {
                continue;
            }
            if (progress.needsRewrite(block.getId())) {
                boolean keepsRows = rows.cardinality()
                        < BlockStatistics.ofBlock(base.getName(), block).rowCount();
                BlockRemoval.Builder removal = describeRemoval(block, progress);
                plan.addRemovals(keepsRows ? removal : removal.clearDeletedRows());
                WorkMeter.reserveBytes(
                        ENTRY_OVERHEAD_BYTES + removal.getDeletedRows().size());
            } else if (!rows.isEmpty()) {
                WorkMeter.reserveBytes(ENTRY_OVERHEAD_BYTES + 2L * Integer.BYTES * rows.cardinality());
                plan.getChangeBuilder()
                        .addMarks(RowMarks.newBuilder()
                                .setBlockId(block.getId())
                                .addAllRows(rows.stream().boxed().toList()));
            }
        }
        if (!merged.isEmpty()) {
            plan.getChangeBuilder().setMinMergedBlockId(Collections.min(mergedIds));
            BlockRemoval.Builder first = describeRemoval(merged.get(0), progress);
            merged.stream().skip(1).forEach(block -> first.addMergedBlocks(describeRemoval(block, progress)));
            plan.addRemovals(first);
        }
        return lookup.outdatedRows();
    }

    private static BlockRemoval.Builder describeRemoval(BlockInfo block, RewriteProgress progress) {
        byte[] bitmap = RowIndexes.toVisible(progress.getReplacedRows(block.getId()), block.getMarkedRows())
                .toByteArray();
        return BlockRemoval.newBuilder()
                .setBlockId(block.getId())
                .setVectorVersion(block.getMarkVersion())
                .setUncompressedSize(block.getUncompressedSize())
                // No byte would stand for all rows.
                .setDeletedRows(ByteString.copyFrom(Bytes.ensureCapacity(bitmap, 1, 0)));
    }
}
