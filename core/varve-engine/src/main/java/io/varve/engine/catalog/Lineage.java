package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.LocatedBlock;
import java.util.Collections;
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
 */
final class Lineage {
    static final StateFamily<RestoreEntry> RESTORES = new StateFamily<>(Family.RESTORES, RestoreEntry.parser());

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

    /** The spans and the member restores found so far, by first version. */
    private final NavigableMap<Long, Span> spans = new TreeMap<>();

    private final NavigableMap<Long, RestoreEntry> restores = new TreeMap<>();

    Lineage(IndexView view, String name, DatabaseEntry database, long version) {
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

    /** Returns how many spans the lookups so far had to search for. */
    int getKnownSpanCount() {
        return database.getRestoreVersion() == 0 ? 0 : spans.size();
    }

    DatabaseEntry getDatabase() {
        return database;
    }

    long getVersion() {
        return version;
    }

    /** Returns the entry of a restore of this version. Its skip pointer follows Myers' applicative random-access stack. */
    RestoreEntry.Builder newRestore() {
        RestoreEntry.Builder restore = RestoreEntry.newBuilder().setSourceVersion(version);
        RestoreEntry parent = findLastRestore(version);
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
        if (database.getRestoreVersion() == 0 || maxVersion <= database.getFirstVersion()) {
            return null;
        }
        if (maxVersion >= database.getRestoreVersion()) {
            return getRestore(database.getRestoreVersion());
        }
        RestoreEntry restore = RESTORES.getFirst(
                view, Versions.encodeKey(name, maxVersion), Versions.encodeKey(name, database.getFirstVersion()));
        if (restore != null) {
            restores.put(restore.getVersion(), restore);
        }
        return restore;
    }

    private @Nullable RestoreEntry findSkipTarget(RestoreEntry restore) {
        return restore.getSkipVersion() == 0 ? null : getRestore(restore.getSkipVersion());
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
