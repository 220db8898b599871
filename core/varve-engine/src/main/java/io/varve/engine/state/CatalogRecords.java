package io.varve.engine.state;

import com.google.common.collect.Lists;
import io.varve.engine.format.BlockDescriptorRecord;
import io.varve.engine.format.BlockRecord;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.format.LocationRecord;
import io.varve.engine.format.ManifestRecord;
import io.varve.engine.format.RowMarksRecord;
import io.varve.engine.format.TableDeltaRecord;
import io.varve.engine.format.TagRecord;
import io.varve.protocol.TagIds;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.DeletionVector;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.TableDelta;
import io.varve.protocol.v1.TagDescriptor;

/** Converts manifests, blocks and tags between their wire messages and their stored records. */
public final class CatalogRecords {
    private CatalogRecords() {}

    public static ManifestRecord toRecord(Manifest message) {
        ManifestRecord.Builder builder = ManifestRecord.newBuilder()
                .setVersion(message.getVersion())
                .setCommitTimeMs(message.getCommitTimeMs())
                .setRequestId(message.getRequestId())
                .setIdempotencyKey(message.getIdempotencyKey())
                .setMessage(message.getMessage())
                .setLogPosition(message.getLogPosition())
                .addAllRestoredTables(message.getRestoredTablesList())
                .setMaxCommitTimeMs(message.getMaxCommitTimeMs());
        message.getTablesList().forEach(item -> builder.addTables(toRecord(item)));
        if (message.hasRestoredVersion()) {
            builder.setRestoredVersion(message.getRestoredVersion());
        }
        return builder.build();
    }

    public static Manifest toMessage(ManifestRecord record) {
        Manifest.Builder builder = Manifest.newBuilder()
                .setVersion(record.getVersion())
                .setCommitTimeMs(record.getCommitTimeMs())
                .setRequestId(record.getRequestId())
                .setIdempotencyKey(record.getIdempotencyKey())
                .setMessage(record.getMessage())
                .setLogPosition(record.getLogPosition())
                .addAllRestoredTables(record.getRestoredTablesList())
                .setMaxCommitTimeMs(record.getMaxCommitTimeMs());
        record.getTablesList().forEach(item -> builder.addTables(toMessage(item)));
        if (record.hasRestoredVersion()) {
            builder.setRestoredVersion(record.getRestoredVersion());
        }
        return builder.build();
    }

    public static TableDeltaRecord toRecord(TableDelta message) {
        // Adding an empty list allocates an array, and most commits have only such lists.
        TableDeltaRecord.Builder record = TableDeltaRecord.newBuilder();
        if (message.getRemovedBlockIdsCount() > 0) {
            record.addAllRemovedBlockIds(message.getRemovedBlockIdsList());
        }
        if (message.getMarkedBlockIdsCount() > 0) {
            record.addAllMarkedBlockIds(message.getMarkedBlockIdsList());
        }
        for (int index = 0; index < message.getDeletedRowsCount(); index++) {
            RowMarks rows = message.getDeletedRows(index);
            record.addDeletedRows(
                    RowMarksRecord.newBuilder().setBlockId(rows.getBlockId()).addAllRows(rows.getRowsList()));
        }
        return record.setTable(message.getTable())
                .setFirstBlockId(message.getFirstBlockId())
                .setAddedBlockCount(message.getAddedBlockCount())
                .setCreated(message.getCreated())
                .setTruncated(message.getTruncated())
                .setDropped(message.getDropped())
                .setMetadataChanged(message.getMetadataChanged())
                .setInsertedBlockCount(message.getInsertedBlockCount())
                .setMarkedRowCount(message.getMarkedRowCount())
                .setRowsUnchanged(message.getRowsUnchanged())
                .build();
    }

    public static TableDelta toMessage(TableDeltaRecord record) {
        // Adding an empty list allocates an array, and two of those triple the heap of a page of history.
        TableDelta.Builder message = TableDelta.newBuilder();
        if (record.getRemovedBlockIdsCount() > 0) {
            message.addAllRemovedBlockIds(record.getRemovedBlockIdsList());
        }
        if (record.getMarkedBlockIdsCount() > 0) {
            message.addAllMarkedBlockIds(record.getMarkedBlockIdsList());
        }
        return message.setTable(record.getTable())
                .setFirstBlockId(record.getFirstBlockId())
                .setAddedBlockCount(record.getAddedBlockCount())
                .setCreated(record.getCreated())
                .setTruncated(record.getTruncated())
                .setDropped(record.getDropped())
                .setMetadataChanged(record.getMetadataChanged())
                .setInsertedBlockCount(record.getInsertedBlockCount())
                .setMarkedRowCount(record.getMarkedRowCount())
                .setRowsUnchanged(record.getRowsUnchanged())
                .addAllDeletedRows(Lists.transform(
                        record.getDeletedRowsList(),
                        rows -> RowMarks.newBuilder()
                                .setBlockId(rows.getBlockId())
                                .addAllRows(rows.getRowsList())
                                .build()))
                .build();
    }

