package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.varve.client.BlockInfo;
import io.varve.client.ChangeFeed;
import io.varve.client.Database;
import io.varve.client.VersionInfo;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of a delete: the matching rows of the version that its first attempt read. It follows them through each
 * later commit that replaces their blocks, by value, which is exact because equal rows are interchangeable.
 */
final class RowSelector {
    private final Database database;
    private final TableEdit edit;
    private final RowHashes hashes = new RowHashes();
    /** The blocks of the first attempt's version that may have a matching row. */
    private final Set<Long> originalBlockIds = new HashSet<>();
    /** The stored indexes of the selected rows in later blocks, by block id. */
    private final Map<Long, BitSet> copiedRows = new HashMap<>();

    private @Nullable TableSnapshot table;

    RowSelector(Database database, TableEdit edit) {
        this.database = database;
        this.edit = edit;
    }

    /** {@code candidates} are the blocks of {@code latest} whose bounds allow a matching row. */
    void beginAttempt(TableSnapshot latest, List<BlockInfo> candidates) {
        if (table == null) {
            candidates.forEach(block -> originalBlockIds.add(block.getId()));
        } else {
            // The matcher reads the first attempt's columns.
            latest.checkColumns(table.getSchema());
            latest.checkStoredColumns(table.getSchema(), table.mapToStoredColumns(table.getSchema()));
            // A feed fails on an expired version, which a listing would omit.
            ChangeFeed feed = database.watch(table.getVersion());
            for (Iterator<VersionInfo> versions = feed.iterator(); feed.getLastVersion() < latest.getVersion(); ) {
                recordVersion(versions.next());
            }
        }
        table = latest;
    }

    boolean maySelectRows(long blockId) {
        return originalBlockIds.contains(blockId) || copiedRows.containsKey(blockId);
    }

    /** Returns the indexes of the rows of {@code block} to delete. */
    BitSet selectRows(RowBlock block) {
        long blockId = block.getInfo().getId();
        if (!originalBlockIds.contains(blockId)) {
            return RowIndexes.toVisible(
                    copiedRows.getOrDefault(blockId, new BitSet()),
                    block.getInfo().getMarkedRows());
        }
        BitSet matches = edit.matchFilters(block);
        if (matches.isEmpty()) {
            originalBlockIds.remove(blockId);
        }
        return matches;
    }

    private void recordVersion(VersionInfo version) {
        if (version.restoresTable(edit.getName())) {
            throw describeConflict(version.version(), TableChanges.describeRestore(version));
        }
        for (VersionInfo.Change change : version.changes()) {
            if (change.table().equals(edit.getName())
                    && change.addedBlockCount() > change.insertedBlockCount()
                    && change.removedBlockIds().stream().anyMatch(this::maySelectRows)) {
                findCopiedRows(version.version(), change);
            }
        }
    }

    /** Any client may replace blocks, so a row of an added block is a copy only if a removed block had it. */
    private void findCopiedRows(long version, VersionInfo.Change change) {
        TableSnapshot before = openVersion(version - 1);
        TableSnapshot after = openVersion(version);
        if (!Arrays.equals(before.getMetadata(), after.getMetadata())) {
            throw describeConflict(version, "replaced blocks together with the schema");
        }
        Multiset<HashValue128> newerRows = HashMultiset.create();
        LongStream.Builder selectedHashes = LongStream.builder();
        for (RowBlock block : readCandidates(before, Set.copyOf(change.removedBlockIds())::contains)) {
            BitSet selected = selectRows(block);
            hashes.hashRows(block, selected, (hash, index) -> selectedHashes.add(hash.getAsLong()));
            if (!originalBlockIds.contains(block.getInfo().getId())) {
                BitSet newer = edit.matchFilters(block);
                newer.andNot(selected);
                hashes.hashRows(block, newer, (hash, index) -> newerRows.add(hash));
            }
        }
        HashCounts selectedRows = HashCounts.copyOf(selectedHashes.build());
        long firstCopyId = change.firstBlockId() + change.insertedBlockCount();
        for (RowBlock block : readCandidates(after, blockId -> blockId >= firstCopyId)) {
            BitSet copies = new BitSet();
            hashes.hashRows(block, edit.matchFilters(block), (hash, index) -> {
                // If another delete removed some of several equal rows, it removed the older ones.
                if (!newerRows.remove(hash) && selectedRows.removeHash(hash.getAsLong())) {
                    copies.set(index);
                }
            });
            if (!copies.isEmpty()) {
                copiedRows.put(
                        block.getInfo().getId(),
                        RowIndexes.toStored(copies, block.getInfo().getMarkedRows()));
            }
        }
    }

    private TableSnapshot openVersion(long version) {
        return TableSnapshot.open(database.getSnapshot(version), edit.getName()).withNamesOf(requireNonNull(table));
    }

    private Iterable<RowBlock> readCandidates(TableSnapshot source, LongPredicate isRead) {
        return source.readBlocks(Iterables.filter(edit.listCandidates(source), block -> isRead.test(block.getId())));
    }

    private TableException describeConflict(long version, String action) {
        return new TableException("Version %d %s while rows of table '%s' were being deleted; nothing was deleted"
                .formatted(version, action, edit.getName()));
    }
}
