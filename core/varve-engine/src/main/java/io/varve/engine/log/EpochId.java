package io.varve.engine.log;

import io.varve.engine.format.StoredEpoch;
import java.util.HexFormat;

/** Identifies an epoch: the time during which one node leads a shard. The random suffix separates candidates that competed for the same number (R7). */
public record EpochId(long number, long suffix) {
    /** The epoch of a shard that has never had a leader. */
    public static final EpochId INITIAL = new EpochId(0, 0);

    /** The inverse of {@link #toString}. */
    public static EpochId parse(String text) {
        int separatorIndex = text.indexOf('-');
        return new EpochId(
                Long.parseLong(text.substring(0, separatorIndex)),
                HexFormat.fromHexDigitsToLong(text.substring(separatorIndex + 1)));
    }

    static EpochId fromMessage(StoredEpoch message) {
        return new EpochId(message.getNumber(), message.getSuffix());
    }

    StoredEpoch toMessage() {
        return StoredEpoch.newBuilder().setNumber(number).setSuffix(suffix).build();
    }

    @Override
    public String toString() {
        return number + "-" + HexFormat.of().toHexDigits(suffix);
    }
}
