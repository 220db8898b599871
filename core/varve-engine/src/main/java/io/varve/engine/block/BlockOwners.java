package io.varve.engine.block;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.format.ObjectEntry;
import java.util.List;

/** Encodes the database of each block in an {@link ObjectEntry}. A collision only lets two databases share a repacked object. */
final class BlockOwners {
    /** The owner of the blocks of earlier releases, and of those in a pack that was open at a crash. */
    static final int UNKNOWN = 0;

    /** The largest varint of three bytes. */
    private static final int MAX_OWNER = (1 << 21) - 1;

    private BlockOwners() {}

    static int computeOwner(String database) {
        return 1 + Math.floorMod(Hashing.xxh3_64().hashCharsToLong(database), MAX_OWNER);
    }

    /** Returns the field {@code owners} for an object whose blocks have {@code owners}. */
    static List<Integer> encodeOwners(List<Integer> owners) {
        return !owners.isEmpty() && owners.stream().allMatch(owners.get(0)::equals) ? owners.subList(0, 1) : owners;
    }

    static int getOwner(ObjectEntry entry, int blockIndex) {
        return entry.getOwnersCount() == 0 ? UNKNOWN : entry.getOwners(entry.getOwnersCount() == 1 ? 0 : blockIndex);
    }
}
