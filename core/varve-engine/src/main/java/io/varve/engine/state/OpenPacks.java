package io.varve.engine.state;

import java.util.Set;

/** The packs of a shard that are not registered yet. */
public interface OpenPacks {
    /** Returns the pack that the inline blocks of the next decision join, if they belong to {@code database}. It can be a new one. */
    OpenPack selectPack(String database);

    /** Returns a copy of the log positions of the packs that have a block. */
    Set<Long> copyPositions();
}
