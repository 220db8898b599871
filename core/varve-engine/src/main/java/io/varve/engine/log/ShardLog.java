package io.varve.engine.log;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.ReplicatedRoot;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.format.RootFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MigrationMark;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and writes the root of one shard. */
public record ShardLog(StoreClient store, int shard) {
    /** Returns the same log with a store client that can be closed on its own. */
    public ShardLog newChild() {
        return new ShardLog(store.newChild(store.getEventLoop()), shard);
    }

    /** Returns the same log with a store client that gives up its late creations once the root has an epoch after {@code epoch}. */
    public ShardLog newGuardedChild(EpochId epoch) {
        return new ShardLog(
                store.newGuardedChild(
                        () -> readRoot().thenApply(root -> root.getLatestEpoch().equals(epoch))),
                shard);
    }

    public CompletableFuture<Root> readRoot() {
        return store.readObject(getRootKey(), ByteRange.all(), Priority.FOREGROUND, this::decodeRoot)
                .thenApply(root -> root.orElseThrow(() -> new MissingObjectException(getRootKey())));
    }

    /** Like {@link #readRoot}, but fails if the root is an old copy, or its revision record is lost (S16). */
    public CompletableFuture<Root> readCurrentRoot() {
        return checkRoot(readRoot(), readRequiredRecord());
    }

    /**
     * Like {@link #readCurrentRoot}, and raises the revision record to the result. Every earlier root is then refused, so what
     * only those need may be deleted (S16).
     */
    public CompletableFuture<Root> readRecordedRoot() {
        CompletableFuture<Root> rootRead = readRoot();
        CompletableFuture<RevisionRecord> recordRead = readRequiredRecord();
        return checkRoot(rootRead, recordRead)
                .thenCompose(root -> recordRead
                        .thenCompose(record -> record.raiseTo(this, root, Priority.BACKGROUND))
                        .thenCompose(isRecorded ->
                                isRecorded ? CompletableFuture.completedFuture(root) : readRecordedRoot()));
    }

    /** Only a store of an earlier release may lack the record, until its migration is complete. */
    private CompletableFuture<RevisionRecord> readRequiredRecord() {
        return RevisionRecord.readRecord(this, Priority.FOREGROUND)
                .thenCompose(record -> record.isAbsent()
                        ? MigrationMark.readIsMigrated(store)
                                .thenCompose(isMigrated ->
                                        isMigrated ? readMigratedRecord() : CompletableFuture.completedFuture(record))
                        : CompletableFuture.completedFuture(record));
    }

    private CompletableFuture<RevisionRecord> readMigratedRecord() {
        return RevisionRecord.readRecord(this, Priority.FOREGROUND).thenApply(record -> {
            if (record.isAbsent()) {
                throw RevisionRecord.newAbsenceException(shard);
            }
            return record;
        });
    }

    private CompletableFuture<Root> checkRoot(
            CompletableFuture<Root> rootRead, CompletableFuture<RevisionRecord> recordRead) {
        return recordRead.thenCompose(record -> rootRead
                // Only a read that starts after the record's can prove that the root is behind it.
                .thenCompose(root -> record.isAncestorOf(root) ? rootRead : readRoot())
                .thenApply(root -> {
                    if (!record.isAncestorOf(root)) {
                        throw record.newOldRootException(shard, root);
                    }
                    return root;
                }));
    }

    static RootFooter parseRootFooter(Footer footer) {
        RootFooter message = footer.parse(
                footer.type() == ObjectType.MULTI_KEY_ROOT ? footer.type() : ObjectType.ROOT, RootFooter.parser());
        int extraKeyCount = message.getLegacyCheckpoint().getExtraKeyCount();
        if (extraKeyCount < 0 || extraKeyCount >= StreamLayout.KEYS_PER_SLOT) {
            throw new CorruptObjectException(footer.key(), "has the invalid extra key count " + extraKeyCount);
        }
        return message;
    }

    /** Creates the initial root unless a root exists. */
    public CompletableFuture<Void> createRoot() {
        return store.createObject(getRootKey(), encodeRoot(Root.INITIAL), Priority.FOREGROUND)
                .thenAccept(token -> {});
    }

    /** Creates the initial root and its revision record, unless they exist. */
    public CompletableFuture<Void> createShard() {
        return CompletableFuture.allOf(
                createRoot(), RevisionRecord.ABSENT.raiseTo(this, Root.INITIAL, Priority.FOREGROUND));
    }

