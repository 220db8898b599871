package io.varve.engine.transaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.JournalEntry;
import io.varve.engine.format.UploadRecord;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.JournalRecords;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.TransactionDescriptor;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** The staged batches of transactions. An entry holds the only reference to its objects until the commit. */
public final class Journals {
    static final StateFamily<JournalEntry> ENTRIES = new StateFamily<>(Family.JOURNALS, JournalEntry.parser());

    private Journals() {}

    static Iterator<JournalEntry> scanEntries(IndexView view, TransactionKey key) {
        return scanEntries(view, key, 0, 0);
    }

    /** Returns the batches of {@code writerId} from {@code firstIndex} on, and then those of all later writers. */
    static Iterator<JournalEntry> scanEntries(IndexView view, TransactionKey key, long writerId, int firstIndex) {
        return ENTRIES.scanValues(view, key.encodeBatchKey(writerId, firstIndex), Keys.getPrefixEnd(key.encodeKey()));
    }

    /** Adds {@code entry}, at a cost that does not depend on the journal's length. */
    static void addEntry(Decision decision, TransactionState transaction, JournalEntry entry) {
        byte[] key = transaction.key.encodeBatchKey(entry.getBatch());
        if (decision.getView().get(Family.JOURNALS, key) != null) {
            throw transaction.newRefusal(
                    FailureCode.JOURNAL_MISMATCH,
                    "already has batch " + entry.getBatch().getIndex());
        }
        addToTotals(transaction, entry, 1);
        checkLimit(transaction, "blocks", transaction.descriptor.getBlockCount(), Limits.MAX_BLOCKS_PER_COMMIT);
        checkLimit(
                transaction,
                "bytes of block descriptors and metadata",
                transaction.entry.getJournalBytes(),
                Limits.MAX_JOURNAL_BYTES);
        ENTRIES.put(decision.getBatch(), key, entry);
    }

    /** Removes the batches of an open transaction from the owner's {@code firstIndex} on, except those of {@code keptWriterIds}. */
    static void truncateJournal(
            Decision decision, TransactionState transaction, int firstIndex, Set<Long> keptWriterIds) {
        scanEntries(decision.getView(), transaction.key, 0, firstIndex).forEachRemaining(entry -> {
            if (!keptWriterIds.contains(entry.getBatch().getWriterId())) {
                deleteEntry(decision, transaction, entry);
                addToTotals(transaction, entry, -1);
            }
        });
    }

    /** Deletes {@code entry}, and releases its objects unless the commit transferred them to a version (R13). */
    static void deleteEntry(Decision decision, TransactionState transaction, JournalEntry entry) {
        decision.getBatch().delete(Family.JOURNALS, transaction.key.encodeBatchKey(entry.getBatch()));
        if (transaction.descriptor.getState() != TransactionDescriptor.State.COMMITTED) {
            entry.getUploadsList().forEach(upload -> BlockRegistry.releaseObject(decision, upload.getObject()));
        }
    }

    private static void addToTotals(TransactionState transaction, JournalEntry entry, int sign) {
        TransactionDescriptor.Builder totals = transaction.descriptor;
        totals.setBatchCount(totals.getBatchCount() + sign);
        for (UploadRecord upload : entry.getUploadsList()) {
            long storedBytes = upload.getBlockSizesList().stream()
                    .mapToLong(Integer::longValue)
                    .sum();
            totals.setBlockCount(totals.getBlockCount() + sign * upload.getBlockSizesCount())
                    .setStoredBytes(totals.getStoredBytes() + sign * storedBytes);
        }
        transaction.entry.setJournalBytes(
                transaction.entry.getJournalBytes() + (long) sign * entry.getSerializedSize());
    }

    private static void checkLimit(TransactionState transaction, String unit, long value, long limit) {
        if (value > limit) {
            throw transaction.newRefusal(
                    FailureCode.TRANSACTION_TOO_LARGE, "would have " + value + " " + unit + "; the limit is " + limit);
        }
    }

    /** Decodes a value of {@link Family#JOURNALS}. Staged blocks have no id and no version. */
    public static List<LocatedBlock> decodeBlocks(ByteString value) {
        JournalEntry entry = ENTRIES.parseValue(value);
        return Streams.zip(
                        entry.getBatch().getChangesList().stream()
                                .flatMap(change -> change.getAddedBlocksList().stream()),
                        BlockRegistry.locateBlocks(Lists.transform(entry.getUploadsList(), JournalRecords::toMessage))
                                .stream(),
                        (block, location) -> LocatedBlock.newBuilder()
                                .setBlock(BlockDescriptor.newBuilder()
                                        .setContentHash(block.getContentHash())
                                        .setUncompressedSize(block.getUncompressedSize()))
                                .setLocation(location)
                                .build())
                .toList();
    }

    /** Returns whether the entry {@code key} still holds its references, which a commit transfers to the version. */
    public static boolean holdsReferences(IndexView view, byte[] key) {
        String database = Keys.decodeName(key, 0);
        TransactionKey transaction = new TransactionKey(database, Keys.decodeName(key, Keys.encode(database).length));
        return TransactionState.load(view, transaction).descriptor.getState() != TransactionDescriptor.State.COMMITTED;
    }
}
