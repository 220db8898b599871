package io.varve.verify.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The digest of a version is the sum of one term for each table, block and offset. A history thus stores a listing in
 * constant space, and the checker derives each version's digest from the previous one.
 */
public final class ContentDigest {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private ContentDigest() {}

    public static long hashTable(String table) {
        return HASHER.hashCharsToLong(table);
    }

    public static long hashBlock(String table, long blockId, long contentHash) {
        return HASHER.hashLongLongLongToLong(hashTable(table), blockId, contentHash);
    }

    public static long hashOffset(String name, long value) {
        return HASHER.hashLongLongToLong(HASHER.hashCharsToLong(name), value);
    }

    /** Returns the first 64 bits of the hash that block listings report for {@code content}. */
    public static long hashContent(byte[] content) {
        return Hashing.xxh3_128().hashBytesTo128Bits(content).getMostSignificantBits();
    }
}
