package io.varve.verify.check;

import org.jspecify.annotations.Nullable;

/** A version for which some client received a receipt or a manifest. */
final class ObservedVersion {
    final Facts facts;

    /** The write that made the version, unless its manifest was dropped unread and its caller got no receipt. */
    @Nullable
    SentWrite writer;

    /** What every receipt and manifest of one version must agree on. */
    record Facts(long number, long commitTimeMillis, String requestId, long firstBlockId, int addedBlockCount) {
        Facts {
            firstBlockId = addedBlockCount == 0 ? 0 : firstBlockId;
        }
    }

    ObservedVersion(Facts facts) {
        this.facts = facts;
    }

    long getNumber() {
        return facts.number();
    }

    @Override
    public String toString() {
        return facts + " written by " + writer;
    }
}
