package io.varve.engine.ledger;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.varve.engine.format.LedgerEntry;
import io.varve.engine.format.ReceiptRecord;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.StageBatch;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableRestore;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Digests of requests. None depends on how blocks were compressed or uploaded. Part of the storage format. */
public final class RequestDigests {
    private RequestDigests() {}

    /** Digests what a job does, for its key or its transaction. */
    public static ByteString digestContent(Request request) {
        return request.getJob().hasSummary() ? digestJob(request) : digestChanges(request);
    }

    /** Returns whether {@code request} has the content for which {@link #digestContent} returned {@code stored}. */
    public static boolean matchesContent(ByteString stored, Request request) {
        return matchesJob(stored, request) || matchesDigest(stored, digestChanges(request));
    }

    /** Digests all of the caller's arguments, for its request id. */
    static ByteString digestRequest(Request request) {
        return request.getJob().hasSummary() ? digestJob(request) : digestFields(request);
    }

    /** Like {@link #digestRequest}, but equal for staged and unstaged blocks. Empty if the request needs no such digest. */
    static ByteString digestCommit(Request request) {
        return needsCommitDigest(request) ? hashCommit(request) : ByteString.EMPTY;
    }

    private static ByteString hashCommit(Request request) {
        // A committed key and a job's arguments are compared without regard to staging.
        if (!request.hasCommit()
                || request.getJob().hasSummary()
                || !request.getIdempotencyKey().isEmpty()) {
            return ByteString.EMPTY;
        }
        return hashFields(request, change -> List.of()).concat(digestBlockMetadata(request));
    }

    /** Returns whether a staged repetition of {@code request} can be compared only by {@link #digestCommit}. */
    private static boolean needsCommitDigest(Request request) {
        for (TableChange change : request.getCommit().getChangesList()) {
            for (NewBlock block : change.getAddedBlocksList()) {
                if (!block.getMetadata().isEmpty()) {
                    return true;
                }
            }
        }
        return request.getCommit().hasTransaction();
    }

    /** The digest that a plain commit of the staged blocks would have is known if they have no metadata. */
    private static boolean matchesUnstaged(ByteString stored, Request request) {
        return request.getCommit().hasTransaction()
                && request.getCommit().getChangesList().stream()
                        .allMatch(change -> !change.hasStagedMetadataDigest()
                                || change.getStagedMetadataDigest()
                                        == BlockCodec.extendMetadataDigest(0, listEmptyBlocks(change)))
                && stored.equals(hashFields(
                        request, change -> Iterables.concat(listEmptyBlocks(change), change.getAddedBlocksList())));
    }

    private static List<NewBlock> listEmptyBlocks(TableChange change) {
        return Collections.nCopies(change.getStagedBlockCount(), NewBlock.getDefaultInstance());
    }

    static boolean matchesRequest(LedgerEntry entry, Request request) {
        return matchesJob(entry.getRequestDigest(), request)
                || matchesDigest(entry.getRequestDigest(), digestFields(request))
                || matchesDigest(entry.getCommitDigest(), hashCommit(request))
                || matchesUnstaged(entry.getRequestDigest(), request);
    }

    /** Returns whether {@code request} was computed from the same inputs as the commit of {@code receipt}. */
    static boolean matchesInputs(ReceiptRecord receipt, Request request) {
        ByteString inputsDigest = request.getJob().getSummary().getInputsDigest();
        return !inputsDigest.isEmpty() && inputsDigest.equals(receipt.getJob().getInputsDigest());
    }

    private static boolean matchesJob(ByteString stored, Request request) {
        return request.getJob().hasSummary() && stored.equals(digestJob(request));
    }

    /** Compares a suffix only if both digests have it. Those of earlier releases have fewer. */
    private static boolean matchesDigest(ByteString stored, ByteString computed) {
        return !stored.isEmpty() && !computed.isEmpty() && (stored.startsWith(computed) || computed.startsWith(stored));
    }

    private static ByteString digestJob(Request request) {
        return BlockCodec.encodeHash(Hashing.murmur3_128()
                .hashStream()
                .putInt(request.getOperationCase().getNumber())
                .putString(request.getIdempotencyKey())
                .putByteArray(request.getJob().getSummary().getArgumentsDigest().toByteArray())
                .get());
    }

    /** Returns a digest of the added blocks' metadata, or an empty string if the request omits that of its staged blocks. */
    private static ByteString digestBlockMetadata(Request request) {
        long digest = 0;
        for (TableChange change : Requests.getChanges(request)) {
            if (change.getStagedBlockCount() > 0 && !change.hasStagedMetadataDigest()) {
                return ByteString.EMPTY;
            }
            long tableDigest =
                    BlockCodec.extendMetadataDigest(change.getStagedMetadataDigest(), change.getAddedBlocksList());
            // A sum does not depend on the order of the tables.
            digest += tableDigest * (Hashing.xxh3_64().hashCharsToLong(change.getTable()) | 1);
        }
        return ByteString.copyFrom(Longs.toByteArray(digest));
    }

