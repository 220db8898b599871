package io.varve.engine.index;

/** Iterates in key order over entries with distinct keys, tombstones included. */
abstract class EntryCursor extends IndexEntry {
    /** Set by {@link MergingCursor} when it returns an entry of this cursor, which therefore no newer one shadows. */
    boolean hasUnshadowedEntry;
    /** Moves to the next entry, initially the first. After a result of false it must not be called again. */
    abstract boolean next();
}
