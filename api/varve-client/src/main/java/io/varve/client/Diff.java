package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The net difference between two versions, in either order. Blocks are compared by id and marked rows, and no block content is read.
 * Its methods block. After a short history without a restore they list only the changed blocks, and otherwise they
 * stream the block lists of both versions.
 */
public final class Diff {
    private static final int MAX_HISTORY_VERSIONS = 50_000;
    private static final int MAX_HISTORY_REMOVALS = 200_000;

    private final Side from;
    private final Side to;

    /** By table, or null if any block may differ. */
    private final @Nullable Map<String, ChangedBlocks> changes;

    private record Side(Snapshot snapshot, Map<String, ByteString> metadataHashes) {
        static Side load(Snapshot snapshot) {
            Map<String, ByteString> hashes = new HashMap<>();
            snapshot.listTables()
                    .forEach(table -> hashes.put(table.getName(), BlockCodec.hashContent(table.getMetadata())));
            return new Side(snapshot, hashes);
        }
    }

    Diff(Database database, long fromVersion, long toVersion) {
        this.from = Side.load(database.getSnapshot(fromVersion));
        this.to = Side.load(database.getSnapshot(toVersion));
        this.changes = readChanges(database, Math.min(fromVersion, toVersion), Math.max(fromVersion, toVersion));
    }

    /** Returns the tables that differ, in name order. */
    public List<TableDiff> listTables() {
        return findCandidateTables().stream()
                .map(this::compareTable)
                .filter(diff -> diff.kind() != TableDiff.Kind.CHANGED
                        || diff.metadataChanged()
                        || diff.addedBlockCount()
                                        + diff.removedBlockCount()
                                        + diff.markedRowCount()
                                        + diff.unmarkedRowCount()
                                > 0)
                .toList();
    }

    /** Returns the blocks of {@code table} that differ, in id order. */
    public Iterable<BlockChange> listBlocks(String table) {
        checkArgument(
                from.metadataHashes().containsKey(table) || to.metadataHashes().containsKey(table),
                "Neither version has a table '%s'",
                table);
        return () -> new AbstractIterator<>() {
            private final PeekingIterator<BlockInfo> before = listCandidateBlocks(from, table);
            private final PeekingIterator<BlockInfo> after = listCandidateBlocks(to, table);

            @Override
            protected @Nullable BlockChange computeNext() {
                while (before.hasNext() && peekId(before) == peekId(after)) {
                    BlockInfo previous = requireNonNull(before.next());
                    BlockInfo block = requireNonNull(after.next());
                    if (previous.getMarkVersion() != block.getMarkVersion()
                            && !previous.getMarkedRows().equals(block.getMarkedRows())) {
                        return new BlockChange(true, block, Optional.of(previous));
                    }
                }
                if (peekId(before) < peekId(after)) {
                    return new BlockChange(false, requireNonNull(before.next()));
                }
                return after.hasNext() ? new BlockChange(true, requireNonNull(after.next())) : endOfData();
            }
        };
    }

    private static @Nullable Map<String, ChangedBlocks> readChanges(
            Database database, long minVersion, long maxVersion) {
        if (maxVersion - minVersion > MAX_HISTORY_VERSIONS) {
            return null;
        }
        Map<String, ChangedBlocks> changes = new HashMap<>();
        long commitCount = 0;
        long removalCount = 0;
        for (VersionInfo version : database.listHistory(minVersion + 1, maxVersion)) {
            for (VersionInfo.Change change : version.changes()) {
                changes.computeIfAbsent(change.table(), table -> new ChangedBlocks())
                        .addChange(change);
                removalCount += change.removedBlockIds().size()
                        + change.markedBlockIds().size();
            }
            if (version.restoredVersion().isPresent() || removalCount > MAX_HISTORY_REMOVALS) {
                return null;
            }
            commitCount++;
        }
        return commitCount == maxVersion - minVersion ? changes : null;
    }

    private Set<String> findCandidateTables() {
        Set<String> tables = new TreeSet<>(from.metadataHashes().keySet());
        tables.addAll(to.metadataHashes().keySet());
        return tables;
    }

    private PeekingIterator<BlockInfo> listCandidateBlocks(Side side, String table) {
        if (!side.metadataHashes().containsKey(table)) {
            return Iterators.peekingIterator(Collections.emptyIterator());
        }
        if (changes == null) {
            return Iterators.peekingIterator(side.snapshot().listBlocks(table).iterator());
        }
        ChangedBlocks changed = changes.get(table);
        return Iterators.peekingIterator(
                changed == null ? Collections.emptyIterator() : changed.listBlocks(side.snapshot(), table));
    }

    private TableDiff compareTable(String table) {
        LongSummaryStatistics added = new LongSummaryStatistics();
        LongSummaryStatistics removed = new LongSummaryStatistics();
        long markedRowCount = 0;
        long unmarkedRowCount = 0;
        for (BlockChange change : listBlocks(table)) {
            if (change.previous().isEmpty()) {
                (change.added() ? added : removed).accept(change.block().getStoredSize());
            } else {
                BitSet commonRows = change.block().getMarkedRows();
                commonRows.and(change.previous().get().getMarkedRows());
                markedRowCount += change.block().getMarkedRowCount() - commonRows.cardinality();
                unmarkedRowCount += change.previous().get().getMarkedRowCount() - commonRows.cardinality();
            }
        }
        ByteString before = from.metadataHashes().get(table);
        ByteString after = to.metadataHashes().get(table);
        TableDiff.Kind kind = before == null
                ? TableDiff.Kind.CREATED
                : after == null ? TableDiff.Kind.DROPPED : TableDiff.Kind.CHANGED;
        return new TableDiff(
                table,
                kind,
                kind == TableDiff.Kind.CHANGED && !Objects.equals(before, after),
                added.getCount(),
                added.getSum(),
                removed.getCount(),
                removed.getSum(),
                markedRowCount,
                unmarkedRowCount);
    }

    private static long peekId(PeekingIterator<BlockInfo> blocks) {
        return blocks.hasNext() ? requireNonNull(blocks.peek()).getId() : Long.MAX_VALUE;
    }
}
