package io.varve.engine.log;

import com.google.protobuf.ByteString;
import io.varve.engine.store.CorruptObjectException;

/** The content of a log slot. */
public sealed interface LogEntry {
    LogPosition position();

    LogPosition getNextPosition();

    /** A group of decisions, as the index records that they wrote. It declares how many keys the next slot has. */
    record Segment(LogPosition position, ByteString records, int nextKeyCount) implements LogEntry {
        /** Precedes a key count other than 1 in a footer. No record starts with this byte. */
        private static final byte KEY_COUNT_MARKER = 0;

        @Override
        public LogPosition getNextPosition() {
            return position.getNext(nextKeyCount);
        }

        ByteString encodeFooter() {
            return nextKeyCount == 1
                    ? records
                    : ByteString.copyFrom(new byte[] {KEY_COUNT_MARKER, (byte) nextKeyCount})
                            .concat(records);
        }

        /** Decodes the footer of the object {@code key}. */
        static Segment decodeFooter(LogPosition position, String key, ByteString footer) {
            if (footer.size() < 2 || footer.byteAt(0) != KEY_COUNT_MARKER) {
                return new Segment(position, footer, 1);
            }
            int nextKeyCount = footer.byteAt(1);
            if (nextKeyCount < 2 || nextKeyCount > ShardLayout.MAX_KEYS_PER_SLOT) {
                throw new CorruptObjectException(key, "declares the invalid key count " + nextKeyCount);
            }
            return new Segment(position, footer.substring(2), nextKeyCount);
        }
    }

    /** The end of an epoch. */
    record Seal(LogPosition position, EpochId nextEpoch) implements LogEntry {
        @Override
        public LogPosition getNextPosition() {
            return new LogPosition(nextEpoch, 0, position.sequence());
        }
    }
}
