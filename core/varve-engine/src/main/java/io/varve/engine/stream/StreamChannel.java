package io.varve.engine.stream;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.varve.engine.format.LogSection;
import io.varve.storage.ObjectBody;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One epoch's access to a {@link StreamWriter}. Thread-safe: the writer's lock guards its state. */
public final class StreamChannel {
    /** Receives events on the writer's event loop, and must pass them on to its own. */
    public interface Listener {
        default void onDurable(LogSection section, SegmentTimes times) {}

        /** No further section will be confirmed. The unconfirmed ones may still be part of the log (R5). */
        default void onStreamStopped(String reason) {}

        /** The process has a newer stream, and this one stops soon. The epoch should be released. */
        default void onStreamRetired() {}
    }

    /** The inline blocks of one decision, with their offset in the pack that starts at {@code packPosition}. The channel takes over a reference to each. */
    public record InlineBlocks(List<ObjectBody> blocks, int checksumSum, long packPosition, int packOffset) {
        public static final InlineBlocks NONE = new InlineBlocks(List.of(), 0, 0, 0);
    }

    private record SectionEnd(long position, long slot) {}

    /** No pack has this log position. */
    public static final long ALL_PACKS = 0;

    final Listener listener;

    private final StreamWriter writer;
    private final int shard;
    private final long epoch;

    /** The durable sections that no confirmed root is known to cover. */
    private final Deque<SectionEnd> uncoveredSections = new ArrayDeque<>();

    private @Nullable OpenSection openSection;
    private long appendedPosition;
    private long durablePosition;
    private boolean isReleased;

    StreamChannel(StreamWriter writer, int shard, long epoch, long position, Listener listener) {
        this.writer = writer;
        this.shard = shard;
        this.epoch = epoch;
        this.appendedPosition = position;
        this.durablePosition = position;
        this.listener = listener;
    }

    /** Appends one decision, which takes one log position. A section has blocks of only one pack. */
    public void appendDecision(ByteString records, InlineBlocks blocks) {
        synchronized (writer) {
            if (openSection != null && !openSection.acceptsBlocks(blocks)) {
                openSection = null;
            }
            writer.recordAppend(getOpenSection().addDecision(++appendedPosition, records, blocks));
        }
    }

    /** Appends the decision that registers the pack at {@code packPosition}, or {@link #ALL_PACKS} that are open. */
    public void appendPackEnd(ByteString records, long packPosition) {
        synchronized (writer) {
            getOpenSection().header.setClosesPack(true).setClosedPackPosition(packPosition);
            appendDecision(records, InlineBlocks.NONE);
            endSection();
        }
    }

    /** Appends the last decision of the epoch, after which a successor needs no seal (S3). */
    public void appendRelease() {
        synchronized (writer) {
            getOpenSection().header.setIsRelease(true);
            appendDecision(ByteString.EMPTY, InlineBlocks.NONE);
            isReleased = true;
        }
    }

    /** Makes the next decision start a section. Returns the first unconfirmed slot, where an extent can start (S2). */
    public long endSection() {
        synchronized (writer) {
            openSection = null;
            return writer.getDurableSlot();
        }
    }

    /** Records that a confirmed root covers the log up to {@code position}, whose slots may then be trimmed (S5). */
    public void recordCheckpoint(long position) {
        synchronized (writer) {
            while (!uncoveredSections.isEmpty() && uncoveredSections.element().position() <= position) {
                uncoveredSections.remove();
            }
            if (isReleased && position >= appendedPosition && durablePosition == appendedPosition) {
                writer.removeChannel(this);
            }
        }
    }

    /** Returns the number of durable slots that this epoch keeps from being trimmed. */
    public long countRetainedSlots() {
        synchronized (writer) {
            return writer.getDurableSlot() - getFirstNeededSlot();
        }
    }

    /** Returns a section without decisions, which tells a standby the slots that it need not read. */
    public LogSection describeProgress() {
        synchronized (writer) {
            return newHeader(durablePosition).setSlot(writer.getDurableSlot()).build();
        }
    }

    int getShard() {
        return shard;
    }

    boolean isReleased() {
        return isReleased;
    }

    long getFirstNeededSlot() {
        return uncoveredSections.isEmpty()
                ? writer.getDurableSlot()
                : uncoveredSections.element().slot();
    }

    void recordDurable(LogSection section) {
        durablePosition = section.getEndPosition();
        uncoveredSections.add(new SectionEnd(durablePosition, section.getSlot()));
    }

    private OpenSection getOpenSection() {
        checkState(!isReleased, "Epoch %s of shard %s has been released", epoch, shard);
        if (openSection == null) {
            openSection = new OpenSection(this, newHeader(appendedPosition));
            writer.addSection(openSection);
        }
        return openSection;
    }

    private LogSection.Builder newHeader(long position) {
        return LogSection.newBuilder()
                .setShard(shard)
                .setEpoch(epoch)
                .setFirstPosition(position)
                .setEndPosition(position);
    }
}
