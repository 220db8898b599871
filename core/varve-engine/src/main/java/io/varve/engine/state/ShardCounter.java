package io.varve.engine.state;

import io.varve.engine.format.Counter;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;

/** The shard-wide counters. Each starts at zero and never decreases. The codes are part of the storage format. */
public enum ShardCounter {
    /** The shard clock, in milliseconds, at the last decision. */
    CLOCK(1),
    /** The lowest issue time, in milliseconds, for which a ledger miss proves that the request never ran (R8). */
    LEDGER_HORIZON(2),
    /** The generation under which nodes upload. */
    UPLOAD_GENERATION(3),
    /** The lowest generation that the leader still registers. */
    UPLOAD_HORIZON(4),
    /** The shard clock when the upload generation or the upload horizon last advanced. */
    UPLOAD_ROTATION_TIME(5),
    /** The log position from which every release is followed by an erasure. Zero until the earlier ones are queued. */
    ERASURE_START_POSITION(6),
    /** The highest value in {@link RestoredDatabases}, so that a later request needs one lookup. */
    RESTORE_HORIZON(7),
    /** The durable log position at the last decision. The delay of each decision up to it is recorded (R15). */
    DURABLE_POSITION(9),
    /** The last epoch that was released after the read leases of all earlier epochs had ended (R34). */
    RELEASED_EPOCH(10),
    /** The checkpoint of the last pass that repacked all earlier segments. */
    REPACKED_POSITION(16),
    /** The shard clock at the first of the waits for segments that leaders have since resumed. Unfinished if above the next counter. */
    SEGMENT_WAIT_TIME(90),
    /** Every section of the shard from before this time of the shard clock is deleted or redacted (R16). */
    SEGMENT_DELETION_TIME(91),
    /** The last adoption after which the shard was swept for leftovers (R43). It is a random id, and can decrease. */
    SWEPT_ADOPTION_ID(45),
    /** The milliseconds for which the shard clock has stood still under a leader. */
    STOPPED_TIME(40),
    /** A log position that was reached by {@link #AGE_REFERENCE_TIME}. It dates the versions that have no shard time (R15). */
    AGE_REFERENCE_POSITION(61),
    /** The shard clock including its stops and the downtime, in microseconds. */
    AGE_REFERENCE_TIME(62),
    /** The boot of a leader's host, if the store has no clock. It is a random id, and can decrease. */
    BOOT_ID(64),
    /** The confirmed time of day of that boot. It can decrease. */
    BOOT_TIME(65);

    private static final StateFamily<Counter> COUNTERS = new StateFamily<>(Family.SHARD, Counter.parser());

    private final byte code;

    ShardCounter(int code) {
        this.code = (byte) code;
    }

    public long get(IndexView view) {
        Counter counter = COUNTERS.get(view, new byte[] {code});
        return counter == null ? 0 : counter.getValue();
    }

    public void set(WriteBatch batch, long value) {
        COUNTERS.put(
                batch, new byte[] {code}, Counter.newBuilder().setValue(value).build());
    }
}
