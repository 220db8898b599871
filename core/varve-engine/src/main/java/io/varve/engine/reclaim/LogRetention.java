package io.varve.engine.reclaim;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.format.SealEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LogPosition;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.List;

/** Decides which log slots may be deleted (R4, R14), and queues the directories that can hold such slots. */
public final class LogRetention {
    private static final StateFamily<SealEntry> SEALS = new StateFamily<>(Family.SEALS, SealEntry.parser());

    private LogRetention() {}

    /** Records a seal that a valid walk followed, and queues the slots around it. */
    public static void recordSeal(WriteBatch batch, LogPosition seal, long shardTimeMillis) {
        SEALS.put(
                batch,
                Keys.encode(seal.epoch().toString()),
                SealEntry.newBuilder()
                        .setSlot(seal.slot())
                        .setExtraKeyCount(seal.keyCount() - 1)
                        .build());
        // Pipelined segments and surplus seals can lie beyond the seal.
        for (LogPosition position : List.of(seal, seal.advanceBy(ShardLayout.SLOTS_PER_DIRECTORY))) {
            SweepSchedule.addSweep(batch, ShardLayout.getSlotDirectory(position), shardTimeMillis);
        }
    }

    /** Returns the names of the seals that an entry of {@link Family#SEALS} records. */
    public static List<String> getSealNames(byte[] key, ByteString value) {
        SealEntry seal = SEALS.parseValue(value);
        return ShardLayout.getCopyNames(new LogPosition(
                EpochId.parse(Keys.decodeName(key, 0)), seal.getSlot(), 0, seal.getExtraKeyCount() + 1));
    }

    /** Queues the directory of {@code position} if that is its last slot. */
    public static void recordSegment(WriteBatch batch, LogPosition position, long shardTimeMillis) {
        if ((position.slot() + 1) % ShardLayout.SLOTS_PER_DIRECTORY == 0) {
            SweepSchedule.addSweep(batch, ShardLayout.getSlotDirectory(position), shardTimeMillis);
        }
    }

    /**
     * Returns whether no reader of {@code checkpoint} or a later one can need the log key {@code name}.
     *
     * @param isDuplicate whether a {@link DuplicateFinder} has reported the name
     */
    public static boolean isGarbage(IndexView view, LogPosition checkpoint, String name, boolean isDuplicate) {
        ShardLayout.Slot slot = ShardLayout.parseSlot(name).orElse(null);
        return slot != null
                && isBehindCheckpoint(view, checkpoint, slot)
                && (isDuplicate || !BlockRegistry.isRegistered(view, slot.getName()));
    }

    /** Returns whether {@code name} is a log key that precedes {@code position}. */
    static boolean isBefore(String name, LogPosition position) {
        return ShardLayout.parseSlot(name)
                .filter(slot -> slot.epoch().equals(position.epoch())
                        ? slot.index() < position.slot()
                        : slot.epoch().number() < position.epoch().number())
                .isPresent();
    }

    /** Returns whether {@code directory} is a log directory with a slot that {@code checkpoint} has not passed. */
    static boolean hasSlotFrom(String directory, LogPosition checkpoint) {
        String lastName = directory + (ShardLayout.SLOTS_PER_DIRECTORY - 1);
        return ShardLayout.parseSlot(lastName).isPresent() && !isBefore(lastName, checkpoint);
    }

    /** Returns whether no walk needs {@code slot}, and it does not hold the recorded seal of its epoch. */
    private static boolean isBehindCheckpoint(IndexView view, LogPosition checkpoint, ShardLayout.Slot slot) {
        if (slot.epoch().equals(checkpoint.epoch())) {
            return slot.index() < checkpoint.slot();
        }
        SealEntry seal = SEALS.get(view, Keys.encode(slot.epoch().toString()));
        return slot.epoch().number() < checkpoint.epoch().number() && seal != null && seal.getSlot() != slot.index();
    }
}
