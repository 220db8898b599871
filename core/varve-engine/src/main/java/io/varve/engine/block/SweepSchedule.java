package io.varve.engine.block;

import io.varve.engine.format.SweepEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The durable queue of directories to sweep. A directory is swept again at doubling ages, because a write that was
 * given up can still create an object in it (R1).
 */
public final class SweepSchedule {
    private static final StateFamily<SweepEntry> SWEEPS = new StateFamily<>(Family.SWEEPS, SweepEntry.parser());

    /** At the default sweep interval, the last sweep of a directory is more than ten days after the first. */
    private static final int MAX_SWEEP_COUNT = 17;

    private static final int MAX_DUE_SWEEPS = 64;

    /** Single sweeps of a directory that are queued within this time share one entry. */
    private static final long SINGLE_SWEEP_WINDOW_MILLIS = 5000;

    private SweepSchedule() {}

    /** Makes {@code directory} due at the shard time {@code dueMillis}. */
    public static void addSweep(WriteBatch batch, String directory, long dueMillis) {
        putSweep(
                batch,
                new Sweep(
                        dueMillis,
                        SweepEntry.newBuilder().setDirectory(directory).build()));
    }

    /** Queues one more sweep of {@code directory}. It is due in the future, so no running sweep has the same entry. */
    public static void addSingleSweep(Decision decision, String directory) {

        SweepEntry lastSweep = SweepEntry.newBuilder()
                .setDirectory(directory)
                .setSweepCount(MAX_SWEEP_COUNT)
                .build();
        putSweep(decision.getBatch(), new Sweep(getSingleSweepMillis(decision), lastSweep));
    }

    /** Returns a shard time by which the first sweep for all garbage so far is due. */
    public static long getSingleSweepMillis(Decision decision) {
        return (decision.getLeaseTimeMillis() / SINGLE_SWEEP_WINDOW_MILLIS + 1) * SINGLE_SWEEP_WINDOW_MILLIS;
    }

    /** Returns whether every sweep that was queued for {@code dueMillis} or earlier has succeeded. */
    public static boolean isSweptUntil(Decision decision, long dueMillis) {
        return !decision.getView()
                .scan(Family.SWEEPS, Keys.encode(0), Keys.encode(dueMillis + 1))
                .next();
    }

    /** Returns how long the oldest queued sweep has been due at {@code shardTimeMillis}, or zero if none is due. */
    public static long getDelayMillis(IndexView view, long shardTimeMillis) {
        Cursor cursor = view.scan(Family.SWEEPS, Keys.encode(0), Keys.encode(shardTimeMillis + 1));
        return cursor.next()
                ? shardTimeMillis - ByteBuffer.wrap(cursor.getKey()).getLong()
                : 0;
    }

    /** The first sweep of a directory stays due while {@code mustWait} holds for it. */
    public static List<Sweep> findDueSweeps(Decision decision, Predicate<String> mustWait) {
        Cursor cursor =
                decision.getView().scan(Family.SWEEPS, Keys.encode(0), Keys.encode(decision.getLeaseTimeMillis() + 1));
        List<Sweep> sweeps = new ArrayList<>();
        while (sweeps.size() < MAX_DUE_SWEEPS && cursor.next()) {
            SweepEntry entry = SWEEPS.parseValue(cursor.getValue());
            if (entry.getSweepCount() > 0 || !mustWait.test(entry.getDirectory())) {
                sweeps.add(new Sweep(ByteBuffer.wrap(cursor.getKey()).getLong(), entry));
            }
        }
        return sweeps;
    }

    /** Replaces a completed sweep with its successor. Returns whether it has one. */
    public static boolean completeSweep(Decision decision, Sweep sweep, Duration interval) {
        decision.getBatch().delete(Family.SWEEPS, sweep.encodeKey());
        int sweepCount = sweep.entry().getSweepCount();
        if (sweepCount + 1 >= MAX_SWEEP_COUNT) {
            return false;
        }
        long dueMillis = decision.getLeaseTimeMillis() + (interval.toMillis() << sweepCount);
        putSweep(
                decision.getBatch(),
                new Sweep(
                        dueMillis,
                        sweep.entry().toBuilder().setSweepCount(sweepCount + 1).build()));
        return true;
    }

    private static void putSweep(WriteBatch batch, Sweep sweep) {
        SWEEPS.put(batch, sweep.encodeKey(), sweep.entry());
    }

    public record Sweep(long dueMillis, SweepEntry entry) {
        private byte[] encodeKey() {
            return Keys.append(Keys.append(Keys.encode(dueMillis), entry.getDirectory()), entry.getSweepCount());
        }
    }
}
