package io.varve.engine.log;

import io.varve.engine.format.StoredPosition;

/**
 * A key of the log.
 *
 * @param sequence the number of segments before this key, in all epochs. Clients see it as the log position.
 */
public record LogPosition(EpochId epoch, long slot, long sequence) {
    /** Returns the position that follows {@code segmentCount} segments. */
    public LogPosition advanceBy(int segmentCount) {
        return new LogPosition(epoch, slot + segmentCount, sequence + segmentCount);
    }

    /** Compares two positions that are both known to lie on the chain. */
    boolean isBefore(LogPosition other) {
        return epoch.equals(other.epoch) ? slot < other.slot : epoch.number() < other.epoch.number();
    }

    static LogPosition fromMessage(StoredPosition message) {
        return new LogPosition(EpochId.fromMessage(message.getEpoch()), message.getSlot(), message.getSequence());
    }

    StoredPosition toMessage() {
        return StoredPosition.newBuilder()
                .setEpoch(epoch.toMessage())
                .setSlot(slot)
                .setSequence(sequence)
                .build();
    }
}
