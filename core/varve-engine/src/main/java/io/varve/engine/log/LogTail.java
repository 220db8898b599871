package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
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

    private final LongConsumer sizeListener;
    private long sizeBytes;

    /** {@code sizeListener} gets the heap size of all sections after each change. */
    LogTail(LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
    }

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

    /** Returns the slot after the result of {@link #findRelease}. */
    OptionalLong findReleasedEnd() {
        LogSection section = hasRoot() ? findRelease() : null;
        return section == null ? OptionalLong.empty() : OptionalLong.of(section.getSlot() + 1);
    }

    long getDiscardedPosition() {
        return discardedPosition;
    }

    boolean hasGap() {
        return !earlySections.isEmpty();
    }

    /** Moves to the checkpoint of {@code newRoot}, unless a later revision is known. */
    void adoptRoot(Root newRoot) {
        if (root == null
                || root.revision() < newRoot.revision()
                || (root.claim() != null
                        && newRoot.claim() == null
                        && root.getRootRevision().equals(newRoot.getRootRevision()))) {
            root = newRoot;
            sections.removeIf(section -> section.getEndPosition() <= newRoot.getCheckpoint());
            connectEarlySections();
            sizeBytes = Stream.concat(sections.stream(), earlySections.values().stream())
                    .mapToLong(ReplicaMemory::estimateSectionBytes)
                    .sum();
            sizeListener.accept(sizeBytes);
        }
    }

    /**
     * Like {@link #adoptRoot}, for a root that the revision record has confirmed. It also replaces a root that this process has
     * derived from an old copy (S16).
     */
    void adoptCurrentRoot(Root currentRoot) {
        if (root != null
                && !root.descendsFrom(currentRoot.getRootRevision())
                && !currentRoot.descendsFrom(root.getRootRevision())) {
            clear();
            discardedPosition = 0;
            root = null;
        }
        adoptRoot(currentRoot);
    }

    /** Begins the claimed epoch, if {@code endedEpoch} has one (S19). The tail holds all its sections, which are before {@code endSlot}. */
    void endEpoch(EpochId endedEpoch, long endSlot) {
        if (getRoot().epoch().equals(endedEpoch) && getRoot().claim() != null) {
            adoptRoot(getRoot().withEndedEpoch(endSlot, getEndPosition()));
        }
    }

    /** Adds a durable section, in any order and any number of times. */
    void addSection(LogSection section) {
        if (isEarly(section)) {
            addEarlySection(section);
        } else {
            appendIfNext(section);
            connectEarlySections();
        }
        sizeListener.accept(sizeBytes);
    }

    private void addEarlySection(LogSection section) {
        LogSection earlier = earlySections.get(section.getFirstPosition());
        if (earlier == null || section.getEndPosition() >= earlier.getEndPosition()) {
            earlySections.put(section.getFirstPosition(), section);
            sizeBytes += ReplicaMemory.estimateSectionBytes(section)
                    - (earlier == null ? 0 : ReplicaMemory.estimateSectionBytes(earlier));
        }
        if (earlySections.size() > MAX_EARLY_SECTIONS) {
            removeEarlySection(earlySections.firstKey());
        }
    }

    private LogSection removeEarlySection(long firstPosition) {
        LogSection section = requireNonNull(earlySections.remove(firstPosition));
        sizeBytes -= ReplicaMemory.estimateSectionBytes(section);
        return section;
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
        sizeBytes = 0;
        sizeListener.accept(0);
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
            appendIfNext(removeEarlySection(earlySections.firstKey()));
        }
    }

    private void appendIfNext(LogSection section) {
        if (section.getFirstPosition() != getEndPosition()) {
            return;
        }
        if (section.getEndPosition() > section.getFirstPosition()) {
            sections.add(section);
            sizeBytes += ReplicaMemory.estimateSectionBytes(section);
        }
        if (section.getIsRelease()) {
            release = section;
        }
        recordProgress(section.getEpoch(), section.getSlot());
    }
}
