package io.varve.engine.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.LocatedBlock;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions whose changes make up one version. A commit's parent is the previous version, and a restore's parent is
 * its source, so a restore hides the changes in between without touching a table or a block. A lookup reads a
 * logarithmic number of the restores on that path, and none of the others. Valid as long as its view.
 *
 * <p>A restore of some tables is a restore in their lineages, and a commit in that of the database and of every other table. So a
 * table's definitions, blocks and deletion vectors must be looked up in the result of {@link #forTable}. For example, version 7 restores
 * table t to version 4. Then t has the members up to 4 and 7, while the offsets and the other tables also have 5 and 6.
 */
final class Lineage {
    static final StateFamily<RestoreEntry> RESTORES = new StateFamily<>(Family.RESTORES, RestoreEntry.parser());
    static final StateFamily<RestoreEntry> TABLE_RESTORES =
            new StateFamily<>(Family.TABLE_RESTORES, RestoreEntry.parser());

    /**
     * Consecutive versions. The blocks that they added have ids from {@code firstBlockId} on.
     *
     * @param next the restore that starts the following span, or null in the newest span
     */
    record Span(
            long firstVersion,
            long lastVersion,
            long firstBlockId,
            @Nullable RestoreEntry next) {}

    private final IndexView view;
    private final String name;
    private final DatabaseEntry database;
    private final long version;

    /** Null in the lineage of the database, which is also that of each table without a restore of its own. */
    private final byte @Nullable [] tableKey;

    private @Nullable Map<ByteString, Lineage> tableLineages;

    /** The spans and the member restores found so far, by first version. */
    private final NavigableMap<Long, Span> spans = new TreeMap<>();

    private final NavigableMap<Long, RestoreEntry> restores = new TreeMap<>();

    private @Nullable Inheritance inheritance;

    Lineage(IndexView view, String name, DatabaseEntry database, long version) {
        this(view, name, database, version, null);
    }

    private Lineage(IndexView view, String name, DatabaseEntry database, long version, byte @Nullable [] tableKey) {
        this.tableKey = tableKey;
        this.view = view;
        this.name = name;
        this.database = database;
        this.version = version;
    }

    static Lineage load(IndexView view, String name, long version) {
        return new Lineage(view, name, Databases.getDatabase(view, name), version);
    }

    /** Returns the restores of {@code database}, newest first. */
    static Iterator<RestoreEntry> scanRestores(IndexView view, String name, DatabaseEntry database) {
        return database.getRestoreVersion() == 0
                ? Collections.emptyIterator()
                : RESTORES.scanValues(
                        view,
                        Versions.encodeKey(name, database.getRestoreVersion()),
                        Versions.encodeKey(name, database.getFirstVersion()));
    }

    /** Returns the restores that were limited to tables including that of {@code tableKey}, newest first from {@code maxVersion}. */
    static Iterator<RestoreEntry> scanTableRestores(
            IndexView view, byte[] tableKey, DatabaseEntry database, long maxVersion) {
        return database.getTableRestoreVersion() == 0 || maxVersion <= database.getFirstVersion()
                ? Collections.emptyIterator()
                : TABLE_RESTORES.scanValues(
                        view,
                        VersionedEntries.encodeKey(tableKey, maxVersion),
                        VersionedEntries.encodeKey(tableKey, database.getFirstVersion()));
    }

    /** Returns the version of the last restore that covered the table of {@code tableKey}, or zero. */
    static long findLastRestoreVersion(IndexView view, byte[] tableKey, DatabaseEntry database) {
        Iterator<RestoreEntry> restores = scanTableRestores(view, tableKey, database, database.getVersion());
        return Math.max(
                database.getRestoreVersion(),
                restores.hasNext() ? restores.next().getVersion() : 0);
    }

    /** Returns the version of the last restore of {@code database} or of any of its tables, or zero. */
    static long getLastRestoreVersion(DatabaseEntry database) {
        return Math.max(database.getRestoreVersion(), database.getTableRestoreVersion());
    }

    /** Returns the lineage of the table of {@code key} in this version. */
    Lineage forTable(byte[] key) {
        if (tableKey != null) {
            checkArgument(Arrays.equals(key, tableKey), "The lineage is that of another table");
            return this;
        }
        if (database.getTableRestoreVersion() == 0) {
            return this;
        }
        if (tableLineages == null) {
            tableLineages = new HashMap<>();
        }
        return tableLineages.computeIfAbsent(
                ByteString.copyFrom(key),
                unused -> scanTableRestores(view, key, database, version).hasNext()
                        ? new Lineage(view, name, database, version, key)
                        : this);
    }

    /** Returns how many spans the lookups so far had to search for. */
    int getKnownSpanCount() {
        return database.getRestoreVersion() == 0 && tableKey == null ? 0 : spans.size();
    }

    DatabaseEntry getDatabase() {
        return database;
    }

    /** Returns what a branch inherits, or null for any other database. */
    @Nullable
    Inheritance getInheritance() {
        if (inheritance == null) {
            inheritance = Inheritance.load(view, name, database);
        }
        return inheritance;
    }

    long getVersion() {
        return version;
    }

    /** Returns the entry of a restore of this version. */
    RestoreEntry.Builder newRestore() {
        return linkRestore(findLastRestore(version));
    }

