package io.varve.engine.state;

import io.varve.engine.format.BatchRecord;
import io.varve.engine.format.FormatCheckRecord;
import io.varve.engine.format.StagedBlockRecord;
import io.varve.engine.format.StagedTableRecord;
import io.varve.engine.format.UploadRecord;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.FormatCheck;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UploadedObject;

/** Converts the staged batches of transactions between their wire messages and their stored records. */
public final class JournalRecords {
    private JournalRecords() {}

    public static BatchRecord toRecord(Batch message) {
        BatchRecord.Builder builder =
                BatchRecord.newBuilder().setWriterId(message.getWriterId()).setIndex(message.getIndex());
        message.getChangesList().forEach(item -> builder.addChanges(toRecord(item)));
        return builder.build();
    }

    public static Batch toMessage(BatchRecord record) {
        Batch.Builder builder =
                Batch.newBuilder().setWriterId(record.getWriterId()).setIndex(record.getIndex());
        record.getChangesList().forEach(item -> builder.addChanges(toMessage(item)));
        return builder.build();
    }

    public static StagedTableRecord toRecord(TableChange message) {
        StagedTableRecord.Builder builder = StagedTableRecord.newBuilder().setTable(message.getTable());
        message.getAddedBlocksList().forEach(item -> builder.addAddedBlocks(toRecord(item)));
        if (message.hasFormatCheck()) {
            builder.setFormatCheck(toRecord(message.getFormatCheck()));
        }
        return builder.build();
    }

    public static TableChange toMessage(StagedTableRecord record) {
        TableChange.Builder builder = TableChange.newBuilder().setTable(record.getTable());
        record.getAddedBlocksList().forEach(item -> builder.addAddedBlocks(toMessage(item)));
        if (record.hasFormatCheck()) {
            builder.setFormatCheck(toMessage(record.getFormatCheck()));
        }
        return builder.build();
    }

    public static StagedBlockRecord toRecord(NewBlock message) {
        return StagedBlockRecord.newBuilder()
                .setContentHash(message.getContentHash())
                .setUncompressedSize(message.getUncompressedSize())
                .setHeadSize(message.getHead().getSize())
                .setHeadChecksum(message.getHead().getChecksum())
                .setMetadata(message.getMetadata())
                .build();
    }

    public static NewBlock toMessage(StagedBlockRecord record) {
        NewBlock.Builder message = NewBlock.newBuilder()
                .setContentHash(record.getContentHash())
                .setUncompressedSize(record.getUncompressedSize())
                .setMetadata(record.getMetadata());
        if (record.getHeadSize() > 0) {
            message.getHeadBuilder().setSize(record.getHeadSize()).setChecksum(record.getHeadChecksum());
        }
        return message.build();
    }

    public static FormatCheckRecord toRecord(FormatCheck message) {
        return FormatCheckRecord.newBuilder()
                .addAllColumnHashes(message.getColumnHashesList())
                .setRequiresNewTable(message.getRequiresNewTable())
                .build();
    }

    public static FormatCheck toMessage(FormatCheckRecord record) {
        return FormatCheck.newBuilder()
                .addAllColumnHashes(record.getColumnHashesList())
                .setRequiresNewTable(record.getRequiresNewTable())
                .build();
    }

    public static UploadRecord toRecord(UploadedObject message) {
        return UploadRecord.newBuilder()
                .setGeneration(message.getGeneration())
                .setObject(message.getObject())
                .addAllBlockSizes(message.getBlockSizesList())
                .addAllBlockChecksums(message.getBlockChecksumsList())
                .build();
    }

    public static UploadedObject toMessage(UploadRecord record) {
        return UploadedObject.newBuilder()
                .setGeneration(record.getGeneration())
                .setObject(record.getObject())
                .addAllBlockSizes(record.getBlockSizesList())
                .addAllBlockChecksums(record.getBlockChecksumsList())
                .build();
    }
}
