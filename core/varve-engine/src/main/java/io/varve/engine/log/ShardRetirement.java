package io.varve.engine.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.varve.engine.format.RootFooter;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.Priority;
import io.varve.engine.stream.Streams;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * R42: stops one shard of a store that the cluster has moved from, as {@link ShardMigration} stops the nodes of an earlier release.
 * It seals the leader's stream, and then marks the root that named that stream as retired, which every node and reader refuses.
 *
 * <p>Invariant: no node can commit in a shard whose root is retired. For example, a paused leader resumes and runs into the seal.
 * As a candidate, it then expects the root's previous revision, so its swap fails, and it reads the mark.
 */
public record ShardRetirement(ShardLog log) {
    private record StoredRoot(Root root, Footer footer, RootFooter message, ByteString body) {}

    /** Reads the root, even if it is retired. */
    public CompletableFuture<Root> readRoot() {
        return readStoredRoot().thenApply(StoredRoot::root);
    }

    /** {@code streams} must be allowed to seal. Damage does not fail the future, because it stops the shard too. */
    public CompletableFuture<Void> retireShard(Streams streams) {
        ShardMigration steps = new ShardMigration(log, streams);
        return ShardMigration.skipDamage(
                log,
                readStoredRoot()
                        .thenCompose(stored -> stored.message.getIsRetired()
                                ? completedFuture(null)
                                : ShardMigration.skipDamage(log, steps.sealLog(stored.root))
                                        .thenCompose(ignored -> swapRoot(stored, /* isRetired= */ true))
                                        .thenCompose(ignored -> retireShard(streams))));
    }

    /** Removes the mark, which a copy of a retired store has too. */
    public CompletableFuture<Void> reactivateShard() {
        return ShardMigration.skipDamage(
                log,
                readStoredRoot()
                        .thenCompose(stored -> stored.message.getIsRetired()
                                ? swapRoot(stored, /* isRetired= */ false).thenCompose(ignored -> reactivateShard())
                                : completedFuture(null)));
    }

    private CompletableFuture<?> swapRoot(StoredRoot stored, boolean isRetired) {
        String key = stored.footer.key();
        RootFooter next = stored.message.toBuilder()
                .setIsRetired(isRetired)
                .setRevision(stored.message.getRevision() + 1)
                .build();
        return log.store()
                .swapObject(
                        key,
                        stored.footer.token(),
                        log.store()
                                .getFormat()
                                .encodeObject(key, stored.footer.type(), List.of(stored.body), next.toByteString()),
                        Priority.FOREGROUND);
    }

    private CompletableFuture<StoredRoot> readStoredRoot() {
        String key = ShardLayout.getRootKey(log.shard());
        return log.store()
                .readObject(key, ByteRange.all(), Priority.FOREGROUND, object -> decodeRoot(key, object))
                .thenApply(stored -> stored.orElseThrow(() -> new MissingObjectException(key)));
    }

    private StoredRoot decodeRoot(String key, StoredObject object) {
        Root root = log.decodeRoot(object, /* acceptsRetired= */ true);
        Footer footer = log.store().getFormat().decodeFooter(key, object);
        return new StoredRoot(
                root,
                footer,
                ShardLog.parseRootFooter(footer),
                ByteString.copyFrom(object.bytes().duplicate(), (int) footer.bodySize()));
    }
}
