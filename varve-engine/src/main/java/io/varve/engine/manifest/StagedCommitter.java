package io.varve.engine.manifest;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.JournalEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.PreparedTable;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.IncompleteCommitException;
import io.varve.engine.state.Keys;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Decides a commit that has staged blocks, in steps of bounded size. Each step writes block entries for the next
 * version, which no reader can select yet, and the last one publishes it. Any other new version deletes them first.
 */
public final class StagedCommitter {
    private final Decision decision;
    private final Request request;
    private final DatabaseEntry.Builder database;
    private final PreparedCommit.Builder prepared;
    private final Map<String, PreparedTable.Builder> tables = new HashMap<>();

    private StagedCommitter(Decision decision, Request request, long journalRevision) {
        this.decision = decision;
        this.request = request;
        this.database = Databases.getDatabase(decision.getView(), request.getDatabase()).toBuilder();
        ByteString fingerprint = computeFingerprint(request.getCommit(), journalRevision);
        if (!database.getPreparedCommit().getFingerprint().equals(fingerprint)) {
            // A dry run, so that a conflict refuses the commit before any step has written entries.
            Committer.decideCommit(decision, request, database.build());
            decision.discardEffects();
            discardPreparedCommit(decision, request.getDatabase(), database);
            reserveBlockIds(database, request.getCommit(), fingerprint);
        }
        this.prepared = database.getPreparedCommit().toBuilder();
        prepared.getTablesBuilderList().forEach(table -> tables.put(table.getTable(), table));
    }

    /**
     * Runs the next step of {@code request}, and throws {@link IncompleteCommitException} unless that is the last.
     *
     * @param journalRevision changes whenever a batch leaves the journal
     * @param journal returns the journal's entries from a batch index on
     */
    public static Response decideCommit(
            Decision decision, Request request, long journalRevision, IntFunction<Iterator<JournalEntry>> journal) {
        return new StagedCommitter(decision, request, journalRevision).runStep(journal);
    }

    /** Returns the lowest block id that no version of {@code database} has. Entries from it on are not references. */
    public static long getFirstUncommittedId(DatabaseEntry database) {
        return database.hasPreparedCommit()
                ? database.getPreparedCommit().getFirstBlockId()
                : database.getNextBlockId();
    }

    /** Returns whether the entry {@code key} of {@link Family#BLOCKS} belongs to an unfinished commit. */
    public static boolean isUncommitted(IndexView view, byte[] key) {
        DatabaseEntry database = requireNonNull(Databases.findEntry(view, Keys.decodeName(key, 0)));
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) >= getFirstUncommittedId(database);
    }

    /** Deletes the block entries of an unfinished commit, which would otherwise appear in the next version. */
    static void discardPreparedCommit(Decision decision, String name, DatabaseEntry.Builder database) {
        for (PreparedTable table : database.getPreparedCommit().getTablesList()) {
            byte[] tableKey = Tables.encodeTableKey(name, table.getTable());
            for (int index = 0; index < table.getBlockCount(); index++) {
                decision.getBatch().delete(Family.BLOCKS, Keys.append(tableKey, table.getFirstBlockId() + index));
            }
        }
        database.clearPreparedCommit();
    }

    private Response runStep(IntFunction<Iterator<JournalEntry>> journal) {
        Iterator<JournalEntry> entries = journal.apply(prepared.getNextBatchIndex());
        for (int index = prepared.getNextBatchIndex();
                index < request.getCommit().getBatchCount();
                index++) {
            if (decision.getBatch().getSize() >= decision.getStepBytes()) {
                Databases.putDatabase(
                        decision, request.getDatabase(), database.setPreparedCommit(prepared.setNextBatchIndex(index)));
                throw new IncompleteCommitException();
            }
            JournalEntry entry = entries.hasNext() ? entries.next() : null;
            if (entry == null || entry.getBatch().getIndex() != index) {
                throw newMismatch("lacks batch " + index);
            }
            writeBlocks(entry);
        }
        for (TableChange change : request.getCommit().getChangesList()) {
            PreparedTable.Builder table = getTable(change.getTable());
            if (table.getBlockCount() != change.getStagedBlockCount()
                    || !table.getDigest().equals(change.getStagedDigest())) {
                throw newMismatch("has " + table.getBlockCount() + " blocks for table '" + change.getTable()
                        + "', which differ from the " + change.getStagedBlockCount() + " that the commit names");
            }
        }
        return Committer.decideCommit(
                decision,
                request,
                database.clearPreparedCommit()
                        .setNextBlockId(prepared.getFirstBlockId())
                        .build());
    }

    private void writeBlocks(JournalEntry entry) {
        Iterator<BlockLocation> locations =
                BlockRegistry.locateBlocks(entry.getUploadsList()).iterator();
        for (TableChange change : entry.getBatch().getChangesList()) {
            PreparedTable.Builder table = getTable(change.getTable());
            long blockId = table.getFirstBlockId() + table.getBlockCount();
            // An entry outside the reserved ids could collide with a block of a later commit.
            if (blockId + change.getAddedBlocksCount() > database.getNextBlockId()) {
                throw newMismatch("has more blocks for table '" + change.getTable() + "' than the commit names");
            }
            byte[] tableKey = Tables.encodeTableKey(request.getDatabase(), change.getTable());
            for (NewBlock block : change.getAddedBlocksList()) {
                Committer.putBlock(decision, tableKey, blockId++, database.getVersion() + 1, block, locations.next());
            }
            table.setBlockCount(table.getBlockCount() + change.getAddedBlocksCount())
                    .setDigest(BlockCodec.extendDigest(table.getDigest(), change.getAddedBlocksList()));
        }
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
        PreparedCommit.Builder prepared =
                PreparedCommit.newBuilder().setFingerprint(fingerprint).setFirstBlockId(blockId);
        for (TableChange change : commit.getChangesList()) {
            prepared.addTablesBuilder().setTable(change.getTable()).setFirstBlockId(blockId);
            blockId += (long) change.getStagedBlockCount() + change.getAddedBlocksCount();
        }
        database.setPreparedCommit(prepared).setNextBlockId(blockId);
    }

    private static ByteString computeFingerprint(Commit commit, long journalRevision) {
        HashStream128 stream = Hashing.murmur3_128().hashStream();
        stream.putString(commit.getTransaction().getId())
                .putLong(journalRevision)
                .putInt(commit.getBatchCount());
        for (TableChange change : commit.getChangesList()) {
            stream.putString(change.getTable())
                    .putInt(change.getStagedBlockCount())
                    .putInt(change.getAddedBlocksCount());
        }
        return BlockCodec.encodeHash(stream.get());
    }
}
