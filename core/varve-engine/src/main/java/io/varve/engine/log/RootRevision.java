package io.varve.engine.log;

import io.varve.engine.format.RevisionFooter;

/** Identifies one root. The revision alone does not, because two candidates that swap copies of one root get the same revision. */
public record RootRevision(EpochId epoch, long revision) {
    static RootRevision fromMessage(RevisionFooter message) {
        return new RootRevision(EpochId.fromMessage(message.getEpoch()), message.getRevision());
    }

    RevisionFooter toMessage() {
        return RevisionFooter.newBuilder()
                .setEpoch(epoch.toMessage())
                .setRevision(revision)
                .build();
    }

    /** Returns whether {@code other} is this root, or an earlier one of its epoch. */
    boolean includes(RootRevision other) {
        return epoch.equals(other.epoch) && revision >= other.revision;
    }

    @Override
    public String toString() {
        return "revision " + revision + " of epoch " + epoch;
    }
}
