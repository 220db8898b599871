package io.varve.engine.block;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.UploadShare;
import io.varve.protocol.v1.UploadedObject;
import io.varve.storage.ByteRange;
import io.varve.storage.Checksums;
import io.varve.storage.ObjectBody;
import io.varve.storage.StorageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Uploads and reads block bytes. Any node may do both for any shard. Thread-safe. */
public final class BlockStore {
    private static final long UPLOAD_TIMEOUT_SECONDS = 20;

    private static final int UPLOAD_NAME_COUNT = 4;

    /** Releasing or checking one block reads the index entry of its object, which lists all of them. */
    private static final int MAX_BLOCKS_PER_OBJECT = 1000;

    /** The store takes about as long to transfer this many bytes as to answer a small write. */
    private static final int MIN_PART_BYTES = 1 << 20;

    /** A commit waits for its slowest write, and each one is billed. */
    private static final int MAX_PART_COUNT = 8;

    /** Transferring this many bytes costs less than another request. */
    private static final int MAX_GAP_BYTES = 16 << 10;

    private final StoreClient store;
    private final RangeCoalescer coalescer;

    public BlockStore(StoreClient store) {
        this.store = store;
        this.coalescer = new RangeCoalescer(store.getEventLoop(), this::readRange);
    }

    /**
     * Uploads the blocks of {@code request} under new keys, and returns the request that registers them. Until a leader
     * does so, the objects mean nothing. The calling thread computes checksums, so it must not be an event loop.
     */
    public CompletableFuture<Request> uploadBlocks(int shard, long generation, Request request) {
        List<ByteString> blocks = new ArrayList<>();
        Request.Builder stripped = moveBlocks(request, blocks);
        // A large commit has a second write ahead of it, so its latency is worth parallel objects and read-backs. Other
        // blocks
        // share an object to save store writes (journal/upload-policy.md).
        long byteCount = Requests.countBlockBytes(request);
        boolean isLargeCommit = request.hasCommit() && byteCount > MIN_PART_BYTES;
        int maxObjectBytes = isLargeCommit
                ? (int) Longs.constrainToRange(
                        byteCount / MAX_PART_COUNT, MIN_PART_BYTES, Limits.MAX_STORED_BLOCK_BYTES)
                : Limits.MAX_STORED_BLOCK_BYTES;
        List<CompletableFuture<UploadedObject>> uploads = splitBlocks(blocks, ByteString::size, maxObjectBytes).stream()
                .map(group -> writeObject(
                        shard,
                        generation,
                        ShardLayout.getDataDirectory(generation),
                        group,
                        isLargeCommit ? Priority.CRITICAL_BULK : Priority.FOREGROUND))
                .toList();
        return Futures.collectResults(uploads)
                .thenApply(objects -> stripped.setInternal(
                                request.getInternal().toBuilder().addAllUploads(objects))
                        .build());
    }

    /** Like {@link #uploadBlocks}, with one object for all {@code commits}. Each result registers only its own blocks. */
    public CompletableFuture<List<Request>> uploadSharedObject(int shard, long generation, List<Request> commits) {
        List<ByteString> blocks = new ArrayList<>();
        List<Request.Builder> strippedCommits = new ArrayList<>();
        List<UploadShare.Builder> shares = new ArrayList<>();
        for (Request commit : commits) {
            int startIndex = blocks.size();
            Request.Builder stripped = moveBlocks(commit, blocks);
            strippedCommits.add(stripped);
            shares.add(stripped.getInternalBuilder()
                    .addUploadsBuilder()
                    .getShareBuilder()
                    .setStartIndex(startIndex)
                    .setEndIndex(blocks.size()));
        }
        // Each commit looks the name up. Ascending names fall into index pages that are already cached.
        String prefix = ShardLayout.getSharedUploadPrefix(generation)
                + HexFormat.of().toHexDigits(store.getEnvironment().nanoTime());
        return writeObject(shard, generation, prefix, blocks, Priority.CRITICAL_BULK)
                .thenApply(object -> {
                    shares.forEach(share -> share.setObject(object));
                    return strippedCommits.stream().map(Request.Builder::build).toList();
                });
    }

    /** Adds the blocks of {@code request} to {@code blocks}, and returns the request without their bytes. */
    private static Request.Builder moveBlocks(Request request, List<ByteString> blocks) {
        return Requests.mapBlocks(request, block -> {
            blocks.add(block.getData());
            return block.toBuilder().clearData().build();
        });
    }

    /** Reads and verifies the stored bytes of a block. */
    public CompletableFuture<ByteString> readBlock(int shard, BlockLocation location) {
        return coalescer.readBlock(ShardLayout.getObjectKey(shard, location.getObject()), location);
    }

