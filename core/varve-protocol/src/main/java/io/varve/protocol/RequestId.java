package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Names one mutation and its re-sends. Its text is {@code UUID@CLUSTER_ID}, or a bare {@code UUID}.
 *
 * <p>The UUID alone identifies the mutation, so two ids are equal if their UUIDs are. The cluster id says where the mutation may
 * run. Another cluster, such as one that was restored from a backup, then knows that its lack of a record proves nothing (R8).
 *
 * @param uuid of version 7: a 48-bit issue time in milliseconds and 74 random bits
 * @param clusterId empty for a bare UUID
 */
public record RequestId(UUID uuid, String clusterId) {
    private static final int UUID_LENGTH = 36;
    private static final char SEPARATOR = '@';

    /** The UUID's fourth group in {@link #toKeyedId}. Its variant bits are reserved, so no other generator produces it. */
    private static final long KEYED_MARKER = 0xE000;

    private static final int MARKER_SHIFT = 48;

    public RequestId {
        checkArgument(uuid.version() == 7, "Request id '%s' is not a version 7 UUID, which has an issue time", uuid);
        if (!clusterId.isEmpty()) {
            ConnectionString.checkClusterId(clusterId);
        }
    }

    /** Creates a bare UUID. */
    public RequestId(UUID uuid) {
        this(uuid, "");
    }

    /** Returns a new bare UUID with the current time. {@code VarveClient.newRequestId} also names the cluster. */
    public static RequestId generate() {
        return generate(System.currentTimeMillis(), new SecureRandom());
    }

    public static RequestId generate(long issueTimeMillis, RandomGenerator random) {
        long high = (issueTimeMillis << 16) | 0x7000 | random.nextInt(1 << 12);
        return new RequestId(new UUID(high, (random.nextLong() >>> 2) | Long.MIN_VALUE));
    }

    /** Parses the form that {@link #toString} returns, or throws {@link IllegalArgumentException}. */
    public static RequestId parse(String text) {
        boolean hasClusterId = text.length() == UUID_LENGTH + 1 + ConnectionString.CLUSTER_ID_LENGTH
                && text.charAt(UUID_LENGTH) == SEPARATOR;
        checkArgument(
                hasClusterId || text.length() == UUID_LENGTH,
                "Request id has %s characters; expected a version 7 UUID of 36, or UUID@CLUSTER_ID",
                text.length());
        UUID uuid;
        try {
            uuid = UUID.fromString(text.substring(0, UUID_LENGTH));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Request id '" + text + "' is not a UUID", e);
        }
        return new RequestId(uuid, hasClusterId ? Ascii.toLowerCase(text.substring(UUID_LENGTH + 1)) : "");
    }

    /** Returns whether two texts name one id, as upper-case and lower-case digits do. An empty text names none. */
    public static boolean isSameId(String first, String second) {
        return !first.isEmpty() && !second.isEmpty() && parse(first).equals(parse(second));
    }

    /** Returns this id for the cluster {@code newClusterId}. Use it only on an id that no other cluster has received. */
    public RequestId withClusterId(String newClusterId) {
        return new RequestId(uuid, newClusterId);
    }

    /**
     * Returns this new id with a marker that says that its call has an idempotency key. Another request may have committed such a
     * job, so a leader that has no record of the id does not answer for it without the key (R8).
     */
    public RequestId toKeyedId() {
        long randomBits = uuid.getLeastSignificantBits() & ((1L << MARKER_SHIFT) - 1);
        return new RequestId(
                new UUID(uuid.getMostSignificantBits(), KEYED_MARKER << MARKER_SHIFT | randomBits), clusterId);
    }

    /** Returns whether this is a result of {@link #toKeyedId}. */
    public boolean isKeyed() {
        return uuid.getLeastSignificantBits() >>> MARKER_SHIFT == KEYED_MARKER;
    }

    public long getIssueTimeMillis() {
        return uuid.getMostSignificantBits() >>> 16;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RequestId id && uuid.equals(id.uuid);
    }

    @Override
    public int hashCode() {
        return uuid.hashCode();
    }

    @Override
    public String toString() {
        return clusterId.isEmpty() ? uuid.toString() : uuid.toString() + SEPARATOR + clusterId;
    }
}
