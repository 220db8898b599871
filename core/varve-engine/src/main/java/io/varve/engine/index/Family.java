package io.varve.engine.index;

import com.google.common.collect.ImmutableList;
import org.jspecify.annotations.Nullable;

/** The key spaces of a shard's index. The codes are part of the storage format. */
public enum Family {
    /** Shard-wide counters. */
    SHARD(1, Access.RESIDENT),
    DATABASES(2, Access.RESIDENT),
    /** The latest state of each table. */
    TABLE_HEADS(3, Access.RESIDENT),
    /** Each creation, truncation, metadata change and drop of a table. */
    TABLE_DEFINITIONS(4, Access.RANGE),
    MANIFESTS(5, Access.RANGE),
    BLOCKS(6, Access.RANGE_AND_POINT),
    REMOVED_BLOCKS(7, Access.VERSION_BOUNDED),
    LEDGER(8, Access.POINT),
    IDEMPOTENCY_KEYS(9, Access.POINT),
    /** The objects that hold referenced blocks. */
    OBJECTS(10, Access.RANGE),
    RESTORES(30, Access.RANGE),
    /** The restores that were limited to some tables, once for each of those. */
    TABLE_RESTORES(43, Access.RANGE),
    TAGS(31, Access.RANGE),
    /** The number of tags of each tagged version. */
    TAGGED_VERSIONS(32, Access.RANGE),
    /** The database names that may have entries of expired or dropped versions. */
    RELEASES(33, Access.RANGE),
    /** The objects that hold both released and referenced blocks. */
    REPACKS(34, Access.RANGE),
    /** The current location of each repacked block, by its original location. */
    RELOCATIONS(35, Access.RANGE),
    /** The finished releases whose deleted entries and blocks the store may still hold. */
    ERASURES(36, Access.RANGE),
    /** The objects whose repacking may wait, by the database and the release that left blocks in them. */
    DEFERRED_REPACKS(37, Access.RANGE),
    /** The seal slot of each ended epoch. */
    SEALS(11, Access.RANGE),
    OPEN_TRANSACTIONS(20, Access.RESIDENT),
    CLOSED_TRANSACTIONS(21, Access.RANGE),
    /** The staged batches of each transaction. */
    JOURNALS(22, Access.RANGE_AND_POINT),
    /** The transactions to expire, clean up or forget, by due time. */
    TRANSACTION_TIMERS(23, Access.RANGE),
    /** The table metadata that is too large for its definition. */
    TABLE_METADATA(40, Access.RANGE),
    /** The latest change of each consumer offset. */
    OFFSET_HEADS(50, Access.RESIDENT),
    /** Each change of a consumer offset. */
    OFFSETS(51, Access.RANGE),
    /** The bounds of the new rows of each upsert or replacement. */
    INSERTIONS(52, Access.RANGE),
    /** The marked rows of a block, at each version that added to them. */
    DELETION_VECTORS(53, Access.RANGE),
    /** The databases whose erasure waits for the rewrite of blocks with marked rows. */
    BLOCKED_ERASURES(54, Access.RANGE),
    /** The named lower limits of the expiry horizon. */
    HOLDS(55, Access.RANGE),
    /** The branches of each database. */
    BRANCHES(70, Access.RANGE),
    /** The versions of a branch that removed blocks of its parent. */
    INHERITED_REMOVALS(71, Access.RANGE),
    /** The published blocks that both a branch and its parent hold, by original location. */
    SHARED_BLOCKS(72, Access.RANGE),
    /** The policies of this shard's databases, and a copy of the policy of each name prefix. */
    POLICIES(60, Access.RESIDENT),
    /** The usage counters of each database at earlier times. */
    USAGE_SAMPLES(61, Access.RANGE),
    /** The key prefixes to sweep, by due time. */
    SWEEPS(12, Access.RANGE);

    /** How a family is read, which decides what its files carry and what stays cached. */
    enum Access {
        /** Small and read by every commit: all pages are loaded ahead of use. */
        RESIDENT,
        /** Read by key, usually an absent one: Bloom filters are larger, and are loaded ahead of use. */
        POINT,
        /** Scanned or read by key, off the commit path. */
        RANGE,
        /** Scanned, and read by key on the commit path. */
        RANGE_AND_POINT,
        /** Scanned. Each value starts with a big-endian 8-byte version, whose range each page and file records. */
        VERSION_BOUNDED
    }

    static final ImmutableList<Family> ALL = ImmutableList.copyOf(values());

    private static final @Nullable Family[] BY_CODE = new Family[Byte.MAX_VALUE];

    static {
        ALL.forEach(family -> BY_CODE[family.code] = family);
    }

    final int code;
    final Access access;

    Family(int code, Access access) {
        this.code = code;
        this.access = access;
    }

    static Family fromCode(int code) {
        Family family = code >= 0 && code < BY_CODE.length ? BY_CODE[code] : null;
        if (family == null) {
            throw new IllegalArgumentException("Unknown index family code " + code);
        }
        return family;
    }
}
