package io.varve.engine.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.runtime.HostUptime;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.NewBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The input and output of one step of the state machine. A decision reads one state, does not see its own records, and
 * runs again from the start if it needs an uncached page, so it must have no other effect.
 */
public final class Decision {
    /** The stored bytes of a block, their CRC-32C, and the hash of the uncompressed bytes. */
    public record InlineBlock(ByteString data, int checksum, ByteString contentHash) {}

    private final IndexView view;
    private final long logPosition;
    private final OpenPacks openPacks;
    private final WallTime wallTime;
    private final long leaseTimeMillis;
    private final long uptimeMicros;
    private final Supplier<Optional<HostUptime>> hostUptimeReader;
    private final int stepBytes;
    private final List<InlineBlock> inlineBlocks = new ArrayList<>();
    private WriteBatch batch = new WriteBatch();
    private String inlineDatabase = "";
    private @Nullable OpenPack inlinePack;
    private long inlineBytes;
    private boolean closesPacks;
    private int inlineChecksumSum;

    public Decision(
            IndexView view,
            long logPosition,
            OpenPacks openPacks,
            WallTime wallTime,
            long leaseTimeMillis,
            long uptimeMicros,
            Supplier<Optional<HostUptime>> hostUptimeReader,
            int stepBytes) {
        this.view = view;
        this.logPosition = logPosition;
        this.openPacks = openPacks;
        this.wallTime = wallTime;
        this.leaseTimeMillis = leaseTimeMillis;
        this.uptimeMicros = uptimeMicros;
        this.hostUptimeReader = hostUptimeReader;
        this.stepBytes = stepBytes;
    }

    /** Returns the state after all earlier decisions, durable or not. */
    public IndexView getView() {
        return view;
    }

    /** Returns the records of this decision. They become durable together. */
    public WriteBatch getBatch() {
        return batch;
    }

    /** Returns the log position at which this decision is durable. */
    public long getLogPosition() {
        return logPosition;
    }

    /** Returns whether a pack has been registered, by its log position. Later decisions do not change the result. */
    public LongPredicate getClosedPacks() {
        Set<Long> openPositions = openPacks.copyPositions();
        return position -> position < logPosition && !openPositions.contains(position);
    }

    /** Returns whether a block of a decision up to the log position {@code position} can be in a pack that is not registered. */
    public boolean hasOpenPackUpTo(long position) {
        return openPacks.copyPositions().stream().anyMatch(packPosition -> packPosition <= position);
    }

    /** Has the open packs registered after this decision, so that later ones can release their blocks. */
    public void closePacks() {
        closesPacks = true;
    }

    public boolean closesPacks() {
        return closesPacks;
    }

    public WallTime getWallTime() {
        return wallTime;
    }

    /** Returns the clock of leases and timers. It continues from one leader to the next, and stops while a leader is paused or its writes stall. */
    public long getLeaseTimeMillis() {
        return leaseTimeMillis;
    }

    /** Returns the time for which the shard has had a leader. Unlike {@link #getLeaseTimeMillis}, it includes pauses and stalls. */
    public long getLeaderUptimeMicros() {
        return uptimeMicros;
    }

    /** Costs system calls, so only a shard whose store has no clock reads it. */
    public Optional<HostUptime> readHostUptime() {
        return hostUptimeReader.get();
    }

    /** Returns the size after which work of unbounded length should continue in another decision. */
    public int getStepBytes() {
        return stepBytes;
    }

    public boolean isStepFull() {
        return batch.getSize() >= stepBytes;
    }

    /** Adds a block to this decision's segment, and returns the location that it will have in its pack. */
    public BlockLocation addInlineBlock(String database, NewBlock added) {
        inlineDatabase = database;
        OpenPack openPack = inlinePack == null ? openPacks.selectPack(database) : inlinePack;
        inlinePack = openPack;
        ByteString block = added.getData();
        BlockLocation location = BlockLocation.newBuilder()
                .setObject(openPack.name())
                .setOffset(openPack.byteCount() + inlineBytes)
                .setSize(block.size())
                // The node has compared a supplied checksum with the data.
                .setChecksum(added.hasDataChecksum() ? added.getDataChecksum() : ByteStrings.computeChecksum(block))
                .build();
        inlineBlocks.add(new InlineBlock(block, location.getChecksum(), added.getContentHash()));
        inlineBytes += block.size();
        inlineChecksumSum += location.getChecksum();
        return location;
    }

    /** Returns the database to which all inline blocks belong. */
    public String getInlineDatabase() {
        return inlineDatabase;
    }

    /** Returns the pack that the inline blocks join, as it was before them. The decision must have one. */
    public OpenPack getInlinePack() {
        return requireNonNull(inlinePack, "inlinePack");
    }

    public List<InlineBlock> getInlineBlocks() {
        return inlineBlocks;
    }

    /** Returns the size of the records and the inline blocks. */
    public long getLogBytes() {
        return batch.getSize() + inlineBytes;
    }

    public int getInlineChecksumSum() {
        return inlineChecksumSum;
    }

    /** Drops the records and blocks added so far. */
    public void discardEffects() {
        batch = new WriteBatch();
        inlineBlocks.clear();
        inlineBytes = 0;
        inlineChecksumSum = 0;
    }
}
