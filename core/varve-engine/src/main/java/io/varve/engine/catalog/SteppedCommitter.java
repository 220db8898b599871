package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.JournalEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.PreparedTable;
import io.varve.engine.index.CacheMissException;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.IncompleteCommitException;
import io.varve.engine.state.JournalRecords;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides a commit of many blocks in steps of bounded size, so that it does not block its shard. An instance runs one
 * step. The progress between steps is the {@link PreparedCommit} in the database's entry, so it survives a failover.
 *
 * <p>The first step checks the commit in a dry run, and reserves its block ids. The steps then write the staged blocks
 * of the journal, and each table's removals and uploaded blocks. The last step checks the preconditions again, and
 * publishes the version.
 *
 * <p>Invariant: every step records its changes under the next version, which no reader can select before the last step.
 * Only a request with the same fingerprint continues those steps. Any other new version undoes them first.
 *
 * <p>For example, a transaction commits 50,000 staged blocks on version 7, and the leader dies when 20,000 are durable.
 * Readers still see version 7. The re-sent commit continues with the remaining 30,000 on the new leader. If another
 * commit arrives first, that one undoes the steps and makes version 8, and the re-send starts from the beginning.
 */
public final class SteppedCommitter {
    /** Covers the common commits, an append and a replacement, which then need no dry run. */
    private static final int MAX_SINGLE_STEP_BLOCK_COUNT = 2;

    /** The records of a removal are at least this large. */
    private static final int MIN_REMOVAL_BYTES = 100;

    private static final int PREFETCH_GROUP_SIZE = 16_384;

    /** An index page holds about twice this many blocks. */
    private static final int PREFETCH_STRIDE = 64;

    private final Decision decision;
    private final Request request;
    private final DatabaseEntry.Builder database;
    private final PreparedCommit.Builder prepared;
    private final Map<String, PreparedTable.Builder> tables = new HashMap<>();
    private final Map<String, Set<Long>> columnHashes = new HashMap<>();

    /** The staged batches of a commit, whose count the caller has checked. */
    public interface Journal {
        /** Returns the batches of {@code writerId} from {@code firstIndex} on, and then those of all later writers. */
        Iterator<JournalEntry> scanEntries(long writerId, int firstIndex);
    }

    private SteppedCommitter(Decision decision, Request request, long journalRevision, boolean isPublication) {
        this.decision = decision;
        this.request = request;
        this.database = Databases.getDatabase(decision.getView(), request.getDatabase()).toBuilder();
        ByteString fingerprint = computeFingerprint(request, journalRevision);
        if (!database.getPreparedCommit().getFingerprint().equals(fingerprint)
                || !database.getPreparedCommit().hasAddedBytes()) {
            PreparedCommits.undoIfPresent(decision, request.getDatabase(), database.build());
            // A dry run, so that a conflict refuses the commit before any step has written entries.
            Committer.checkLastStep(decision, request, database.build(), isPublication);
            reserveBlockIds(database, request.getCommit(), fingerprint);
            database.getPreparedCommitBuilder().setStartPosition(decision.getLogPosition());
        }
        this.prepared = database.getPreparedCommit().toBuilder();
        prepared.getTablesBuilderList().forEach(table -> tables.put(table.getTable(), table));
    }

    /**
     * Runs the next step of {@code request}, and throws {@link IncompleteCommitException} unless that is the last.
     *
     * @param journalRevision changes whenever a batch leaves the journal
     */
    public static Response decideCommit(Decision decision, Request request, long journalRevision, Journal journal) {
        return new SteppedCommitter(decision, request, journalRevision, /* isPublication= */ false).runStep(journal);
    }

    /**
     * Like {@link #decideCommit}, for the commit that publishes a branch.
     *
     * @param stager writes one step's worth of the staged blocks, and returns whether none is left
     */
    static Response decidePublication(
            Decision decision, Request request, long revision, Predicate<PreparedCommit.Builder> stager) {
        SteppedCommitter committer = new SteppedCommitter(decision, request, revision, /* isPublication= */ true);
        if (!stager.test(committer.prepared)) {
            committer.endStep();
        }
        return committer.runStep((writerId, index) -> Collections.emptyIterator());
    }

