package io.varve.tools.model;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the clients of one database or branch share. Thread-safe. */
final class Tenant {
    final String name;

    /** Whether its versions expire during the run. Otherwise all of them are read at the end. */
    final boolean expires;

    final DatabaseHistory history;

    /** Zero, except in a branch. */
    final long forkVersion;

    final long firstVersion;

    /** The {@linkplain RawActions#findMarkers markers} of the raw blocks that were committed. */
    final Set<Long> committedMarkers;

    private final AtomicLong nextId;
    private final RangeSet<Long> appendedIds;

    Tenant(String name, boolean expires) {
        this.name = name;
        this.expires = expires;
        nextId = new AtomicLong(expires ? 1L << 40 : 1);
        forkVersion = 0;
        firstVersion = 0;
        history = new DatabaseHistory(0);
        committedMarkers = ConcurrentHashMap.newKeySet();
        appendedIds = TreeRangeSet.create();
    }

    private Tenant(Tenant parent, String name, long forkVersion, long firstVersion) {
        this.name = name;
        this.forkVersion = forkVersion;
        this.firstVersion = firstVersion;
        expires = true;
        history = new DatabaseHistory(firstVersion);
        nextId = parent.nextId;
        committedMarkers = parent.committedMarkers;
        appendedIds = parent.appendedIds;
    }

    /** A publication moves the branch's rows and blocks here, so both share their ids and their markers. */
    Tenant newBranch(String branchName, long branchForkVersion, long branchFirstVersion) {
        return new Tenant(this, branchName, branchForkVersion, branchFirstVersion);
    }

    /** Returns the first of {@code count} ids that no other row or block has. */
    long allocateIds(int count) {
        return nextId.getAndAdd(count);
    }

    void recordPlainAppend(TypedRows rows) {
        synchronized (appendedIds) {
            appendedIds.add(Range.closedOpen(rows.firstId(), rows.firstId() + rows.rowCount()));
        }
    }

    boolean isAppended(long id) {
        synchronized (appendedIds) {
            return appendedIds.contains(id);
        }
    }
}