    /** Returns the entry of a restore of only this lineage's table. It skips to other entries of that kind. */
    RestoreEntry.Builder newTableRestore() {
        long parentVersion =
                searchSpan(null, restore -> !restore.getIsOfTable()).firstVersion();
        return linkRestore(findLastRestore(parentVersion)).setIsOfTable(true);
    }

    /** The skip pointer follows Myers' applicative random-access stack. */
    private RestoreEntry.Builder linkRestore(@Nullable RestoreEntry parent) {
        RestoreEntry.Builder restore = RestoreEntry.newBuilder().setSourceVersion(version);
        if (parent == null) {
            return restore;
        }
        RestoreEntry first = findSkipTarget(parent);
        RestoreEntry second = first == null ? null : findSkipTarget(first);
        if (first != null
                && second != null
                && parent.getDepth() - first.getDepth() == first.getDepth() - second.getDepth()) {
            return restore.setDepth(parent.getDepth() + 1).setSkipVersion(second.getVersion());
        }
        return restore.setDepth(parent.getDepth() + 1).setSkipVersion(parent.getVersion());
    }

    /** Returns the oldest span that can have added a block with an id of at least {@code blockId}. */
    Span findSpanOfBlock(long blockId) {
        return searchSpan(null, restore -> restore.getFirstBlockId() > blockId);
    }

    /** Returns the newest span that starts at or before {@code maxVersion}, or else the oldest. */
    Span findSpan(long maxVersion) {
        Map.Entry<Long, Span> known = spans.floorEntry(maxVersion);
        RestoreEntry next = known == null ? null : known.getValue().next();
        if (known != null && (next == null || next.getVersion() > maxVersion)) {
            return known.getValue();
        }
        Map.Entry<Long, RestoreEntry> later = restores.higherEntry(maxVersion);
        return searchSpan(later == null ? null : later.getValue(), restore -> restore.getVersion() > maxVersion);
    }

    /** Returns the newest span whose restore is not too new. {@code start}, if not null, is a member that is too new. */
    private Span searchSpan(@Nullable RestoreEntry start, Predicate<RestoreEntry> isTooNew) {
        RestoreEntry next = start;
        while (true) {
            long lastVersion = next == null ? version : next.getSourceVersion();
            RestoreEntry target = next == null ? null : findSkipTarget(next);
            RestoreEntry earlier = target != null && isTooNew.test(target) ? target : findLastRestore(lastVersion);
            if (earlier == null || !isTooNew.test(earlier)) {
                Span span = earlier == null
                        ? new Span(database.getFirstVersion(), lastVersion, 0, next)
                        : new Span(earlier.getVersion(), lastVersion, earlier.getFirstBlockId(), next);
                spans.put(span.firstVersion(), span);
                return span;
            }
            next = earlier;
        }
    }

    /** Returns the restore that starts the span of the member {@code maxVersion}, or null in the oldest span. */
    private @Nullable RestoreEntry findLastRestore(long maxVersion) {
        RestoreEntry ofTable = findLastTableRestore(maxVersion);
        long minVersion = ofTable == null ? database.getFirstVersion() : ofTable.getVersion();
        RestoreEntry restore = null;
        if (Math.min(maxVersion, database.getRestoreVersion()) > minVersion) {
            restore = maxVersion >= database.getRestoreVersion()
                    ? getRestore(database.getRestoreVersion())
                    : RESTORES.getFirst(
                            view, Versions.encodeKey(name, maxVersion), Versions.encodeKey(name, minVersion));
        }
        restore = restore == null ? ofTable : restore;
        if (restore != null) {
            restores.put(restore.getVersion(), restore);
        }
        return restore;
    }

    private @Nullable RestoreEntry findLastTableRestore(long maxVersion) {
        return tableKey == null
                ? null
                : Iterators.getNext(scanTableRestores(view, tableKey, database, maxVersion), null);
    }

    private @Nullable RestoreEntry findSkipTarget(RestoreEntry restore) {
        long skipVersion = restore.getSkipVersion();
        if (skipVersion == 0) {
            return null;
        }
        if (restore.getIsOfTable()) {
            return restores.computeIfAbsent(skipVersion, key -> requireNonNull(findLastTableRestore(key)));
        }
        // The pointer follows the lineage of the database, which a restore of the table in between may have left.
        RestoreEntry ofTable = findLastTableRestore(restore.getVersion());
        return ofTable != null && ofTable.getVersion() > skipVersion ? null : getRestore(skipVersion);
    }

    private RestoreEntry getRestore(long restoreVersion) {
        return restores.computeIfAbsent(
                restoreVersion, key -> requireNonNull(RESTORES.get(view, Versions.encodeKey(name, key))));
    }

    /** Returns the highest member that does not exceed {@code maxVersion}, or -1. */
    long findFloor(long maxVersion) {
        return maxVersion < database.getFirstVersion()
                ? -1
                : Math.min(maxVersion, findSpan(maxVersion).lastVersion());
    }

    boolean containsVersion(long candidate) {
        return findFloor(candidate) == candidate;
    }

    /** Returns whether a member added {@code block} and none removed it. A truncation can still hide it. */
    boolean containsBlock(LocatedBlock block) {
        for (int index = 0; index < block.getRemovedVersionsCount(); index++) {
            if (containsVersion(block.getRemovedVersions(index))) {
                return false;
            }
        }
        return containsVersion(block.getBlock().getAddedVersion());
    }
}
