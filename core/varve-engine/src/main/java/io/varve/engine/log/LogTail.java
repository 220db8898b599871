package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A root and the consecutive durable sections after its checkpoint. Confined to the shard's event loop. */
final class LogTail {
    /** Covers the sections of a busy shard until its next checkpoint. */
    private static final int MAX_EARLY_SECTIONS = 4096;

    private final List<LogSection> sections = new ArrayList<>();

    /** Replicated sections that do not connect yet, by first position. */
    private final NavigableMap<Long, LogSection> earlySections = new TreeMap<>();

    private @Nullable Root root;

    // The tail holds every section of this epoch that is before this slot.
    private long progressEpoch;
    private long progressSlot;

    private @Nullable LogSection release;

    /** The highest end position that {@link #clear} has discarded. Replies may have reflected it. */
    private long discardedPosition;

    boolean hasRoot() {
        return root != null;
    }

    Root getRoot() {
        return requireNonNull(root, "root");
    }

    List<LogSection> getSections() {
        return sections;
    }

    long getEndPosition() {
        return sections.isEmpty()
                ? getRoot().getCheckpoint()
                : sections.get(sections.size() - 1).getEndPosition();
    }

    /** Returns the first slot of {@code extent} that can hold a missing section. All earlier slots are durable. */
    long getNextSlot(LogExtent extent) {
        return Math.max(extent.getFirstSlot(), progressEpoch == extent.getEpoch() ? progressSlot : 0);
    }

    /** Returns the section that releases the root's epoch, if the tail has reached one (S3). */
    @Nullable
    LogSection findRelease() {
        return release != null && release.getEpoch() == getRoot().epoch().number() ? release : null;
    }

    long getDiscardedPosition() {
        return discardedPosition;
    }

    boolean hasGap() {
        return !earlySections.isEmpty();
    }

    /** Moves to the checkpoint of {@code newRoot}, unless a later revision is known. */
    void adoptRoot(Root newRoot) {
        if (root == null || root.revision() < newRoot.revision()) {
            root = newRoot;
            sections.removeIf(section -> section.getEndPosition() <= newRoot.getCheckpoint());
            connectEarlySections();
        }
    }

    /** Adds a durable section, in any order and any number of times. */
    void addSection(LogSection section) {
        if (isEarly(section)) {
            earlySections.merge(
                    section.getFirstPosition(),
                    section,
                    (earlier, later) -> later.getEndPosition() >= earlier.getEndPosition() ? later : earlier);
            if (earlySections.size() > MAX_EARLY_SECTIONS) {
                earlySections.pollFirstEntry();
            }
        } else {
            appendIfNext(section);
            connectEarlySections();
        }
    }

    /** Records that the tail holds every section of {@code epoch} before {@code slot}. */
    void recordProgress(long epoch, long slot) {
        if (epoch > progressEpoch || (epoch == progressEpoch && slot > progressSlot)) {
            progressEpoch = epoch;
            progressSlot = slot;
        }
    }

    /** Keeps only the root. */
    void clear() {
        if (!sections.isEmpty()) {
            discardedPosition = Math.max(discardedPosition, getEndPosition());
        }
        sections.clear();
        earlySections.clear();
        progressEpoch = 0;
        release = null;
    }

    /** A section also waits for the root that names its stream. */
    private boolean isEarly(LogSection section) {
        return root == null
                || section.getFirstPosition() > getEndPosition()
                || section.getEpoch() > root.epoch().number();
    }

    private void connectEarlySections() {
        while (hasGap() && !isEarly(earlySections.firstEntry().getValue())) {
            appendIfNext(earlySections.pollFirstEntry().getValue());
        }
    }

    private void appendIfNext(LogSection section) {
        if (section.getFirstPosition() != getEndPosition()) {
            return;
        }
        if (section.getEndPosition() > section.getFirstPosition()) {
            sections.add(section);
        }
        if (section.getIsRelease()) {
            release = section;
        }
        recordProgress(section.getEpoch(), section.getSlot());
    }
}