    /** Returns whether a commit without a transaction has more than a few removed and uploaded blocks. */
    static boolean mayNeedSteps(Request request) {
        return mayNeedSteps(request, request.getInternal().getUploadsCount() > 0);
    }

    /** Like {@link #mayNeedSteps(Request)}, where {@code isUploaded} tells whether the blocks will be uploaded. */
    public static boolean mayNeedSteps(Request request, boolean isUploaded) {
        int blockCount = 0;
        for (TableChange change : request.getCommit().getChangesList()) {
            blockCount += change.getRemovedBlockIdsCount() + (isUploaded ? change.getAddedBlocksCount() : 0);
        }
        return blockCount > MAX_SINGLE_STEP_BLOCK_COUNT;
    }

    private Response runStep(Journal journal) {
        if (!prepared.getIsJournalVerified()) {
            writeJournal(journal);
            if (request.getCommit().getChangesList().stream().anyMatch(SteppedCommitter::marksStagedBlock)) {
                // The last step reads the row counts of those blocks, and a decision does not see its own records.
                endStep();
            }
        }
        // The fingerprint omits the digests, so an interrupted commit with other ones may have verified the journal.
        request.getCommit().getChangesList().forEach(this::checkStagedDigest);
        int earlierBlockCount = 0;
        for (TableChange change : request.getCommit().getChangesList()) {
            writeRemovals(change);
            if (request.getInternal().getUploadsCount() > 0) {
                writeUploadedBlocks(change, earlierBlockCount);
            }
            earlierBlockCount += change.getAddedBlocksCount();
        }
        return Committer.decideLastStep(
                decision,
                request,
                database.clearPreparedCommit()
                        .setNextBlockId(prepared.getFirstBlockId())
                        .build(),
                prepared.build());
    }

    private static boolean marksStagedBlock(TableChange change) {
        return (change.getMovesCount() > 0 && change.getStagedBlockCount() > 0)
                || change.getMarksList().stream()
                        .anyMatch(marks -> marks.hasAddedBlockIndex()
                                && marks.getAddedBlockIndex() < change.getStagedBlockCount());
    }

    private void endStepIfFull() {
        if (decision.isStepFull()) {
            endStep();
        }
    }

    private void endStep() {
        prepared.setStepTimeMs(decision.getLeaseTimeMillis());
        Databases.putDatabase(decision, request.getDatabase(), database.setPreparedCommit(prepared));
        throw new IncompleteCommitException();
    }

    private void writeRemovals(TableChange change) {
        PreparedTable.Builder table = getTable(change.getTable());
        if (table.getRemovedBlockCount() == change.getRemovedBlockIdsCount()) {
            return;
        }
        IndexView view = decision.getView();
        String name = request.getDatabase();
        byte[] tableKey = Tables.encodeTableKey(name, change.getTable());
        long firstBlockId = requireNonNull(Tables.findHead(view, name, database.build(), tableKey))
                .getFirstBlockId();
        Lineage lineage = new Lineage(view, name, database.build(), database.getVersion()).forTable(tableKey);
        while (table.getRemovedBlockCount() < change.getRemovedBlockIdsCount()) {
            endStepIfFull();
            try {
                Quotas.countRemoval(
                        prepared,
                        Blocks.removeBlock(
                                decision, change, table.getRemovedBlockCount(), tableKey, firstBlockId, lineage));
            } catch (CacheMissException e) {
                // A step holds only eight blocks with the largest metadata, so a prefetch in each step would make each
                // one wait.
                Blocks.prefetchBlocks(view, tableKey, lineage, selectPrefetchIds(change, table.getRemovedBlockCount()));
                throw e;
            }
            table.setRemovedBlockCount(table.getRemovedBlockCount() + 1);
        }
    }

