package io.varve.storage;

/** An adapter that refuses an empty replacement of its store, unless its caller detects such a loss, as it does for a zone (S8). */
public interface ReplaceableStore {
    void allowReplacement();
}