    /** Creates the revision record from the stored root, if it is absent. Returns whether it was. */
    public CompletableFuture<Boolean> repairRevisionRecord() {
        return RevisionRecord.readRecord(this, Priority.FOREGROUND)
                .thenCompose(record -> record.isAbsent()
                        ? readRoot()
                                .thenCompose(root -> record.raiseTo(this, root, Priority.FOREGROUND))
                                .thenApply(ignored -> true)
                        : CompletableFuture.completedFuture(false));
    }

    /** Replaces the previous revision of {@code root}. The result is empty if the store holds another writer's root. */
    public CompletableFuture<Optional<Root>> swapRoot(Root root, Priority priority) {
        return store.swapObject(getRootKey(), root.token(), encodeRoot(root), priority)
                .thenCompose(token -> token.isPresent()
                        ? CompletableFuture.completedFuture(token.map(root::withToken))
                        : swapRewrittenRoot(root, priority));
    }

    /** A rewrite of the store's objects, as by a change of encryption, gives the previous revision another token. */
    private CompletableFuture<Optional<Root>> swapRewrittenRoot(Root root, Priority priority) {
        return readRoot()
                .exceptionally(error -> root)
                .thenCompose(stored -> stored.revision() + 1 == root.revision()
                                && !stored.token().equals(root.token())
                                && root.descendsFrom(stored.getRootRevision())
                        ? swapRoot(root.withToken(stored.token()), priority)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    /** Returns the update that tells a standby about a swapped root. */
    public ByteString encodeUpdate(Root root) {
        ReplicatedRoot.Builder message = ReplicatedRoot.newBuilder()
                .setObject(ByteString.copyFrom(encodeRoot(root)))
                .setToken(root.token());
        return ReplicationUpdate.newBuilder().setRoot(message).build().toByteString();
    }

    Root decodeRoot(StoredObject object) {
        return decodeRoot(object, /* acceptsRetired= */ false);
    }

    Root decodeRoot(StoredObject object, boolean acceptsRetired) {
        String key = getRootKey();
        Footer footer = store.getFormat().decodeFooter(key, object);
        RootFooter message = parseRootFooter(footer);
        if (message.getIsRetired() && !acceptsRetired) {
            // Not damage, which would be final for a client that can still reach the nodes of the new store.
            throw new StorageException(
                    "The root '" + key
                            + "' is retired, because the cluster has moved to another store. Stop this process, or start it on that store",
                    null);
        }
        ByteBuffer bytes = object.bytes();
        ByteBuffer body = bytes.slice(bytes.position(), (int) Math.min(bytes.remaining(), footer.bodySize()));
        ByteString manifest = ObjectFormat.verifyRange(key, body, footer.bodySize(), message.getBodyChecksum());
        return new Root(
                EpochId.fromMessage(message.getEpoch()),
                message.getLeaderId(),
                message.getLeaderAddress(),
                message.hasLegacyCheckpoint() ? message.getLegacyCheckpoint() : null,
                message.getExtentsList(),
                message.hasClaim() ? message.getClaim() : null,
                ObjectFormat.parseMessage(key, manifest, IndexManifest.parser()),
                new EpochHistory(message.getHistoryList()),
                message.getRevision(),
                message.getAncestorsList().stream()
                        .map(RootRevision::fromMessage)
                        .toList(),
                object.token());
    }

    private ByteBuffer encodeRoot(Root root) {
        ByteString body = root.manifest().toByteString();
        RootFooter.Builder footer = RootFooter.newBuilder()
                .setEpoch(root.epoch().toMessage())
                .setLeaderId(root.leaderId())
                .setLeaderAddress(root.leaderAddress())
                .addAllExtents(root.extents())
                .addAllHistory(root.history().entries())
                .setRevision(root.revision())
                .addAllAncestors(Lists.transform(root.ancestors(), RootRevision::toMessage))
                .setBodyChecksum(ObjectFormat.computeChecksum(body));
        if (root.claim() != null) {
            footer.setClaim(root.claim());
        }
        if (root.legacyCheckpoint() != null) {
            footer.setLegacyCheckpoint(root.legacyCheckpoint());
        }
        return store.getFormat()
                .encodeObject(
                        getRootKey(),
                        ObjectType.ROOT,
                        List.of(body),
                        footer.build().toByteString());
    }

    private String getRootKey() {
        return ShardLayout.getRootKey(shard);
    }
}
