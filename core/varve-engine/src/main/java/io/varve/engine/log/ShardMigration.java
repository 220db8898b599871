package io.varve.engine.log;

import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.SuccessorClaim;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one shard away from the nodes of earlier releases (R40). Confined to the event loop of its log.
 *
 * <p>A shard passes through these states, and any process can continue from each:
 *
 * <ol>
 *   <li>Old: a paused leader can resume and commit, because it does not read its root (R4).
 *   <li>Sealed: that leader's log has ended, but an old node can still take over, which makes the shard old again.
 *   <li>Swapped: the root has the current format version, which old nodes refuse. The swap expects the token of the root whose log
 *       was sealed, so it fails if an old node has taken over meanwhile.
 *   <li>Recorded: the revision record names that root.
 * </ol>
 *
 * <p>Invariant: no old node can commit in a shard whose root has the current format version, unless its log is damaged. A root in
 * that format is never swapped here, so a late migration does not disturb a new leader.
 */
public record ShardMigration(ShardLog log, Streams streams) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardMigration.class);

    private record StoredRoot(Root root, int formatVersion) {}

    /** Damage stops only its own shard, as it did before the upgrade, so it does not fail the future. */
    public CompletableFuture<Void> migrateShard() {
        return skipDamage(log, swapAndRecordRoot());
    }

    private CompletableFuture<Void> swapAndRecordRoot() {
        return RevisionRecord.readRecord(log, Priority.FOREGROUND)
                .thenCompose(record -> readRoot().thenCompose(stored -> {
                    Root root = stored.root();
                    if (!record.isAncestorOf(root)) {
                        throw record.newOldRootException(log.shard(), root);
                    }
                    return stored.formatVersion() == ObjectFormat.FORMAT_VERSION
                            ? record.raiseTo(log, root, Priority.FOREGROUND).thenAccept(isRecorded -> {})
                            : skipDamage(log, sealLog(root))
                                    .thenCompose(ignored -> log.swapRoot(root.withNextRevision(), Priority.FOREGROUND))
                                    .thenCompose(swapped -> swapAndRecordRoot());
                }));
    }

    private CompletableFuture<StoredRoot> readRoot() {
        String key = ShardLayout.getRootKey(log.shard());
        return log.store()
                .readObject(
                        key,
                        ByteRange.all(),
                        Priority.FOREGROUND,
                        object -> new StoredRoot(log.decodeRoot(object), ObjectFormat.getFormatVersion(key, object)))
                .thenApply(stored -> stored.orElseThrow(() -> new MissingObjectException(key)));
    }

    private CompletableFuture<Long> sealStream(long streamId, long firstSlot) {
        return streams.callReader(
                streamId,
                log.store().getEventLoop(),
                reader ->
                        reader.findTail(firstSlot, false).thenCompose(tailSlot -> reader.sealStream(tailSlot, false)));
    }

    CompletableFuture<?> sealLog(Root root) {
        LogExtent extent = root.findOpenExtent();
        LegacyPosition legacyStart = root.legacyCheckpoint();
        if (extent != null) {
            SuccessorClaim claim = root.claim();
            return CompletableFuture.allOf(
                    sealStream(extent.getStreamId(), extent.getFirstSlot()),
                    claim == null ? CompletableFuture.allOf() : sealStream(claim.getStreamId(), claim.getFirstSlot()));
        }
        return legacyStart == null
                ? CompletableFuture.allOf()
                : new LegacyWalk(log, legacyStart, section -> false).sealLog();
    }

    static CompletableFuture<Void> skipDamage(ShardLog log, CompletableFuture<?> step) {
        return step.<Void>thenApply(ignored -> null).exceptionallyCompose(error -> {
            if (!(Futures.unwrapCause(error) instanceof CorruptObjectException damage)) {
                return CompletableFuture.failedFuture(error);
            }
            LOGGER.warn("Shard {} needs a repair: {}", log.shard(), damage.getMessage());
            return CompletableFuture.completedFuture(null);
        });
    }
}
