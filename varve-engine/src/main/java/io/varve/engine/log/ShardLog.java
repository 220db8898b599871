package io.varve.engine.log;

import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.ReplicatedRoot;
import io.varve.engine.format.ReplicatedSegment;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.StoredEpoch;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.Urgency;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and writes the root and the log slots of one shard. */
public record ShardLog(StoreClient store, int shard, SuffixEstimator suffixEstimator) {
    private static final int ROOT_SUFFIX_BYTES = 1024;

    public ShardLog(StoreClient store, int shard) {
        this(store, shard, new SuffixEstimator());
    }

    /** Returns the same log with a store client that can be closed on its own. */
    public ShardLog newChild() {
        return new ShardLog(store.newChild(store.getEventLoop()), shard, suffixEstimator);
    }

    public CompletableFuture<Root> readRoot() {
        return store.readObject(getRootKey(), ByteRange.all(), Urgency.FOREGROUND, this::decodeRoot)
                .thenApply(root -> root.orElseThrow(() -> new MissingObjectException(getRootKey())));
    }

    /** Reads the epoch that the root names, without its list of index files. */
    public CompletableFuture<EpochId> readRootEpoch() {
        return readRootFooter().thenApply(footer -> EpochId.fromMessage(footer.getEpoch()));
    }

    CompletableFuture<LogPosition> readCheckpointPosition() {
        return readRootFooter().thenApply(footer -> LogPosition.fromMessage(footer.getCheckpoint()));
    }

    private CompletableFuture<RootFooter> readRootFooter() {
        return store.readFooter(getRootKey(), ROOT_SUFFIX_BYTES, Urgency.FOREGROUND)
                .thenApply(footer -> footer.orElseThrow(() -> new MissingObjectException(getRootKey())))
                .thenApply(footer -> footer.parse(ObjectType.ROOT, RootFooter.parser()));
    }

    /** Creates the initial root unless a root exists. */
    public CompletableFuture<Void> createRoot() {
        return store.createObject(getRootKey(), encodeRoot(Root.INITIAL), Urgency.FOREGROUND)
                .thenAccept(token -> {});
    }

    /** Replaces the previous revision of {@code root}. The result is empty if the store holds another writer's root. */
    public CompletableFuture<Optional<Root>> swapRoot(Root root, Urgency urgency) {
        return store.swapObject(getRootKey(), root.token(), encodeRoot(root), urgency)
                .thenApply(token -> token.map(root::withToken));
    }

    /** Returns the update that tells a standby about a durable segment. */
    public static ByteString encodeUpdate(LogEntry.Segment segment) {
        ReplicatedSegment.Builder message = ReplicatedSegment.newBuilder()
                .setPosition(segment.position().toMessage())
                .setRecords(segment.records());
        return ReplicationUpdate.newBuilder().setSegment(message).build().toByteString();
    }

    /** Returns the update that tells a standby about a swapped root. */
    public ByteString encodeUpdate(Root root) {
        ReplicatedRoot.Builder message = ReplicatedRoot.newBuilder()
                .setObject(ByteString.copyFrom(encodeRoot(root)))
                .setToken(root.token());
        return ReplicationUpdate.newBuilder().setRoot(message).build().toByteString();
    }

    CompletableFuture<Optional<LogEntry>> readEntry(LogPosition position) {
        return store.readFooter(getSlotKey(position), suffixEstimator.getSuffixBytes(), Urgency.FOREGROUND)
                .thenApply(stored -> stored.map(footer -> decodeEntry(position, footer)));
    }

    /** Writes a segment. The result is false if another writer has the slot. */
    CompletableFuture<Boolean> writeSegment(LogEntry.Segment segment, List<ByteString> blocks, Urgency urgency) {
        return writeSlot(segment.position(), ObjectType.SEGMENT, blocks, segment.records(), urgency);
    }

    /** Writes a seal. The result is false if another writer has the slot. */
    CompletableFuture<Boolean> writeSeal(LogEntry.Seal seal) {
        return writeSlot(
                seal.position(),
                ObjectType.SEAL,
                List.of(),
                seal.nextEpoch().toMessage().toByteString(),
                Urgency.CRITICAL_SPARSE);
    }

    Root decodeRoot(StoredObject object) {
        String key = getRootKey();
        Footer footer = store.getFormat().decodeFooter(key, object);
        RootFooter message = footer.parse(ObjectType.ROOT, RootFooter.parser());
        ByteBuffer bytes = object.bytes();
        ByteBuffer body = bytes.slice(bytes.position(), (int) Math.min(bytes.remaining(), footer.bodySize()));
        ByteString manifest = ObjectFormat.verifyRange(key, body, footer.bodySize(), message.getBodyChecksum());
        return new Root(
                EpochId.fromMessage(message.getEpoch()),
                message.getLeaderId(),
                message.getLeaderAddress(),
                LogPosition.fromMessage(message.getCheckpoint()),
                ObjectFormat.parseMessage(key, manifest, IndexManifest.parser()),
                message.getRevision(),
                object.token());
    }

    String getSlotKey(LogPosition position) {
        return ShardLayout.getShardPrefix(shard) + ShardLayout.getSlotName(position);
    }

    private ByteBuffer encodeRoot(Root root) {
        ByteString body = root.manifest().toByteString();
        RootFooter footer = RootFooter.newBuilder()
                .setEpoch(root.epoch().toMessage())
                .setLeaderId(root.leaderId())
                .setLeaderAddress(root.leaderAddress())
                .setCheckpoint(root.checkpoint().toMessage())
                .setRevision(root.revision())
                .setBodyChecksum(ObjectFormat.computeChecksum(body))
                .build();
        return store.getFormat().encodeObject(getRootKey(), ObjectType.ROOT, List.of(body), footer.toByteString());
    }

    private CompletableFuture<Boolean> writeSlot(
            LogPosition position, ObjectType type, List<ByteString> body, ByteString footer, Urgency urgency) {
        String key = getSlotKey(position);
        return store.createObject(key, store.getFormat().encodeObject(key, type, body, footer), urgency)
                .thenApply(Optional::isPresent);
    }

    private LogEntry decodeEntry(LogPosition position, Footer footer) {
        if (footer.type() == ObjectType.SEGMENT) {
            suffixEstimator.recordFooter(footer);
            return new LogEntry.Segment(position, footer.bytes());
        }
        EpochId nextEpoch = EpochId.fromMessage(footer.parse(ObjectType.SEAL, StoredEpoch.parser()));
        if (nextEpoch.number() != position.epoch().number() + 1) {
            throw new CorruptObjectException(footer.key(), "names the non-consecutive epoch " + nextEpoch);
        }
        return new LogEntry.Seal(position, nextEpoch);
    }

    private String getRootKey() {
        return ShardLayout.getRootKey(shard);
    }
}