    private static ByteString digestChanges(Request request) {
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        Requests.getChanges(request).stream()
                .sorted(Comparator.comparing(TableChange::getTable))
                .forEachOrdered(change -> putContent(stream, change));
        putOffsets(stream, request);
        if (request.getRestore().hasTables()) {
            TableRestore restore = request.getRestore().getTables();
            stream.putLong(restore.getVersion());
            for (List<String> names :
                    List.of(restore.getNamesList(), restore.getRestoredOffsetsList(), restore.getKeptOffsetsList())) {
                names.stream().sorted().distinct().forEachOrdered(stream::putString);
                stream.putString("");
            }
        } else if (request.hasRestore()) {
            stream.putLong(request.getRestore().getVersion());
        }
        ByteString suffix = digestBlockMetadata(request);
        return BlockCodec.encodeHash(stream.get())
                .concat(suffix.isEmpty() ? suffix : suffix.concat(digestRequiredFlags(request)));
    }

    /** Returns a digest of the tables whose metadata becomes required, or an empty string if the request sets no metadata. */
    private static ByteString digestRequiredFlags(Request request) {
        List<TableChange> changes = Requests.getChanges(request);
        if (changes.stream().noneMatch(TableChange::hasMetadata)) {
            return ByteString.EMPTY;
        }
        return ByteString.copyFrom(Longs.toByteArray(changes.stream()
                .filter(change -> change.hasMetadata() && change.getMetadataRequired())
                .mapToLong(change -> Hashing.xxh3_64().hashCharsToLong(change.getTable()))
                .sum()));
    }

    private static ByteString digestFields(Request request) {
        ByteString digest = hashFields(request, TableChange::getAddedBlocksList);
        return request.getCommit().hasTransaction() ? digest.concat(digestBlockMetadata(request)) : digest;
    }

    /** Includes the metadata of the blocks that {@code blockSelector} returns. */
    private static ByteString hashFields(Request request, Function<TableChange, Iterable<NewBlock>> blockSelector) {
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        stream.putInt(request.getOperationCase().getNumber()).putString(request.getIdempotencyKey());
        for (TableChange change : Requests.getChanges(request)) {
            putContent(stream, change);
            stream.putBoolean(change.hasExpectedMetadata())
                    .putByteArray(change.getExpectedMetadata().toByteArray());
            if (change.getMetadataRequired()) {
                stream.putBoolean(true);
            }
            if (change.hasInsertion() || change.hasNoInsertion()) {
                stream.putByteArray(change.getInsertion().toByteArray())
                        .putByteArray(change.getNoInsertion().toByteArray());
            }
            change.getRemovedVectorVersionsList().forEach(stream::putLong);
            change.getDeletedRowsList().forEach(rows -> stream.putByteArray(rows.toByteArray()));
            change.getMovesList().forEach(move -> stream.putByteArray(move.toByteArray()));
            change.getCopyRowCountsList().forEach(stream::putInt);
            if (change.getRowsUnchanged()) {
                stream.putString("rows_unchanged");
            }
            blockSelector
                    .apply(change)
                    .forEach(block -> stream.putByteArray(block.getMetadata().toByteArray()));
        }
        if (request.hasCommit()) {
            Commit commit = request.getCommit();
            stream.putBoolean(commit.hasExpectedVersion()).putLong(commit.getExpectedVersion());
            stream.putByteArray(commit.getTablesUnchanged().toByteArray()).putString(commit.getMessage());
            putOffsets(stream, request);
        } else if (request.hasStageBatch()) {
            StageBatch stage = request.getStageBatch();
            stream.putByteArray(stage.getTransaction().toByteArray())
                    .putInt(stage.getBatch().getIndex());
            if (stage.getBatch().getWriterId() != 0) {
                stream.putLong(stage.getBatch().getWriterId());
            }
        } else {
            stream.putByteArray(clearObservations(request.toBuilder())
                    .clearRunStart()
                    .clearRequestId()
                    .clearLogPosition()
                    .clearClientTimeMs()
                    .clearReceiver()
                    .clearWitnessedPositions()
                    .clearInternal()
                    .clearTimeoutMs()
                    .clearIncludeTiming()
                    .clearJob()
                    .build()
                    .toByteArray());
        }
        return BlockCodec.encodeHash(stream.get());
    }

    /** A repeated command reads its target again, and has another estimate or none. It is still the same request. */
    private static Request.Builder clearObservations(Request.Builder request) {
        if (request.hasDropDatabase()) {
            request.getDropDatabaseBuilder().clearMaxHorizon().clearTarget().clearObservedImportId();
        } else if (request.hasExpireVersions()) {
            request.getExpireVersionsBuilder()
                    .clearMaxHorizon()
                    .clearObservedVersion()
                    .clearObservedImportId();
        } else if (request.hasDeleteTag()) {
            request.getDeleteTagBuilder().clearTagId();
        } else if (request.hasPublishBranch()) {
            request.getPublishBranchBuilder().clearObservedVersion();
        }
        return request;
    }

    /** Adds nothing for a commit without offsets, whose digests therefore equal those of store format 1. */
    private static void putOffsets(HashStream128 stream, Request request) {
        if (request.getCommit().getOffsetsCount() > 0) {
            request.getCommit().getOffsetsList().stream()
                    .sorted(Comparator.comparing(OffsetChange::getName))
                    .forEachOrdered(change -> stream.putString(change.getName())
                            .putLong(change.getExpectedValue())
                            .putLong(change.getValue()));
        }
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
        // Without marks this adds nothing, so the digests equal those of earlier releases.
        change.getMarksList().forEach(marks -> stream.putByteArray(marks.toByteArray()));
    }
}
