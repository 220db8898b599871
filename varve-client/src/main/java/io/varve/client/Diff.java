package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The net difference between two versions, in either order. Blocks are compared by id, and no block content is read.
 * Its methods block, and stream the block lists of both versions.
 */
public final class Diff {
    private final Database database;
    private final Side from;
    private final Side to;

    private record Side(Snapshot snapshot, Map<String, ByteString> metadataHashes) {
        static Side load(Snapshot snapshot) {
            Map<String, ByteString> hashes = new HashMap<>();
            snapshot.listTables()
                    .forEach(table -> hashes.put(table.getName(), BlockCodec.hashContent(table.getMetadata())));
            return new Side(snapshot, hashes);
        }

        PeekingIterator<BlockInfo> listBlocks(String table) {
            return Iterators.peekingIterator(
                    metadataHashes.containsKey(table)
                            ? snapshot.listBlocks(table).iterator()
                            : Collections.emptyIterator());
        }
    }

    Diff(Database database, long fromVersion, long toVersion) {
        this.database = database;
        this.from = Side.load(database.getSnapshot(fromVersion));
        this.to = Side.load(database.getSnapshot(toVersion));
    }

    /** Returns the tables that differ, in name order. */
    public List<TableDiff> listTables() {
        return findCandidateTables().stream()
                .map(this::compareTable)
                .filter(diff -> diff.kind() != TableDiff.Kind.CHANGED
                        || diff.metadataChanged()
                        || diff.addedBlockCount() + diff.removedBlockCount() > 0)
                .toList();
    }

    /** Returns the blocks of {@code table} that differ, in id order. */
    public Iterable<BlockChange> listBlocks(String table) {
        checkArgument(
                from.metadataHashes().containsKey(table) || to.metadataHashes().containsKey(table),
                "Neither version has a table '%s'",
                table);
        return () -> new AbstractIterator<>() {
            private final PeekingIterator<BlockInfo> before = from.listBlocks(table);
            private final PeekingIterator<BlockInfo> after = to.listBlocks(table);

            @Override
            protected @Nullable BlockChange computeNext() {
                while (before.hasNext() && peekId(before) == peekId(after)) {
                    before.next();
                    after.next();
                }
                if (peekId(before) < peekId(after)) {
                    return new BlockChange(false, requireNonNull(before.next()));
                }
                return after.hasNext() ? new BlockChange(true, requireNonNull(after.next())) : endOfData();
            }
        };
    }

    /** A short, complete history without a restore names the changed tables, which saves listing the others. */
    private Set<String> findCandidateTables() {
        Set<String> tables = new TreeSet<>(from.metadataHashes().keySet());
        tables.addAll(to.metadataHashes().keySet());
        long minVersion = Math.min(from.snapshot().getVersion(), to.snapshot().getVersion());
        long maxVersion = Math.max(from.snapshot().getVersion(), to.snapshot().getVersion());
        if (maxVersion - minVersion > Limits.MAX_PAGE_ENTRIES) {
            return tables;
        }
        Set<String> changedTables = new HashSet<>();
        long commitCount = 0;
        for (VersionInfo version : database.listHistory(minVersion + 1, maxVersion)) {
            commitCount += version.restoredVersion().isEmpty() ? 1 : 0;
            version.changes().forEach(change -> changedTables.add(change.table()));
        }
        if (commitCount == maxVersion - minVersion) {
            tables.retainAll(changedTables);
        }
        return tables;
    }

    private TableDiff compareTable(String table) {
        LongSummaryStatistics added = new LongSummaryStatistics();
        LongSummaryStatistics removed = new LongSummaryStatistics();
        listBlocks(table)
                .forEach(change ->
                        (change.added() ? added : removed).accept(change.block().getStoredSize()));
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
                removed.getSum());
    }

    private static long peekId(PeekingIterator<BlockInfo> blocks) {
        return blocks.hasNext() ? requireNonNull(blocks.peek()).getId() : Long.MAX_VALUE;
    }
}
