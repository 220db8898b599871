package io.varve.engine.log;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The names of a shard's objects. A name is a key relative to the shard's prefix. */
public final class ShardLayout {
    public static final String INDEX_DIRECTORY = "index/";

    /** One list page for each key of a slot, so that a sweep of recent slots does not list the whole history. */
    public static final int SLOTS_PER_DIRECTORY = 1000;

    public static final int MAX_KEYS_PER_SLOT = 3;

    private static final String EPOCH = "(\\d{1,18})-([0-9a-f]{16})";
    private static final Pattern SLOT_NAME = Pattern.compile("log/" + EPOCH + "/(\\d{1,15})/(\\d{1,3})(?:-([1-9]))?");
    private static final Pattern SLOT_KEY = Pattern.compile("shards/\\d+/" + SLOT_NAME);
    private static final Pattern INDEX_NAME = Pattern.compile(INDEX_DIRECTORY + EPOCH + "/[^/]+");

    private static final Pattern DATA_NAME = Pattern.compile("data/(\\d{1,18})/[^/]+");

    private ShardLayout() {}

    public static String getShardPrefix(int shard) {
        return "shards/" + shard + "/";
    }

    public static String getRootKey(int shard) {
        return getShardPrefix(shard) + "root";
    }

    /** Returns the name of the slot's first key, by which the index refers to its segment. */
    public static String getSlotName(LogPosition position) {
        return getSlotDirectory(position) + position.slot() % SLOTS_PER_DIRECTORY;
    }

    /** Returns the name or key with {@code keyIndex} in the slot whose first name or key is {@code slotName}. */
    public static String getCopyName(String slotName, int keyIndex) {
        return keyIndex == 0 ? slotName : slotName + "-" + keyIndex;
    }

    /** Returns the names of all keys of a slot. */
    public static List<String> getCopyNames(LogPosition position) {
        String slotName = getSlotName(position);
        return IntStream.range(0, position.keyCount())
                .mapToObj(keyIndex -> getCopyName(slotName, keyIndex))
                .toList();
    }

    static boolean isSlotKey(String key) {
        return SLOT_KEY.matcher(key).matches();
    }

    public static String getSlotDirectory(LogPosition position) {
        return "log/" + position.epoch() + "/" + position.slot() / SLOTS_PER_DIRECTORY + "/";
    }

    public static String getIndexDirectory(EpochId epoch) {
        return INDEX_DIRECTORY + epoch + "/";
    }

    public static String getDataDirectory(long generation) {
        return "data/" + generation + "/";
    }

    /** Returns the log slot that {@code name} denotes, if it denotes one. */
    public static Optional<Slot> parseSlot(String name) {
        Matcher matcher = SLOT_NAME.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        long slot = Long.parseLong(matcher.group(3)) * SLOTS_PER_DIRECTORY + Long.parseLong(matcher.group(4));
        int keyIndex = matcher.group(5) == null ? 0 : Integer.parseInt(matcher.group(5));
        return Optional.of(new Slot(parseEpoch(matcher), slot, keyIndex));
    }

    /** Returns the epoch that wrote the index file {@code name}, if it denotes one. */
    public static Optional<EpochId> parseIndexEpoch(String name) {
        Matcher matcher = INDEX_NAME.matcher(name);
        return matcher.matches() ? Optional.of(parseEpoch(matcher)) : Optional.empty();
    }

    /** Returns the upload generation of the block object {@code name}, if it denotes one. */
    public static Optional<Long> parseGeneration(String name) {
        Matcher matcher = DATA_NAME.matcher(name);
        return matcher.matches() ? Optional.of(Long.parseLong(matcher.group(1))) : Optional.empty();
    }

    private static EpochId parseEpoch(Matcher matcher) {
        return new EpochId(Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)));
    }

    /** One key of a log slot, which need not be part of the chain. */
    public record Slot(EpochId epoch, long index, int keyIndex) {
        /** Returns the name of the slot's first key. */
        public String getName() {
            return getSlotName(new LogPosition(epoch, index, 0));
        }
    }
}
