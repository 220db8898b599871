package io.varve.engine.ledger;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TableChange;
import java.util.Comparator;

/** Digests of requests. Neither depends on how blocks were compressed, staged or uploaded. Part of the storage format. */
public final class RequestDigests {
    private RequestDigests() {}

    /** Digests what a job does: its tables, block content and removals. */
    public static ByteString digestContent(Request request) {
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        Requests.getChanges(request).stream()
                .sorted(Comparator.comparing(TableChange::getTable))
                .forEachOrdered(change -> putContent(stream, change));
        if (request.hasRestore()) {
            stream.putLong(request.getRestore().getVersion());
        }
        return BlockCodec.encodeHash(stream.get());
    }

    /** Digests all of the caller's arguments. */
    static ByteString digestRequest(Request request) {
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        stream.putInt(request.getOperationCase().getNumber()).putString(request.getIdempotencyKey());
        for (TableChange change : Requests.getChanges(request)) {
            putContent(stream, change);
            stream.putBoolean(change.hasExpectedMetadata())
                    .putByteArray(change.getExpectedMetadata().toByteArray());
            if (change.getMetadataRequired()) {
                stream.putBoolean(true);
            }
            change.getAddedBlocksList()
                    .forEach(block -> stream.putByteArray(block.getMetadata().toByteArray()));
        }
        if (request.hasCommit()) {
            Commit commit = request.getCommit();
            stream.putBoolean(commit.hasExpectedVersion()).putLong(commit.getExpectedVersion());
            stream.putByteArray(commit.getTablesUnchanged().toByteArray()).putString(commit.getMessage());
        } else if (request.hasStageBatch()) {
            StageBatch stage = request.getStageBatch();
            stream.putByteArray(stage.getTransaction().toByteArray())
                    .putInt(stage.getBatch().getIndex());
        } else {
            stream.putByteArray(request.toBuilder()
                    .clearRequestId()
                    .clearLogPosition()
                    .clearInternal()
                    .build()
                    .toByteArray());
        }
        return BlockCodec.encodeHash(stream.get());
    }

    private static void putContent(HashStream128 stream, TableChange change) {
        stream.putString(change.getTable()).putBoolean(change.getTruncate()).putBoolean(change.getDrop());
        stream.putBoolean(change.hasMetadata())
                .putByteArray(change.getMetadata().toByteArray());
        stream.putByteArray(BlockCodec.extendDigest(change.getStagedDigest(), change.getAddedBlocksList())
                .toByteArray());
        stream.putInt(change.getStagedBlockCount() + change.getAddedBlocksCount());
        change.getRemovedBlockIdsList().forEach(stream::putLong);
        stream.putInt(change.getRemovedBlockIdsCount());
    }
}
