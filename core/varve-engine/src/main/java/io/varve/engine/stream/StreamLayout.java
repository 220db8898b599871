package io.varve.engine.stream;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The keys of streams. */
public final class StreamLayout {
    public static final String SLOT_PREFIX = "log/";
    public static final String RECORD_PREFIX = "streams/";

    /** Copies of a segment go to distinct keys, because a store can be slow for one key or refuse overlapping writes. */
    public static final int KEYS_PER_SLOT = 3;

    /** The keys of a slot with its overflow keys (S13). If a third of all keys are slow, these are for two slots in a million. */
    public static final int MAX_KEYS_PER_SLOT = 12;

    /** A candidate seals all of them, and the writer needs one, once for each stream. */
    public static final int FLAG_KEY_COUNT = 6;

    /**
     * The first slot of a new stream. The keys from here on are nested in {@link SlotDirectories}. Streams of earlier releases start
     * at 0 and have all keys in one directory. None reaches this slot, so a slot's number alone determines its key.
     */
    public static final long FIRST_SLOT = 1_000_000_000_000L;

    private static final Pattern SLOT_KEY =
            Pattern.compile(SLOT_PREFIX + "([0-9a-f]{16})/(?:t/|b\\d{1,2}/){0,80}(\\d{1,18})(?:-\\d{1,2})?");
    private static final Pattern ZONES_KEY = Pattern.compile(SLOT_PREFIX + "([0-9a-f]{16})/zones");
    private static final Pattern FLAG_KEY = Pattern.compile(RECORD_PREFIX + "([0-9a-f]{16})-overflow(?:-\\d)?");
    private static final Pattern RECORD_KEY = Pattern.compile(RECORD_PREFIX + "([0-9a-f]{16})");

    /** The high 16 bits of the ids of zonal streams and of no others, so a reader needs no request to tell them apart. */
    private static final long ZONAL_ID_PREFIX = 0x7a6fL << 48;

    private static final long ID_PREFIX_MASK = 0xffffL << 48;

    /** One slot of one stream. */
    public record SlotId(long streamId, long slot) {}

    private StreamLayout() {}

    static long createStreamId(long randomBits, boolean isZonal) {
        if (isZonal) {
            return ZONAL_ID_PREFIX | (randomBits & ~ID_PREFIX_MASK);
        }
        return isZonal(randomBits) ? ~randomBits : randomBits;
    }

    /** Returns whether the slots of {@code streamId} are in zonal stores. */
    public static boolean isZonal(long streamId) {
        return (streamId & ID_PREFIX_MASK) == ZONAL_ID_PREFIX;
    }

    public static String getMarkerKey(long marker) {
        return RECORD_PREFIX + "marker-" + HexFormat.of().toHexDigits(marker);
    }

    static String getZonesKey(long streamId) {
        return getSlotPrefix(streamId) + "zones";
    }

    /** Returns the id of the stream whose list of zones has {@code key}, if there is one. */
    public static Optional<Long> parseZonesKey(String key) {
        return parseStreamId(ZONES_KEY, key);
    }

    public static String getRecordKey(long streamId) {
        return RECORD_PREFIX + HexFormat.of().toHexDigits(streamId);
    }

    static String getSlotPrefix(long streamId) {
        return SLOT_PREFIX + HexFormat.of().toHexDigits(streamId) + "/";
    }

    /** Returns the first key of a slot. The checksums of all its copies cover this key, so they have equal bytes. */
    public static String getSlotKey(long streamId, long slot) {
        return getSlotPrefix(streamId)
                + (slot < FIRST_SLOT ? "" : SlotDirectories.getDirectory(slot - FIRST_SLOT))
                + slot;
    }

    /** Returns disjoint prefixes that cover the keys of all slots from {@code firstSlot} on. */
    static List<String> listTailPrefixes(long streamId, long firstSlot) {
        String streamPrefix = getSlotPrefix(streamId);
        return firstSlot < FIRST_SLOT
                ? List.of(streamPrefix)
                : SlotDirectories.listTailPrefixes(firstSlot - FIRST_SLOT).stream()
                        .map(streamPrefix::concat)
                        .toList();
    }

    public static List<String> getCopyKeys(long streamId, long slot) {
        return getCopyKeys(getSlotKey(streamId, slot), 0, KEYS_PER_SLOT);
    }

    /** Returns the keys that the slot with the first key {@code slotKey} also has if its stream's overflow flag is set. */
    public static List<String> getOverflowKeys(String slotKey) {
        return getCopyKeys(slotKey, KEYS_PER_SLOT, MAX_KEYS_PER_SLOT);
    }

    /** Returns the keys of the overflow flag. Like a slot, it holds an empty segment or seals. */
    public static List<String> getFlagKeys(long streamId) {
        return getCopyKeys(getRecordKey(streamId) + "-overflow", 0, FLAG_KEY_COUNT);
    }

    /** Returns the id of the stream whose overflow flag has {@code key}, if there is one. */
    public static Optional<Long> parseFlagKey(String key) {
        return parseStreamId(FLAG_KEY, key);
    }

    static List<String> getCopyKeys(String slotKey, int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(keyIndex -> getCopyKey(slotKey, keyIndex))
                .toList();
    }

    /** Returns the key with {@code keyIndex} in the slot whose first key is {@code slotKey}. */
    public static String getCopyKey(String slotKey, int keyIndex) {
        return keyIndex == 0 ? slotKey : slotKey + "-" + keyIndex;
    }

    /** Returns the slot that has {@code key}, if there is one. */
    public static Optional<SlotId> parseSlotKey(String key) {
        Matcher matcher = SLOT_KEY.matcher(key);
        return matcher.matches()
                ? Optional.of(
                        new SlotId(HexFormat.fromHexDigitsToLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
                : Optional.empty();
    }

    /** Returns the id of the stream whose record has {@code key}, if there is one. */
    public static Optional<Long> parseRecordKey(String key) {
        return parseStreamId(RECORD_KEY, key);
    }

    private static Optional<Long> parseStreamId(Pattern pattern, String key) {
        Matcher matcher = pattern.matcher(key);
        return matcher.matches() ? Optional.of(HexFormat.fromHexDigitsToLong(matcher.group(1))) : Optional.empty();
    }
}
