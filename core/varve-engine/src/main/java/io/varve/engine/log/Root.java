package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.format.SuccessorClaim;
import io.varve.engine.stream.StreamLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one mutable object of a shard.
 *
 * @param legacyCheckpoint where the log starts, if that is in a log of format version 1
 * @param extents the rest of the log after the checkpoint (S2). All but the last are closed
 * @param claim the next epoch, if it was named before the end of {@code epoch} was known (S19). It may have begun since
 * @param revision increases with each swap, so that no content repeats (R2)
 * @param ancestors the last root of each earlier epoch that the revision record may still name, oldest first (S16)
 * @param token the store's version token of this revision or, before a swap, of the revision that it replaces
 */
public record Root(
        EpochId epoch,
        String leaderId,
        String leaderAddress,
        @Nullable LegacyPosition legacyCheckpoint,
        List<LogExtent> extents,
        @Nullable SuccessorClaim claim,
        IndexManifest manifest,
        EpochHistory history,
        long revision,
        List<RootRevision> ancestors,
        String token) {
    /** The root of a new shard. */
    static final Root INITIAL = new Root(
            EpochId.INITIAL,
            "",
            "",
            null,
            List.of(),
            null,
            IndexManifest.getDefaultInstance(),
            EpochHistory.EMPTY,
            0,
            List.of(),
            "");

    /** Returns the log position up to which the index files and the packs hold everything. */
    public long getCheckpoint() {
        if (legacyCheckpoint != null) {
            return legacyCheckpoint.getSequence();
        }
        return extents.isEmpty() ? 0 : extents.get(0).getFirstPosition();
    }

    /** Returns the claimed epoch, or else the current one. No later epoch can have begun while the store has this root. */
    public EpochId getLatestEpoch() {
        return claim == null ? epoch : EpochId.fromMessage(claim.getEpoch());
    }

    /** Returns the streams that can hold a part of the log after the checkpoint. */
    public List<Long> listStreamIds() {
        return Stream.concat(
                        extents.stream().map(LogExtent::getStreamId),
                        Stream.ofNullable(claim).map(SuccessorClaim::getStreamId))
                .toList();
    }

    RootRevision getRootRevision() {
        return new RootRevision(getLatestEpoch(), revision);
    }

    /**
     * Returns whether this is the root {@code other}, or descends from it. An epoch before the listed ancestors counts, because
     * it is dropped from the list only after the revision record has passed it.
     */
    boolean descendsFrom(RootRevision other) {
        EpochId firstEpoch =
                ancestors.isEmpty() ? getLatestEpoch() : ancestors.get(0).epoch();
        return getRootRevision().includes(other)
                || (other.epoch().number() < firstEpoch.number() && other.revision() < revision)
                || ancestors.stream().anyMatch(ancestor -> ancestor.includes(other));
    }

    /** Returns the ancestors of a successor of this root, given that the revision record has named {@code recordedEpoch}. */
    private List<RootRevision> listLineage(EpochId recordedEpoch) {
        return Stream.concat(ancestors.stream(), Stream.of(getRootRevision()))
                .filter(ancestor -> ancestor.epoch().number() >= recordedEpoch.number())
                .toList();
    }

    /** Returns whether the log needs a zonal stream of an earlier epoch, which may have lost a zone. */
    public boolean hasClosedZonalExtent() {
        return extents.stream()
                .limit(Math.max(0, extents.size() - 1))
                .anyMatch(extent -> StreamLayout.isZonal(extent.getStreamId()));
    }

    /** Returns the extent of the current epoch, unless that epoch has no stream. */
    @Nullable
    LogExtent findOpenExtent() {
        return Iterables.getLast(extents, null);
    }

    /** Returns the key of the segment that holds {@code section}, which is after the checkpoint. */
    public String getSegmentKey(LogSection section) {
        return StreamLayout.getSlotKey(getStreamId(section), section.getSlot());
    }

    public long getStreamId(LogSection section) {
        return extents.stream()
                .filter(candidate -> candidate.getEpoch() == section.getEpoch())
                .findFirst()
                .orElseThrow()
                .getStreamId();
    }

    /** Returns the next revision, with a checkpoint at {@code position}. No later section is before {@code slot}. */
    public Root withCheckpoint(long position, long slot, IndexManifest newManifest) {
        LogExtent extent = extents.get(extents.size() - 1).toBuilder()
                .setFirstPosition(position)
                .setFirstSlot(slot)
                .build();
        return new Root(
                epoch,
                leaderId,
                leaderAddress,
                null,
                List.of(extent),
                null,
                newManifest,
                history,
                revision + 1,
                ancestors,
                token);
    }

    /** Returns the next revision, in which {@code newClaim} follows the current epoch. */
    Root withClaim(SuccessorClaim newClaim, EpochId recordedEpoch) {
        return new Root(
                epoch,
                leaderId,
                leaderAddress,
                legacyCheckpoint,
                extents,
                newClaim,
                manifest,
                history,
                revision + 1,
                listLineage(recordedEpoch),
                token);
    }

    /**
     * Returns the same revision after the claimed epoch has begun, because the current one ended before {@code endSlot} and at {@code
     * endPosition}. Every process derives the same log from it, so it need not be stored.
     */
    Root withEndedEpoch(long endSlot, long endPosition) {
        SuccessorClaim next = requireNonNull(claim, "claim");
        List<LogExtent> newExtents = new ArrayList<>(extents);
        if (!newExtents.isEmpty()) {
            LogExtent last = newExtents.remove(newExtents.size() - 1);
            if (last.getFirstPosition() < endPosition) {
                newExtents.add(last.toBuilder().setEndSlot(endSlot).build());
            }
        }
        newExtents.add(LogExtent.newBuilder()
                .setEpoch(next.getEpoch().getNumber())
                .setStreamId(next.getStreamId())
                .setFirstSlot(next.getFirstSlot())
                .setFirstPosition(endPosition)
                .build());
        return new Root(
                getLatestEpoch(),
                next.getLeaderId(),
                next.getLeaderAddress(),
                legacyCheckpoint,
                List.copyOf(newExtents),
                null,
                manifest,
                history.withEpoch(getLatestEpoch(), endPosition),
                revision,
                ancestors,
                token);
    }

    /** Returns the next revision, which has no leader and holds only the state of a backup. */
    public Root withRestoredState(EpochId newEpoch, LogExtent extent, IndexManifest newManifest) {
        return new Root(
                newEpoch,
                "",
                "",
                null,
                List.of(extent),
                null,
                newManifest,
                EpochHistory.EMPTY,
                revision + 1,
                listLineage(EpochId.INITIAL),
                token);
    }

    /** Returns the next revision, with the same content. */
    public Root withNextRevision() {
        return new Root(
                epoch,
                leaderId,
                leaderAddress,
                legacyCheckpoint,
                extents,
                claim,
                manifest,
                history,
                revision + 1,
                ancestors,
                token);
    }

    Root withToken(String newToken) {
        return new Root(
                epoch,
                leaderId,
                leaderAddress,
                legacyCheckpoint,
                extents,
                claim,
                manifest,
                history,
                revision,
                ancestors,
                newToken);
    }
}
