package io.varve.engine.index;

/** Iterates in key order over entries with distinct keys, tombstones included. */
abstract class EntryCursor extends IndexEntry {
    /** Moves to the next entry, initially the first. After a result of false it must not be called again. */
    abstract boolean next();
}
