package io.varve.server.placement;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys that a node keeps failing to read and to write. Each is empty if there is none. */
record StoreFault(String unreadableKey, String unwritableKey) {
    private static final Pattern SHARD_KEY = Pattern.compile("^(shards/|revisions/)(\\d+)");

    /** A leader serves its shards without listings, so {@code unreadableKey} is ignored if it is a prefix. */
    StoreFault {
        unreadableKey = UnreadableKeyMonitor.isPrefix(unreadableKey) ? "" : unreadableKey;
    }

    boolean isPresent() {
        return !unreadableKey.isEmpty() || !unwritableKey.isEmpty();
    }

    boolean namesShard(int shard) {
        return isKeyOfShard(unreadableKey, shard) || isKeyOfShard(unwritableKey, shard);
    }

    /** Returns the corresponding keys of {@code shard}. */
    StoreFault forShard(int shard) {
        return new StoreFault(replaceShard(unreadableKey, shard), replaceShard(unwritableKey, shard));
    }

    private static boolean isKeyOfShard(String key, int shard) {
        Matcher matcher = SHARD_KEY.matcher(key);
        return matcher.find() && matcher.group(2).equals(Integer.toString(shard));
    }

    private static String replaceShard(String key, int shard) {
        return SHARD_KEY.matcher(key).replaceFirst(match -> match.group(1) + shard);
    }

    @Override
    public String toString() {
        return unwritableKey.isEmpty() ? "cannot read '" + unreadableKey + "'" : "cannot write '" + unwritableKey + "'";
    }
}
