package io.varve.engine.log;

import io.varve.engine.store.Priority;
import io.varve.engine.stream.StreamWriter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An epoch that this process has tried to name in a shard's root. Confined to the shard's event loop. */
public final class OwnClaim {
    private final ShardLog log;
    private final Root root;
    private final StreamWriter writer;
    private @Nullable RevisionRecord knownRecord;
    private @Nullable CompletableFuture<Boolean> revisionWrite;

    OwnClaim(ShardLog log, Root root, StreamWriter writer, @Nullable RevisionRecord knownRecord) {
        this.log = log;
        this.root = root;
        this.writer = writer;
        this.knownRecord = knownRecord;
    }

    public StreamWriter getWriter() {
        return writer;
    }

    /** Returns whether the stored root lacks the end of the previous epoch, and so still names that epoch's leader. */
    public boolean isEarly() {
        return root.claim() != null;
    }

    /**
     * Raises the revision record to the root of this claim, whose swap must be confirmed (S16). Calls share one write until it fails.
     * The result is that of {@link RevisionRecord#recordRoot}.
     */
    public CompletableFuture<Boolean> recordRevision() {
        if (revisionWrite == null || revisionWrite.isCompletedExceptionally()) {
            revisionWrite = knownRecord == null
                    ? RevisionRecord.recordRoot(log, root, Priority.CRITICAL)
                    : knownRecord.raiseTo(log, root, Priority.CRITICAL);
            knownRecord = null;
        }
        return revisionWrite;
    }
}
