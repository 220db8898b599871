package io.varve.engine.shard;

import io.varve.engine.flow.AdmissionQueue;
import io.varve.engine.log.OwnClaim;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.ShardLog;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Raises the revision record to an epoch's first root. Mutations and deletions wait for that, because only the record reveals an old copy
 * of the root that lacks the epoch (S16). Confined to the shard's event loop.
 */
final class RevisionGate {
    static final String FOREIGN_RECORD_REASON = "the revision record names another epoch";

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Epoch epoch;
    private final ShardLog log;
    private final OwnClaim claim;
    private final CompletableFuture<Void> waitEnded = new CompletableFuture<>();
    private final CompletableFuture<Void> recorded = new CompletableFuture<>();

    RevisionGate(Epoch epoch, EpochStart start) {
        this.epoch = epoch;
        this.log = epoch.getLog();
        this.claim = start.claim();
        log.store().getEventLoop().schedule(AdmissionQueue.MAX_WAIT_NANOS, this::close);
        observeWrite(claim.recordRevision());
    }

    boolean isRecorded() {
        return recorded.isDone();
    }

    /** The future never completes if the epoch ends first. */
    CompletableFuture<Void> awaitRecord() {
        return recorded;
    }

    /** After the timeout, mutations are shed, so that their callers get a definite answer. */
    CompletableFuture<Void> awaitRecordOrTimeout() {
        return waitEnded;
    }

    Response newShedResponse() {
        return Failures.newOverloadResponse("The store has not confirmed the write of '"
                + RevisionRecord.getKey(log.shard()) + "' that the new leader of shard " + log.shard() + " needs");
    }

    /** Ends the wait. */
    void close() {
        waitEnded.complete(null);
    }

    private void observeWrite(CompletableFuture<Boolean> write) {
        write.whenComplete((isRecorded, error) -> {
            if (error == null && isRecorded) {
                recorded.complete(null);
                waitEnded.complete(null);
            } else if (error == null) {
                // The write can complete inside the constructor, before the shard knows its leader.
                log.store().getEventLoop().execute(() -> epoch.endLeadership(FOREIGN_RECORD_REASON));
            } else if (!log.store().isClosed()) {
                log.store().getEventLoop().schedule(RETRY_DELAY_NANOS, () -> observeWrite(claim.recordRevision()));
            }
        });
    }
}
