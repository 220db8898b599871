package io.varve.engine.log;

import com.google.protobuf.ByteString;

/** The content of a log slot. */
public sealed interface LogEntry {
    LogPosition position();

    LogPosition getNextPosition();

    /** A group of decisions, as the index records that they wrote. */
    record Segment(LogPosition position, ByteString records) implements LogEntry {
        @Override
        public LogPosition getNextPosition() {
            return position.advanceBy(1);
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
