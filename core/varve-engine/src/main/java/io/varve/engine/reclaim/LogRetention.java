package io.varve.engine.reclaim;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.format.SealEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.EpochId;
import io.varve.engine.log.LegacyWalk;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.engine.stream.StreamLayout;
import java.util.List;
import java.util.stream.IntStream;

/** Decides which slots of a log of format version 1 may be deleted (R4, R14), and queues the directories that can hold such slots. */
public final class LogRetention {
    private static final StateFamily<SealEntry> SEALS = new StateFamily<>(Family.SEALS, SealEntry.parser());

    private LogRetention() {}

    /** Records a seal that a valid walk followed, and queues the slots around it. */
    public static void recordSeal(WriteBatch batch, LegacyWalk.Seal seal, long shardTimeMillis) {
        ShardLayout.Slot slot = seal.slot();
        SEALS.put(
                batch,
                Keys.encode(slot.epoch().toString()),
                SealEntry.newBuilder()
                        .setSlot(slot.index())
                        .setExtraKeyCount(seal.keyCount() - 1)
                        .build());
        // Pipelined segments and surplus seals can lie beyond the seal.
        for (long index : List.of(slot.index(), slot.index() + ShardLayout.SLOTS_PER_DIRECTORY)) {
            SweepSchedule.addSweep(batch, new ShardLayout.Slot(slot.epoch(), index, 0).getDirectory(), shardTimeMillis);
        }
    }

    /** Returns the names of the seals that an entry of {@link Family#SEALS} records. */
    public static List<String> getSealNames(byte[] key, ByteString value) {
        SealEntry seal = SEALS.parseValue(value);
        String name = new ShardLayout.Slot(EpochId.parse(Keys.decodeName(key, 0)), seal.getSlot(), 0).getName();
        return IntStream.rangeClosed(0, seal.getExtraKeyCount())
                .mapToObj(keyIndex -> StreamLayout.getCopyKey(name, keyIndex))
                .toList();
    }

    /**
     * Returns whether no reader of {@code root} or a later one can need the log key {@code name}.
     *
     * @param isDuplicate whether a {@link DuplicateFinder} has reported the name
     */
    public static boolean isGarbage(IndexView view, Root root, String name, boolean isDuplicate) {
        ShardLayout.Slot slot = ShardLayout.parseSlot(name).orElse(null);
        if (slot == null || root.legacyCheckpoint() != null) {
            return false;
        }
        SealEntry seal = SEALS.get(view, Keys.encode(slot.epoch().toString()));
        return seal != null
                && seal.getSlot() != slot.index()
                && (isDuplicate || !BlockRegistry.isRegistered(view, slot.getName()));
    }
}
