package io.varve.engine.index;

import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of <em>singletons</em>: the keys of one byte, which hold shard-wide state such as the ledger horizon. Each commit
 * reads several. They rarely change and are often absent, so a lookup would search every sorted run.
 */
final class SingletonCache {
    /** A null {@code value} is that of an absent key. */
    record Entry(
            Family family,
            Function<ByteString, ?> decoder,
            @Nullable Object value) {}

    /** By the key's byte. Equal keys of different families replace each other. */
    private final @Nullable Entry[] entries = new Entry[1 << Byte.SIZE];

    static boolean isSingleton(Family family, byte[] key) {
        return key.length == 1 && family.access == Family.Access.RESIDENT;
    }

    @Nullable
    Entry findEntry(Family family, byte[] key, Function<ByteString, ?> decoder) {
        Entry entry = entries[Byte.toUnsignedInt(key[0])];
        return entry != null && entry.family == family && entry.decoder.equals(decoder) ? entry : null;
    }

    void putEntry(byte[] key, Entry entry) {
        entries[Byte.toUnsignedInt(key[0])] = entry;
    }

    /** Removes the value that {@code record} replaces, if any. */
    void removeValue(IndexEntry record) {
        if (record.keyLength == 1) {
            entries[Byte.toUnsignedInt(record.keyBytes[record.keyOffset])] = null;
        }
    }
}
