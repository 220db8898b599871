package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.LocatedBlock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The versions whose changes make up one version. A commit's parent is the previous version, and a restore's parent is
 * its source, so a restore hides the changes in between without touching a table or a block.
 */
final class Lineage {
    static final StateFamily<RestoreEntry> RESTORES = new StateFamily<>(Family.RESTORES, RestoreEntry.parser());

    /** Consecutive versions. The blocks that they added have ids from {@code firstBlockId} on. */
    record Span(long firstVersion, long lastVersion, long firstBlockId) {}

    /** By first version. */
    private final NavigableMap<Long, Span> spans = new TreeMap<>();

    private final long version;

    Lineage(IndexView view, String name, DatabaseEntry database, long version) {
        this.version = version;
        long lastVersion = version;
        for (Iterator<RestoreEntry> restores = scanRestores(view, name, database); restores.hasNext(); ) {
            RestoreEntry restore = restores.next();
            if (restore.getVersion() <= lastVersion) {
                spans.put(restore.getVersion(), new Span(restore.getVersion(), lastVersion, restore.getFirstBlockId()));
                lastVersion = restore.getSourceVersion();
            }
        }
        spans.put(database.getFirstVersion(), new Span(database.getFirstVersion(), lastVersion, 0));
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

    long getVersion() {
        return version;
    }

    /** Returns the spans, oldest first, that can have added a block with an id of at least {@code blockId}. */
    Queue<Span> getSpansFrom(long blockId) {
        Queue<Span> result = new ArrayDeque<>();
        for (Span span : spans.values()) {
            if (span.firstBlockId() <= blockId) {
                result.clear();
            }
            result.add(span);
        }
        return result;
    }

    /** Returns the highest member that does not exceed {@code maxVersion}, or -1. */
    long findFloor(long maxVersion) {
        Map.Entry<Long, Span> span = spans.floorEntry(maxVersion);
        return span == null ? -1 : Math.min(maxVersion, span.getValue().lastVersion());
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
