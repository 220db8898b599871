package io.varve.engine.shard;

import io.varve.protocol.BranchNames;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.UploadedObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides whether a commit's blocks travel in the log or are uploaded first, and which nodes upload them. An inline block saves
 * its commit a store round trip and a write, but crosses the leader's link twice, and later commits of the node wait for it (R3).
 * Confined to the shard's event loop. See journal/upload-policy.md.
 *
 * <p>The leader refuses inline blocks with {@code UPLOAD_REQUIRED}, and the node that received them uploads them. That node decides
 * nothing. It only skips the attempt if the refusal is certain, by {@link Requests#fitsInline} or an earlier response.
 */
final class UploadPolicy {
    /** An older request has waited in a backlog, whose throughput matters more than its latency. */
    private static final long MAX_RECENT_AGE_MILLIS = 500;

    /** With more unconfirmed bytes, the link may have a queue. */
    private static final long MAX_IDLE_PENDING_BYTES = 256 << 10;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Epoch epoch;
    private final LogShare logShare;
    private final int inlineCommitBytes;
    private final Supplier<UploadCapacity> capacity;
    private final LinkAllowance linkAllowance;
    private final Map<String, Long> windowBytesByDatabase = new HashMap<>();
    private final Map<String, List<String>> uploadersByDatabase = new HashMap<>();
    private long windowStartNanos;
    private boolean wasSaturated;

    UploadPolicy(Epoch epoch, LogShare logShare, ShardContext context) {
        this.epoch = epoch;
        this.logShare = logShare;
        this.inlineCommitBytes = context.options().inlineCommitBytes();
        this.capacity = context.uploadCapacity()::get;
        this.linkAllowance = context.linkAllowance();
        this.windowStartNanos = epoch.getEnvironment().nanoTime();
    }

    /** Returns whether the blocks that {@code request} carries must be uploaded. Call it once for each attempt. */
    boolean requiresUpload(Request request, long arrivalNanos) {
        String database = BranchNames.getDatabase(request.getDatabase());
        long blockBytes = Requests.countBlockBytes(request);
        if (blockBytes == 0) {
            return false;
        }
        if (!Requests.fitsInline(request, inlineCommitBytes)) {
            return true;
        }
        if (blockBytes < Limits.MIN_UPLOAD_BYTES) {
            logShare.recordSmallCommit(database, arrivalNanos);
            return false;
        }
        boolean isRequired = !getUploaders(database).isEmpty()
                || logShare.delaysNeighbors(database, arrivalNanos)
                || (wasSaturated && (hasQueuedWrites() || !isRecent(request)))
                || !linkAllowance.tryChargeInline(blockBytes);
        if (isRequired) {
            // The database stays out of the log for as long as it sends this much.
            logShare.recordLogBytes(database, blockBytes);
        }
        return isRequired;
    }

    /** Returns the other nodes that should upload the blocks of {@code database}, if those exceed this node's budget. */
    List<String> getUploaders(String database) {
        return uploadersByDatabase.getOrDefault(database, List.of());
    }

    /** Counts the inline or uploaded blocks of a decided commit. */
    void recordCommit(Request request) {
        long blockBytes = Requests.countBlockBytes(request);
        for (UploadedObject upload : request.getInternal().getUploadsList()) {
            List<Integer> sizes = upload.hasShare()
                    ? upload.getShare()
                            .getObject()
                            .getBlockSizesList()
                            .subList(
                                    upload.getShare().getStartIndex(),
                                    upload.getShare().getEndIndex())
                    : upload.getBlockSizesList();
            blockBytes += sizes.stream().mapToLong(Integer::longValue).sum();
        }
        if (blockBytes >= Limits.MIN_UPLOAD_BYTES) {
            windowBytesByDatabase.merge(BranchNames.getDatabase(request.getDatabase()), blockBytes, Long::sum);
        }
    }

    /** Reads the state of the link. Call it before each request. */
    void updateLinkState() {
        boolean isSaturated = epoch.getWriter().isLinkSaturated();
        // The open packs no longer fill, so they would block the link at the next checkpoint.
        if (isSaturated && !wasSaturated && epoch.isActive()) {
            epoch.getPacker().closePacks();
        }
        wasSaturated = isSaturated;
        long nowNanos = epoch.getEnvironment().nanoTime();
        if (nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
            assignUploaders((nowNanos - windowStartNanos) / 1e9);
            windowBytesByDatabase.clear();
            windowStartNanos = nowNanos;
        }
    }

    /** Moving shards cannot relieve a node that one database fills. */
    private void assignUploaders(double windowSeconds) {
        UploadCapacity current = capacity.get();
        uploadersByDatabase.clear();
        windowBytesByDatabase.forEach((database, byteCount) -> {
            long bytesPerSecond = (long) (byteCount / windowSeconds);
            if (bytesPerSecond > current.inlineBudget()) {
                uploadersByDatabase.put(database, current.selectUploaders(database, bytesPerSecond));
            }
        });
    }

    private boolean hasQueuedWrites() {
        return epoch.getWriter().getWindow().getPendingBytes() > MAX_IDLE_PENDING_BYTES;
    }

    /** A wrong clock of the client only makes its commits upload their blocks. */
    private boolean isRecent(Request request) {
        long nowMillis = epoch.getEnvironment().currentTimeMillis();
        return Requests.findClientTimeMillis(request).stream()
                .anyMatch(issueMillis -> Math.abs(nowMillis - issueMillis) < MAX_RECENT_AGE_MILLIS);
    }
}
