package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.Snapshot;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.BlockRemoval;
import io.varve.protocol.v1.ColumnBounds;
import io.varve.protocol.v1.CopyRows;
import io.varve.protocol.v1.EncodedRows;
import io.varve.protocol.v1.PlanUpsert;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UpsertPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Computes the parts of an upsert or a delete that a client without this library commits, for nodes. It only reads. Each method throws
 * {@link IllegalArgumentException} or {@link TableException} if its arguments are invalid.
 */
public final class ChangePlanner {
    /** The hash set of the keys while it grows, and their filter. */
    private static final int HEAP_BYTES_PER_KEY = 80;

    private ChangePlanner() {}

    public static UpsertPlan planUpsert(Snapshot snapshot, PlanUpsert request) {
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
        TableSnapshot.find(snapshot, request.getTable()).ifPresent(base -> {
            checkArgument(
                    request.getTableMetadata().equals(ByteString.copyFrom(base.getMetadata())),
                    "table_metadata is not that of version %s",
                    snapshot.getVersion());
            addReplacedRows(base, keys, plan);
        });
        return plan.build();
    }

    /** Returns the copy of a block without its deleted and its marked rows. */
    public static EncodedRows copyRows(Snapshot snapshot, CopyRows request) {
        TableSnapshot base = TableSnapshot.open(snapshot, request.getTable());
        long blockId = request.getRemoval().getBlockId();
        BlockInfo source = Streams.stream(snapshot.findBlocks(base.getName(), List.of(blockId)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The table has no block " + blockId));
        WorkMeter.reserveBytes(2L * source.getStoredSize());
        BitSet deletedRows =
                BitSet.valueOf(request.getRemoval().getDeletedRows().asReadOnlyByteBuffer());
        int rowCount = BlockStatistics.ofBlock(base.getName(), source).rowCount();
        checkArgument(
                deletedRows.length() <= rowCount,
                "deleted_rows has row %s; the block has %s rows",
                deletedRows.length() - 1,
                rowCount);
        EncodedRows.Builder copy = EncodedRows.newBuilder();
        try (RowCopier copier = new RowCopier(base, block -> copy.addBlocks(RowCodec.describeBlock(block)))) {
            base.readBlocks(List.of(source))
                    .forEach(block -> copier.copyRowsExcept(block, CompactionPlan.Group.ofBlock(source), deletedRows));
            copier.flushBlocks();
        }
        long copiedCount = copy.getBlocksList().stream()
                .mapToLong(block -> BlockStatistics.parseMetadata(
                                block.getMetadata().toByteArray())
                        .rowCount())
                .sum();
        verify(
                copiedCount + deletedRows.cardinality() == rowCount,
                "The copy of block %s has %s rows",
                blockId,
                copiedCount);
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
        List<String> keyNames = listNames(request.getKeyRows(0));
        UpsertKeys keys = new UpsertKeys(written, stored, keyNames, null);
        for (ByteString rows : request.getKeyRowsList()) {
            checkArgument(listNames(rows).equals(keyNames), "The streams of key_rows have different columns");
            for (EncodedBlock block : RowCodec.encodeInTableTypes(schema, rows)) {
                BlockStatistics statistics = BlockStatistics.parseMetadata(block.metadata);
                WorkMeter.reserveBytes((long) HEAP_BYTES_PER_KEY * statistics.rowCount());
                WorkMeter.recordWork(block.content.length);
                keys.addKeys(block, statistics);
            }
        }
        return keys;
    }

    private static List<String> listNames(ByteString rows) {
        return List.copyOf(ArrowBlock.parseContent(rows.toByteArray(), rows.size())
                .getColumns()
                .keySet());
    }

    private static void addReplacedRows(TableSnapshot base, UpsertKeys keys, UpsertPlan.Builder plan) {
        List<BlockInfo> candidates = Streams.stream(base.listBlocks(List.of()))
                .filter(block -> keys.mayOverlap(BlockStatistics.ofBlock(base.getName(), block)))
                .toList();
        RewriteProgress progress = new RewriteProgress(base.getMetadata(), keys);
        progress.beginAttempt(candidates);
        Map<Long, BitSet> replacedRows =
                requireNonNull(progress.lookup).findRows(base, candidates).replacedRows();
        progress.planMarks(base.getName(), replacedRows, new MarkBudget());
        progress.checkOmittedColumns(base);
        for (BlockInfo block : candidates) {
            BitSet rows = progress.getReplacedRows(block.getId());
            plan.setReplacedRowCount(plan.getReplacedRowCount() + rows.cardinality());
            if (progress.needsRewrite(block.getId())) {
                boolean keepsRows = rows.cardinality()
                        < BlockStatistics.ofBlock(base.getName(), block).rowCount();
                plan.addRemovals(BlockRemoval.newBuilder()
                        .setBlockId(block.getId())
                        .setVectorVersion(block.getMarkVersion())
                        .setUncompressedSize(block.getUncompressedSize())
                        .setDeletedRows(
                                keepsRows
                                        ? ByteString.copyFrom(RowIndexes.toVisible(rows, block.getMarkedRows())
                                                .toByteArray())
                                        : ByteString.EMPTY));
            } else if (!rows.isEmpty()) {
                plan.getChangeBuilder()
                        .addMarksBuilder()
                        .setBlockId(block.getId())
                        .addAllRows(rows.stream().boxed().toList());
            }
        }
    }
}
