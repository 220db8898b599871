package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Names one mutation and its re-sends. It is a version 7 UUID: a 48-bit issue time in milliseconds and 74 random bits.
 */
public record RequestId(UUID uuid) {
    private static final int TEXT_LENGTH = 36;

    public RequestId {
        checkArgument(uuid.version() == 7, "Request id '%s' is not a version 7 UUID, which has an issue time", uuid);
    }

    /** Returns a new id with the current time. */
    public static RequestId generate() {
        return generate(System.currentTimeMillis(), new SecureRandom());
    }

    public static RequestId generate(long issueTimeMillis, RandomGenerator random) {
        long high = (issueTimeMillis << 16) | 0x7000 | random.nextInt(1 << 12);
        return new RequestId(new UUID(high, (random.nextLong() >>> 2) | Long.MIN_VALUE));
    }

    /** Parses the form that {@link #toString} returns, or throws {@link IllegalArgumentException}. */
    public static RequestId parse(String text) {
        checkArgument(
                text.length() == TEXT_LENGTH,
                "Request id has %s characters; expected a version 7 UUID of 36",
                text.length());
        UUID uuid;
        try {
            uuid = UUID.fromString(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("Request id '" + text + "' is not a UUID", e);
        }
        return new RequestId(uuid);
    }

    /** Returns whether two texts name one id, as upper-case and lower-case digits do. An empty text names none. */
    public static boolean isSameId(String first, String second) {
        return !first.isEmpty() && !second.isEmpty() && parse(first).equals(parse(second));
    }

    public long getIssueTimeMillis() {
        return uuid.getMostSignificantBits() >>> 16;
    }

    @Override
    public String toString() {
        return uuid.toString();
    }
}
