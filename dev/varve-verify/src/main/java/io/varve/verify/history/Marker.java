package io.varve.verify.history;

/** Something that the test harness did. */
public record Marker(long timeNanos, Kind kind, String detail) implements Event {
    /** What happened. */
    public enum Kind {
        /** A fault began. */
        FAULT,
        /** A fault began that damages store reads, so later calls may report corruption. */
        READS_DAMAGED,
        /** The recording process named by the detail has exited, so its open calls send nothing more. */
        PROCESS_KILLED,
        /** The recording process named by the detail is never paused, killed or cut off, so it must keep its leases. */
        PROCESS_UNDISTURBED,
        /** No leader can commit until {@link #WRITES_UNBLOCKED}. The database named by the detail must stay readable. */
        WRITES_BLOCKED,
        WRITES_UNBLOCKED,
        /** All faults have ended. Later calls must not time out, and some must commit. */
        HEALED,
        /** All workers have stopped. Later calls belong to the final read. */
        FINAL_READ
    }
}