    /** Returns this step's ids, and a sample of the rest of their group, so that later steps rarely wait for a page. */
    private List<Long> selectPrefetchIds(TableChange change, int firstIndex) {
        int stepEndIndex = firstIndex + decision.getStepBytes() / MIN_REMOVAL_BYTES;
        int endIndex = Math.min(
                change.getRemovedBlockIdsCount(), (stepEndIndex / PREFETCH_GROUP_SIZE + 1) * PREFETCH_GROUP_SIZE);
        return IntStream.iterate(
                        firstIndex,
                        index -> index < endIndex,
                        index -> index + (index < stepEndIndex ? 1 : PREFETCH_STRIDE))
                .mapToObj(change::getRemovedBlockIds)
                .toList();
    }

    /** {@code earlierBlockCount} of the uploaded blocks belong to the changes before {@code change}. */
    private void writeUploadedBlocks(TableChange change, int earlierBlockCount) {
        PreparedTable.Builder table = getTable(change.getTable());
        int writtenCount = table.getBlockCount() - change.getStagedBlockCount();
        if (writtenCount == change.getAddedBlocksCount()) {
            return;
        }
        Iterator<BlockLocation> locations = BlockRegistry.locateBlocksFrom(
                request.getInternal().getUploadsList(), earlierBlockCount + writtenCount);
        byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), change.getTable());
        for (NewBlock block : change.getAddedBlocksList().subList(writtenCount, change.getAddedBlocksCount())) {
            endStepIfFull();
            long blockId = table.getFirstBlockId() + table.getBlockCount();
            putBlock(tableKey, blockId, block, locations.next());
            table.setBlockCount(table.getBlockCount() + 1);
        }
    }

    private void writeJournal(Journal journal) {
        for (TableChange change : request.getCommit().getChangesList()) {
            if (change.hasFormatCheck()) {
                columnHashes.put(
                        change.getTable(), Set.copyOf(change.getFormatCheck().getColumnHashesList()));
            }
        }
        Iterator<JournalEntry> entries = journal.scanEntries(
                prepared.getWriterId(), prepared.getNextBatchIndex() - prepared.getWriterStartIndex());
        for (int index = prepared.getNextBatchIndex();
                index < request.getCommit().getBatchCount();
                index++) {
            prepared.setNextBatchIndex(index);
            endStepIfFull();
            JournalEntry entry = entries.hasNext() ? entries.next() : null;
            if (entry != null && entry.getBatch().getWriterId() != prepared.getWriterId()) {
                prepared.setWriterId(entry.getBatch().getWriterId()).setWriterStartIndex(index);
            }
            int expectedIndex = index - prepared.getWriterStartIndex();
            if (entry == null || entry.getBatch().getIndex() != expectedIndex) {
                throw newMismatch("lacks batch " + expectedIndex);
            }
            writeStagedBlocks(entry);
        }
        for (TableChange change : request.getCommit().getChangesList()) {
            PreparedTable.Builder table = getTable(change.getTable());
            if (table.getBlockCount() != change.getStagedBlockCount()) {
                throw newBlockMismatch(table.getBlockCount(), change);
            }
        }
        prepared.setIsJournalVerified(true);
    }

    private void checkStagedDigest(TableChange change) {
        if (!getTable(change.getTable()).getDigest().equals(change.getStagedDigest())) {
            throw newBlockMismatch(change.getStagedBlockCount(), change);
        }
    }

    private FailureException newBlockMismatch(int blockCount, TableChange change) {
        return newMismatch("has " + blockCount + " blocks for table '" + change.getTable() + "', which differ from the "
                + change.getStagedBlockCount() + " that the commit names");
    }

    private void writeStagedBlocks(JournalEntry entry) {
        Iterator<BlockLocation> locations = BlockRegistry.locateBlocks(
                        Lists.transform(entry.getUploadsList(), JournalRecords::toMessage))
                .iterator();
        for (TableChange change : JournalRecords.toMessage(entry.getBatch()).getChangesList()) {
            PreparedTable.Builder table = getTable(change.getTable());
            long blockId = table.getFirstBlockId() + table.getBlockCount();
            Set<Long> columns = columnHashes.get(change.getTable());
            if (columns != null
                    && !(change.hasFormatCheck()
                            && columns.containsAll(change.getFormatCheck().getColumnHashesList()))) {
                throw newMismatch("has a block in batch " + entry.getBatch().getIndex()
                        + " that is raw, or has a column name or type that table '" + change.getTable() + "' lacks");
            }
            // An entry outside the reserved ids could collide with a block of a later commit.
            if (blockId + change.getAddedBlocksCount() > database.getNextBlockId()) {
                throw newMismatch("has more blocks for table '" + change.getTable() + "' than the commit names");
            }
            byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), change.getTable());
            for (NewBlock block : change.getAddedBlocksList()) {
                putBlock(tableKey, blockId++, block, locations.next());
            }
            table.setBlockCount(table.getBlockCount() + change.getAddedBlocksCount())
                    .setDigest(BlockCodec.extendDigest(table.getDigest(), change.getAddedBlocksList()));
        }
    }

    private void putBlock(byte[] tableKey, long blockId, NewBlock block, BlockLocation location) {
        int size = Committer.putBlock(decision, tableKey, blockId, database.getVersion() + 1, block, location);
        prepared.setAddedBytes(prepared.getAddedBytes() + size);
    }

    private PreparedTable.Builder getTable(String name) {
        PreparedTable.Builder table = tables.get(name);
        if (table == null) {
            throw newMismatch("has blocks for table '" + name + "', which the commit does not name");
        }
        return table;
    }

    private FailureException newMismatch(String detail) {
        return new FailureException(
                FailureCode.JOURNAL_MISMATCH,
                "The journal of transaction "
                        + request.getCommit().getTransaction().getId() + " " + detail);
    }

    private static void reserveBlockIds(DatabaseEntry.Builder database, Commit commit, ByteString fingerprint) {
        long blockId = database.getNextBlockId();
        PreparedCommit.Builder prepared = PreparedCommit.newBuilder()
                .setFingerprint(fingerprint)
                .setFirstBlockId(blockId)
                .setAddedBytes(0);
        for (TableChange change : commit.getChangesList()) {
            prepared.addTablesBuilder().setTable(change.getTable()).setFirstBlockId(blockId);
            blockId += (long) change.getStagedBlockCount() + change.getAddedBlocksCount();
        }
        database.setPreparedCommit(prepared).setNextBlockId(blockId);
    }

    private static ByteString computeFingerprint(Request request, long journalRevision) {
        Commit commit = request.getCommit();
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        stream.putString(commit.getTransaction().getId())
                .putLong(journalRevision)
                .putInt(commit.getBatchCount());
        for (TableChange change : commit.getChangesList()) {
            stream.putString(change.getTable())
                    .putInt(change.getStagedBlockCount())
                    .putInt(change.getAddedBlocksCount())
                    .putInt(change.getRemovedBlockIdsCount());
            for (int index = 0; index < change.getRemovedBlockIdsCount(); index++) {
                stream.putLong(change.getRemovedBlockIds(index));
            }
            // Each step checks only its own removals and batches.
            change.getRemovedVectorVersionsList().forEach(stream::putLong);
            change.getMovesList().forEach(move -> stream.putLong(move.getBlockId()));
            if (change.hasFormatCheck()) {
                stream.putByteArray(change.getFormatCheck().toByteArray());
            }
        }
        // An object is uploaded for one request, so its name stands for the added blocks.
        request.getInternal().getUploadsList().forEach(upload -> stream.putString(upload.getObject()));
        return BlockCodec.encodeHash(stream.get());
    }
}