    public static BlockRecord toRecord(LocatedBlock message) {
        BlockRecord.Builder builder = BlockRecord.newBuilder();
        if (message.getRemovedVersionsCount() > 0) {
            builder.addAllRemovedVersions(message.getRemovedVersionsList());
        }
        if (message.hasBlock()) {
            builder.setBlock(toRecord(message.getBlock()));
        }
        if (message.hasLocation()) {
            builder.setLocation(toRecord(message.getLocation()));
        }
        return builder.build();
    }

    public static LocatedBlock toMessage(BlockRecord record) {
        LocatedBlock.Builder builder = LocatedBlock.newBuilder().addAllRemovedVersions(record.getRemovedVersionsList());
        if (record.hasBlock()) {
            builder.setBlock(toMessage(record.getBlock()));
        }
        if (record.hasLocation()) {
            builder.setLocation(toMessage(record.getLocation()));
        }
        return builder.build();
    }

    public static BlockDescriptorRecord toRecord(BlockDescriptor message) {
        return BlockDescriptorRecord.newBuilder()
                .setId(message.getId())
                .setAddedVersion(message.getAddedVersion())
                .setContentHash(message.getContentHash())
                .setUncompressedSize(message.getUncompressedSize())
                .setHeadSize(message.getHead().getSize())
                .setHeadChecksum(message.getHead().getChecksum())
                .setStoredSize(message.getStoredSize())
                .setMetadata(message.getMetadata())
                .build();
    }

    public static BlockDescriptor toMessage(BlockDescriptorRecord record) {
        BlockDescriptor.Builder message = BlockDescriptor.newBuilder()
                .setId(record.getId())
                .setAddedVersion(record.getAddedVersion())
                .setContentHash(record.getContentHash())
                .setUncompressedSize(record.getUncompressedSize())
                .setStoredSize(record.getStoredSize())
                .setMetadata(record.getMetadata());
        if (record.getHeadSize() > 0) {
            message.getHeadBuilder().setSize(record.getHeadSize()).setChecksum(record.getHeadChecksum());
        }
        return message.build();
    }

    public static DeletionVectorRecord toRecord(DeletionVector message) {
        DeletionVectorRecord.Builder record = DeletionVectorRecord.newBuilder().setVersion(message.getVersion());
        for (int index = 0; index < message.getRowsCount(); index++) {
            record.addRowGaps(message.getRows(index) - (index == 0 ? 0 : message.getRows(index - 1)));
        }
        return record.build();
    }

    public static DeletionVector toMessage(DeletionVectorRecord record) {
        DeletionVector.Builder message = DeletionVector.newBuilder().setVersion(record.getVersion());
        int row = 0;
        for (int index = 0; index < record.getRowGapsCount(); index++) {
            row += record.getRowGaps(index);
            message.addRows(row);
        }
        return message.build();
    }

    public static LocationRecord toRecord(BlockLocation message) {
        return LocationRecord.newBuilder()
                .setObject(message.getObject())
                .setOffset(message.getOffset())
                .setSize(message.getSize())
                .setChecksum(message.getChecksum())
                .build();
    }

    public static BlockLocation toMessage(LocationRecord record) {
        return BlockLocation.newBuilder()
                .setObject(record.getObject())
                .setOffset(record.getOffset())
                .setSize(record.getSize())
                .setChecksum(record.getChecksum())
                .build();
    }

    public static TagRecord toRecord(TagDescriptor message) {
        return TagRecord.newBuilder()
                .setName(message.getName())
                .setVersion(message.getVersion())
                .setCreateTimeMs(message.getCreateTimeMs())
                .setTagId(message.getTagId())
                .build();
    }

    public static TagDescriptor toMessage(TagRecord record) {
        return TagDescriptor.newBuilder()
                .setName(record.getName())
                .setVersion(record.getVersion())
                .setCreateTimeMs(record.getCreateTimeMs())
                .setTagId(TagIds.convertStoredId(record.getTagId()))
                .build();
    }
}
