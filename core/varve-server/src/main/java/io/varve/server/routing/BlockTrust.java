package io.varve.server.routing;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which requests this node accepts without decompressing their blocks (journal/trusted-blocks.md). Thread-safe.
 *
 * <p>A checksum states that the caller has verified the frame, and proves that the frame arrived unchanged. Only a defect of the
 * caller can then make a block unreadable, so the node verifies a sample of each trusted caller's requests. If one fails, the
 * node verifies all of them, until none has failed for {@link #SUSPENSION}. The state is in memory, and for this node only.
 */
final class BlockTrust {
    /** A caller that is always wrong fails within these first requests. */
    static final int INITIAL_SAMPLE_COUNT = 8;

    static final int SAMPLE_INTERVAL = 128;
    static final Duration SUSPENSION = Duration.ofHours(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(BlockTrust.class);

    private final Environment environment;

    /** Has an entry for each token name of the grants file at most. */
    private final Map<String, Caller> callers = new ConcurrentHashMap<>();

    BlockTrust(Environment environment) {
        this.environment = environment;
    }

    /** Returns an error message if a block of {@code request} does not match its checksum. */
    static Optional<String> findChecksumMismatch(Request request) {
        if (request.getInternal().getUploadsCount() > 0) {
            return Optional.empty();
        }
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                int checksum = block.hasDataChecksum() ? ByteStrings.computeChecksum(block.getData()) : 0;
                if (checksum != block.getDataChecksum()) {
                    return Optional.of(
                            "An added block of table '%s' has the CRC-32C %08x, but its data_checksum is %08x"
                                    .formatted(change.getTable(), checksum, block.getDataChecksum()));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code request}, whose checksums match, needs no verification. Call it once for each request. */
    boolean trySkipVerification(Request request) {
        return !request.getTrustedCaller().isEmpty()
                && hasOnlyChecksummedRawBlocks(request)
                && getCaller(request).trySkipVerification(environment.nanoTime());
    }

    /** Records that {@code block} of {@code request} does not match its hash or its size. */
    void recordInvalidBlock(Request request, NewBlock block) {
        if (block.hasDataChecksum()
                && !request.getTrustedCaller().isEmpty()
                && getCaller(request).suspendTrust(environment.nanoTime())) {
            LOGGER.error(
                    "Token '{}' sent an invalid block with a valid checksum to database '{}', so its earlier blocks may be"
                            + " unreadable. Find the faulty worker, and run varve fsck. This node verifies all blocks of the token"
                            + " until none has been invalid for {} minutes",
                    request.getTrustedCaller(),
                    request.getDatabase(),
                    SUSPENSION.toMinutes());
        }
    }

    private Caller getCaller(Request request) {
        return callers.computeIfAbsent(request.getTrustedCaller(), name -> new Caller());
    }

    private static boolean hasOnlyChecksummedRawBlocks(Request request) {
        boolean hasBlock = false;
        for (TableChange change : Requests.getChanges(request)) {
            if (change.hasFormatCheck() || ChangeValidator.isTyped(change, request.hasStageBatch())) {
                return false;
            }
            for (NewBlock block : change.getAddedBlocksList()) {
                if (!block.hasDataChecksum()
                        || block.hasHead()
                        || block.hasUncompressedData()
                        || !BlockCodec.hasValidHeaders(block.getData(), block.getUncompressedSize())) {
                    return false;
                }
                hasBlock = true;
            }
        }
        return hasBlock;
    }

    private static final class Caller {
        private long requestCount;
        private boolean hasFailed;
        private long failureNanos;

        synchronized boolean trySkipVerification(long nowNanos) {
            requestCount++;
            return requestCount > INITIAL_SAMPLE_COUNT && requestCount % SAMPLE_INTERVAL != 0 && !isSuspended(nowNanos);
        }

        /** Returns whether this starts a suspension. */
        synchronized boolean suspendTrust(long nowNanos) {
            boolean isFirst = !isSuspended(nowNanos);
            hasFailed = true;
            failureNanos = nowNanos;
            return isFirst;
        }

        private boolean isSuspended(long nowNanos) {
            return hasFailed && nowNanos - failureNanos < SUSPENSION.toNanos();
        }
    }
}
