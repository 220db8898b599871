package io.varve.engine.shard;

import com.google.common.primitives.Longs;
import io.varve.engine.state.WallTime;
import io.varve.engine.store.StoreClock;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's time of day, which outvotes one wrong clock (R15). Confined to the shard's event loop. */
final class WallClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(WallClock.class);
    /** A client agrees with a clock within this fraction of the skew. An id that was saved rarely agrees with either. */
    private static final double MAX_CLIENT_ERROR_FRACTION = 0.1;

    private final Environment environment;
    private final StoreClock storeClock;
    private final BootClock bootClock;
    /** The previous reading minus the monotonic clock. */
    private long previousOffsetMillis;
    /** The same for the last reading on which the node and the store agreed. */
    private @Nullable Long agreedOffsetMillis;

    private boolean wasSkewed;

    WallClock(Environment environment, StoreClock storeClock, BootClock bootClock) {
        this.bootClock = bootClock;
        this.environment = environment;
        this.storeClock = storeClock;
        StoreClock.Offset offset = storeClock.getOffset();
        this.previousOffsetMillis =
                offset == null ? environment.currentTimeMillis() - getMonotonicMillis() : offset.minMillis();
    }

    /** Ignores the kinds of request that an automatic compaction sends, because its clock is the leader's own. */
    static OptionalLong findClientReading(Request request) {
        boolean mayBeCompaction = switch (request.getOperationCase()) {
            case BEGIN_TRANSACTION, STAGE_BATCH, RENEW_TRANSACTION, ROLLBACK_TRANSACTION, ABORT_TRANSACTION, RESOLVE ->
                true;
            case COMMIT ->
                request.getCommit().getChangesCount() > 0
                        && request.getCommit().getChangesList().stream().allMatch(TableChange::getRowsUnchanged);
            default -> false;
        };
        return mayBeCompaction ? OptionalLong.empty() : Requests.findClientTimeMillis(request);
    }

    WallTime readTime(OptionalLong clientMillis) {
        long monotonicMillis = getMonotonicMillis();
        long nodeMillis = environment.currentTimeMillis();
        StoreClock.Offset offset = storeClock.getOffset();
        return offset == null
                ? compareWithMonotonicClock(monotonicMillis, nodeMillis, clientMillis)
                : compareWithStore(offset, monotonicMillis, nodeMillis, clientMillis);
    }

    private static long findNearestStoreMillis(StoreClock.Offset offset, long monotonicMillis, long nodeMillis) {
        return Longs.constrainToRange(
                nodeMillis, monotonicMillis + offset.minMillis(), monotonicMillis + offset.maxMillis());
    }

    private WallTime compareWithStore(
            StoreClock.Offset offset, long monotonicMillis, long nodeMillis, OptionalLong clientMillis) {
        long minStoreMillis = monotonicMillis + offset.minMillis();
        long storeMillis = findNearestStoreMillis(offset, monotonicMillis, nodeMillis);
        boolean isSkewed = !isNear(nodeMillis, storeMillis);
        if (isSkewed && !wasSkewed) {
            LOGGER.warn(
                    "The node's clock reads {}, but the store's reads {}",
                    Instant.ofEpochMilli(nodeMillis),
                    Instant.ofEpochMilli(storeMillis));
        }
        wasSkewed = isSkewed;
        boolean isConfirmed = true;
        boolean isNodeCorrect;
        if (!isSkewed) {
            agreedOffsetMillis = nodeMillis - monotonicMillis;
            isNodeCorrect = true;
        } else if (hasNodeJumped(monotonicMillis, nodeMillis, storeMillis)
                || agreesWith(clientMillis, storeMillis, nodeMillis)) {
            isNodeCorrect = false;
        } else if (agreesWith(clientMillis, nodeMillis, storeMillis)) {
            isNodeCorrect = true;
        } else {
            long continuedMillis = monotonicMillis + previousOffsetMillis;
            isNodeCorrect = Math.abs(continuedMillis - nodeMillis) < Math.abs(continuedMillis - storeMillis);
            isConfirmed = false;
        }
        // The store's lower bound, so that a read as of the present includes the commit.
        long millis = isNodeCorrect ? nodeMillis : minStoreMillis;
        previousOffsetMillis = millis - monotonicMillis;
        boolean isDisputed = isSkewed && (isNodeCorrect || !isConfirmed);
        return new WallTime(
                millis, isConfirmed, nodeMillis, storeMillis, true, isDisputed, Math.max(nodeMillis, storeMillis));
    }

    /** This takes precedence over the client, which may share the node's host and so its clock. */
    private boolean hasNodeJumped(long monotonicMillis, long nodeMillis, long storeMillis) {
        return agreedOffsetMillis != null
                && isNear(storeMillis, monotonicMillis + agreedOffsetMillis)
                && !isNear(nodeMillis, monotonicMillis + agreedOffsetMillis);
    }

    private WallTime compareWithMonotonicClock(long monotonicMillis, long nodeMillis, OptionalLong clientMillis) {
        OptionalLong bootOffsetMillis = bootClock.getOffsetMillis();
        if (bootOffsetMillis.isPresent()) {
            long bootMillis = monotonicMillis + bootOffsetMillis.getAsLong();
            if (!isNear(nodeMillis, bootMillis)
                    && agreesWith(clientMillis, bootMillis, nodeMillis)
                    && !agreesWith(clientMillis, nodeMillis, bootMillis)) {
                // The node's clock has jumped since an earlier leader on this host.
                previousOffsetMillis = bootOffsetMillis.getAsLong();
            }
        }
        long continuedMillis = monotonicMillis + previousOffsetMillis;
        boolean isNodeConfirmed = agreesWith(clientMillis, nodeMillis, continuedMillis);
        if (isNodeConfirmed) {
            bootClock.confirmOffset(nodeMillis - monotonicMillis);
        }
        long highestMillis = Math.max(nodeMillis, clientMillis.orElse(nodeMillis));
        if (isNodeConfirmed || isNear(nodeMillis, continuedMillis)) {
            previousOffsetMillis = nodeMillis - monotonicMillis;
            return new WallTime(
                    nodeMillis, isNodeConfirmed, nodeMillis, nodeMillis, false, !isNodeConfirmed, highestMillis);
        }
        // Only a client can tell whether the jump was an error or a correction.
        boolean isJumpWrong = agreesWith(clientMillis, continuedMillis, nodeMillis);
        return new WallTime(
                isJumpWrong ? continuedMillis : nodeMillis,
                isJumpWrong,
                nodeMillis,
                continuedMillis,
                false,
                !isJumpWrong,
                Math.max(highestMillis, continuedMillis));
    }

    private static boolean agreesWith(OptionalLong clientMillis, long millis, long otherMillis) {
        return clientMillis.isPresent()
                && Math.abs(clientMillis.getAsLong() - millis)
                        <= Math.max(
                                WallTime.TOLERANCE_MILLIS, MAX_CLIENT_ERROR_FRACTION * Math.abs(millis - otherMillis));
    }

    private static boolean isNear(long leftMillis, long rightMillis) {
        return Math.abs(leftMillis - rightMillis) <= WallTime.TOLERANCE_MILLIS;
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.nanoTime());
    }
}
