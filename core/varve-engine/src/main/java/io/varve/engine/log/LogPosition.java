package io.varve.engine.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.format.StoredPosition;

/**
 * A slot of the log.
 *
 * @param sequence the number of segments before this slot, in all epochs. Clients see it as the log position.
 * @param keyCount the number of keys of the slot, as the preceding segment declares it
 */
public record LogPosition(EpochId epoch, long slot, long sequence, int keyCount) {
    public LogPosition {
        checkArgument(
                keyCount >= 1 && keyCount <= ShardLayout.MAX_KEYS_PER_SLOT,
                "Key count %s is not in 1..%s",
                keyCount,
                ShardLayout.MAX_KEYS_PER_SLOT);
    }

    /** Creates the position of a slot with one key. */
    public LogPosition(EpochId epoch, long slot, long sequence) {
        this(epoch, slot, sequence, 1);
    }

    /** Returns the position that follows a segment which declares {@code nextKeyCount}. */
    LogPosition getNext(int nextKeyCount) {
        return new LogPosition(epoch, slot + 1, sequence + 1, nextKeyCount);
    }

    /** Returns the position that follows {@code segmentCount} segments which keep the key count. */
    public LogPosition advanceBy(int segmentCount) {
        return new LogPosition(epoch, slot + segmentCount, sequence + segmentCount, keyCount);
    }

    /** Compares two positions that are both known to lie on the chain. */
    boolean isBefore(LogPosition other) {
        return epoch.equals(other.epoch) ? slot < other.slot : epoch.number() < other.epoch.number();
    }

    static LogPosition fromMessage(StoredPosition message) {
        return new LogPosition(
                EpochId.fromMessage(message.getEpoch()),
                message.getSlot(),
                message.getSequence(),
                message.getExtraKeyCount() + 1);
    }

    StoredPosition toMessage() {
        return StoredPosition.newBuilder()
                .setEpoch(epoch.toMessage())
                .setSlot(slot)
                .setSequence(sequence)
                .setExtraKeyCount(keyCount - 1)
                .build();
    }
}