    /** Returns the concatenation of {@code parts}, which are ascending ranges of one block. */
    public CompletableFuture<ByteString> readParts(int shard, List<BlockLocation> parts) {
        String key = ShardLayout.getObjectKey(shard, parts.get(0).getObject());
        CompletableFuture<ByteString> result = CompletableFuture.completedFuture(ByteString.EMPTY);
        for (int start = 0, end = 1; end <= parts.size(); end++) {
            if (end == parts.size()
                    || parts.get(end).getOffset() - RangeCoalescer.getEndOffset(parts.get(end - 1)) > MAX_GAP_BYTES) {
                result = result.thenCombine(
                        readRange(key, parts.subList(start, end)),
                        (prefix, next) -> prefix.concat(ByteString.copyFrom(next)));
                start = end;
            }
        }
        return result;
    }

    private CompletableFuture<List<ByteString>> readRange(String key, List<BlockLocation> locations) {
        long offset = locations.get(0).getOffset();
        long endOffset = RangeCoalescer.getEndOffset(locations.get(locations.size() - 1));
        ByteRange range = new ByteRange.Slice(offset, (int) (endOffset - offset));
        return SlotCopies.readRange(
                store, key, range, Priority.FOREGROUND, (copyKey, bytes) -> splitRange(copyKey, bytes, locations));
    }

    private static List<ByteString> splitRange(String key, ByteBuffer range, List<BlockLocation> locations) {
        List<ByteString> blocks = new ArrayList<>();
        for (BlockLocation location : locations) {
            int start = (int) Math.min(
                    range.remaining(), location.getOffset() - locations.get(0).getOffset());
            ByteBuffer bytes =
                    range.slice(range.position() + start, Math.min(location.getSize(), range.remaining() - start));
            ByteString block = ObjectFormat.verifyRange(key, bytes, location.getSize(), location.getChecksum());
            // A cached slice would retain the whole range.
            blocks.add(locations.size() == 1 ? block : ByteString.copyFrom(bytes));
        }
        return blocks;
    }

    /** Splits {@code blocks} into runs for objects of at most {@code maxObjectBytes}, or of one larger block. */
    static <T> List<List<T>> splitBlocks(List<T> blocks, ToIntFunction<T> sizeFunction, int maxObjectBytes) {
        List<List<T>> groups = new ArrayList<>();
        int groupBytes = 0;
        for (T block : blocks) {
            int blockBytes = sizeFunction.applyAsInt(block);
            if (groups.isEmpty()
                    || groupBytes + blockBytes > maxObjectBytes
                    || groups.get(groups.size() - 1).size() == MAX_BLOCKS_PER_OBJECT) {
                groups.add(new ArrayList<>());
                groupBytes = 0;
            }
            groups.get(groups.size() - 1).add(block);
            groupBytes += blockBytes;
        }
        return groups;
    }

    /** Uploads {@code blocks} as one object under a new key. */
    public CompletableFuture<UploadedObject> uploadObject(
            int shard, long generation, List<ByteString> blocks, Priority priority) {
        return CompletableFuture.completedFuture(blocks)
                .thenComposeAsync(
                        body -> writeObject(
                                shard, generation, ShardLayout.getDataDirectory(generation), body, priority),
                        store.getEnvironment().getBackgroundExecutor());
    }

    private CompletableFuture<UploadedObject> writeObject(
            int shard, long generation, String namePrefix, List<ByteString> blocks, Priority priority) {
        UploadedObject.Builder uploaded = UploadedObject.newBuilder().setGeneration(generation);
        int bodyChecksum = 0;
        for (ByteString block : blocks) {
            int checksum = ObjectFormat.computeChecksum(block);
            uploaded.addBlockSizes(block.size()).addBlockChecksums(checksum);
            bodyChecksum = Checksums.combineChecksums(bodyChecksum, checksum, block.size());
        }
        ObjectBody body = ObjectBody.of(ByteStrings.listBuffers(blocks), bodyChecksum, () -> {});
        // The hedges of other writes stay on their key, and leave no garbage.
        int nameCount = priority != Priority.BACKGROUND && StoreClient.isLarge(body) ? UPLOAD_NAME_COUNT : 1;
        List<String> names = Stream.generate(() -> {
                    byte[] randomBytes = new byte[16];
                    store.getEnvironment().getRandom().nextBytes(randomBytes);
                    return namePrefix + HexFormat.of().formatHex(randomBytes);
                })
                .limit(nameCount)
                .toList();
        UploadKeys keys = new UploadKeys(store.getFormat(), shard, names);
        String key = keys.getKeys().get(0);
        CompletableFuture<Optional<String>> write = store.createAnyObject(keys, body, priority);
        store.limitWriteDuration(write, key, Duration.ofSeconds(UPLOAD_TIMEOUT_SECONDS));
        return write.thenApply(token -> {
            if (token.isEmpty()) {
                throw new StorageException("Upload of '" + key + "' found other content under its key", null);
            }
            return uploaded.setObject(keys.getConfirmedName()).build();
        });
    }
}
