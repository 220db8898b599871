package io.varve.engine.stream;

import java.util.ArrayList;
import java.util.List;

/**
 * Nests the slots of a stream in directories, so that a few prefixes cover all slots from any position on, and almost no earlier
 * ones (S15). A store lists only whole directories, and in no order. See journal/tail-listing.md.
 *
 * <p>Groups of {@link #SLOTS_PER_GROUP} slots are numbered from 1. A group's path has one {@code t/} for each hexadecimal digit of
 * its number, and then {@code b<index>/} for each set bit, from the highest.
 *
 * <p>Invariant: as in a Fenwick tree, the directory of group {@code n} contains exactly the groups from {@code n} to before
 * {@code n + lowestOneBit(n)}. A run of {@code t/} contains exactly the groups with at least that many digits.
 *
 * <p>For example, group 5 is in {@code t/b2/b0/}. The groups from 5 on are in that directory, in {@code t/b2/b1/} (6 and 7), in
 * {@code t/b3/} (8 to 15), and in {@code t/t/}.
 */
final class SlotDirectories {
    /** With five copies of each segment, a group is a third of a page. */
    static final int SLOTS_PER_GROUP = 64;

    private static final int BITS_PER_DIGIT = 4;

    private SlotDirectories() {}

    /** Returns the directory of the stream's slot with {@code slotIndex}, which counts from 0. */
    static String getDirectory(long slotIndex) {
        return getGroupDirectory(getGroup(slotIndex));
    }

    /** Returns disjoint prefixes that cover the group of {@code slotIndex} and all later ones. */
    static List<String> listTailPrefixes(long slotIndex) {
        List<String> prefixes = new ArrayList<>();
        long group = getGroup(slotIndex);
        for (;
                Long.bitCount(group) > 1 || getHighestBit(group) % BITS_PER_DIGIT != 0;
                group += Long.lowestOneBit(group)) {
            prefixes.add(getGroupDirectory(group));
        }
        prefixes.add(getDigitDirectory(group));
        return prefixes;
    }

    private static long getGroup(long slotIndex) {
        return slotIndex / SLOTS_PER_GROUP + 1;
    }

    private static String getGroupDirectory(long group) {
        StringBuilder directory = new StringBuilder(getDigitDirectory(group));
        for (long bits = group; bits != 0; bits -= Long.highestOneBit(bits)) {
            directory.append('b').append(getHighestBit(bits)).append('/');
        }
        return directory.toString();
    }

    private static String getDigitDirectory(long group) {
        return "t/".repeat(getHighestBit(group) / BITS_PER_DIGIT + 1);
    }

    private static int getHighestBit(long bits) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
    }
}
