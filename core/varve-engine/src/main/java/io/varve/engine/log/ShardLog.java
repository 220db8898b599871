package io.varve.engine.log;

import com.google.protobuf.ByteString;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.ReplicatedRoot;
import io.varve.engine.format.ReplicatedSeal;
import io.varve.engine.format.ReplicatedSegment;
import io.varve.engine.format.ReplicationUpdate;
import io.varve.engine.format.RootFooter;
import io.varve.engine.format.StoredEpoch;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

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
        return store.readObject(getRootKey(), ByteRange.all(), Priority.FOREGROUND, this::decodeRoot)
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
        return store.readFooter(getRootKey(), ROOT_SUFFIX_BYTES, Priority.FOREGROUND)
                .thenApply(footer -> footer.orElseThrow(() -> new MissingObjectException(getRootKey())))
                .thenApply(ShardLog::parseRootFooter);
    }

    private static RootFooter parseRootFooter(Footer footer) {
        RootFooter message = footer.parse(
                footer.type() == ObjectType.MULTI_KEY_ROOT ? footer.type() : ObjectType.ROOT, RootFooter.parser());
        int extraKeyCount = message.getCheckpoint().getExtraKeyCount();
        if (extraKeyCount < 0 || extraKeyCount >= ShardLayout.MAX_KEYS_PER_SLOT) {
            throw new CorruptObjectException(footer.key(), "has the invalid extra key count " + extraKeyCount);
        }
        return message;
    }

    /** Creates the initial root unless a root exists. */
    public CompletableFuture<Void> createRoot() {
        return store.createObject(getRootKey(), encodeRoot(Root.INITIAL), Priority.FOREGROUND)
                .thenAccept(token -> {});
    }

    /** Replaces the previous revision of {@code root}. The result is empty if the store holds another writer's root. */
    public CompletableFuture<Optional<Root>> swapRoot(Root root, Priority priority) {
        return store.swapObject(getRootKey(), root.token(), encodeRoot(root), priority)
                .thenApply(token -> token.map(root::withToken));
    }

    /** Returns the update that tells a standby about a durable segment. */
    public static ByteString encodeUpdate(LogEntry.Segment segment) {
        ReplicatedSegment.Builder message = ReplicatedSegment.newBuilder()
                .setPosition(segment.position().toMessage())
                .setFooter(segment.encodeFooter());
        return ReplicationUpdate.newBuilder().setSegment(message).build().toByteString();
    }

    static ByteString encodeUpdate(LogEntry.Seal seal) {
        ReplicatedSeal.Builder message = ReplicatedSeal.newBuilder()
                .setPosition(seal.position().toMessage())
                .setNextEpoch(seal.nextEpoch().toMessage());
        return ReplicationUpdate.newBuilder().setSeal(message).build().toByteString();
    }

    /** Returns the update that tells a standby about a swapped root. */
    public ByteString encodeUpdate(Root root) {
        ReplicatedRoot.Builder message = ReplicatedRoot.newBuilder()
                .setObject(ByteString.copyFrom(encodeRoot(root)))
                .setToken(root.token());
        return ReplicationUpdate.newBuilder().setRoot(message).build().toByteString();
    }

    /** Reads all keys of a slot in one round trip. */
    CompletableFuture<Optional<LogEntry>> readEntry(LogPosition position) {
        return SlotResolver.resolveSlot(position, keyIndex -> readKey(position, keyIndex));
    }

    /** Reads a slot that probably holds a segment: its other keys only if the first does not hold one. */
    CompletableFuture<Optional<LogEntry>> readExpectedSegment(LogPosition position) {
        CompletableFuture<Optional<LogEntry>> first = readKey(position, 0);
        return first.thenCompose(entry -> SlotResolver.isSegment(entry)
                ? first
                : SlotResolver.resolveSlot(position, keyIndex -> keyIndex == 0 ? first : readKey(position, keyIndex)));
    }

    CompletableFuture<Optional<LogEntry>> readKey(LogPosition position, int keyIndex) {
        return store.readFooter(getCopyKey(position, keyIndex), suffixEstimator.getSuffixBytes(), Priority.FOREGROUND)
                .thenApply(stored -> stored.map(footer -> decodeEntry(position, footer)));
    }

    /** Writes a segment to at least one key of its slot. The result is false if another writer has one of the keys. */
    CompletableFuture<Boolean> writeSegment(LogEntry.Segment segment, List<ByteString> blocks, Priority priority) {
        ObjectType type = segment.nextKeyCount() == 1 ? ObjectType.SEGMENT : ObjectType.MULTI_KEY_SEGMENT;
        List<String> keys = IntStream.range(0, segment.position().keyCount())
                .mapToObj(keyIndex -> getCopyKey(segment.position(), keyIndex))
                .toList();
        return store.createAnyObject(
                        keys,
                        key -> store.getFormat().encodeObject(key, type, blocks, segment.encodeFooter()),
                        priority)
                .thenApply(Optional::isPresent);
    }

    /** Writes a seal to one key of its slot. The result is false if another writer has that key. */
    CompletableFuture<Boolean> writeSeal(LogEntry.Seal seal, int keyIndex) {
        String key = getCopyKey(seal.position(), keyIndex);
        ByteBuffer object = store.getFormat()
                .encodeObject(
                        key,
                        ObjectType.SEAL,
                        List.of(),
                        seal.nextEpoch().toMessage().toByteString());
        return store.createObject(key, object, Priority.CRITICAL_SPARSE).thenApply(Optional::isPresent);
    }

    Root decodeRoot(StoredObject object) {
        String key = getRootKey();
        Footer footer = store.getFormat().decodeFooter(key, object);
        RootFooter message = parseRootFooter(footer);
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
        ObjectType type = root.checkpoint().keyCount() == 1 ? ObjectType.ROOT : ObjectType.MULTI_KEY_ROOT;
        return store.getFormat().encodeObject(getRootKey(), type, List.of(body), footer.toByteString());
    }

    private String getCopyKey(LogPosition position, int keyIndex) {
        return ShardLayout.getCopyName(getSlotKey(position), keyIndex);
    }

    private LogEntry decodeEntry(LogPosition position, Footer footer) {
        if (footer.type() == ObjectType.SEGMENT || footer.type() == ObjectType.MULTI_KEY_SEGMENT) {
            suffixEstimator.recordFooter(footer);
            return LogEntry.Segment.decodeFooter(position, footer.key(), footer.bytes());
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
