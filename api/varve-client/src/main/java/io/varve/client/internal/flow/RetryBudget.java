package io.varve.client.internal.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.protocol.v1.Request;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that a client re-sends without effect to a tenth of the bytes of its successful requests, so that
 * re-sends cannot keep a link or a node saturated. A re-send that ends its call is repaid twice, so a backlog that only
 * re-sends can complete drains at a rate that doubles with each round trip. Thread-safe.
 */
public final class RetryBudget {
    private static final long INITIAL_BYTES = 1_000_000;
    private static final long MAX_BYTES = 64 * INITIAL_BYTES;
    private static final int SUCCESSFUL_BYTES_PER_RESENT_BYTE = 10;

    /** A smaller request costs a node as much. */
    private static final long MIN_CHARGE_BYTES = 1024;

    /** With this factor, re-sends of requests that may only be slow add at most 1% to the load. */
    private static final int SPECULATION_CHARGE_FACTOR = 10;

    /** Speculation leaves this much to the re-sends of failed attempts. */
    private static final long RESERVED_BYTES = INITIAL_BYTES / 4;

    /** An empty budget still permits one re-send in each interval, whose success refills it. */
    private static final long TRIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** One call's request for a re-send. */
    public final class Claim extends FairQueue.Entry {
        private final long chargeBytes;
        private final Waiter waiter;
        private volatile boolean isGranted;

        private Claim(Request request, long deadlineNanos, long sequence, Waiter waiter) {
            super(request.getDatabase(), deadlineNanos, sequence);
            this.chargeBytes = computeCharge(request);
            this.waiter = waiter;
        }

        public boolean isGranted() {
            return isGranted;
        }

        /** Gives up a claim that was not used. */
        public void cancel() {
            cancelClaim(this);
        }
    }

    private final DeadlineQueue deadlines;

    @GuardedBy("this")
    private final FairQueue<Claim> claims = new FairQueue<>();

    @GuardedBy("this")
    private long availableBytes = INITIAL_BYTES;

    @GuardedBy("this")
    private long claimCount;

    @GuardedBy("this")
    private boolean isTrialScheduled;

    RetryBudget(DeadlineQueue deadlines) {
        this.deadlines = deadlines;
    }

    /** Returns a claim that is granted at once, or later with a wake-up of {@code waiter}. */
    public synchronized Claim claimResend(Request request, long deadlineNanos, Waiter waiter) {
        Claim claim = new Claim(request, deadlineNanos, claimCount++, waiter);
        if (availableBytes > 0) {
            grantClaim(claim);
        } else {
            claims.add(claim);
            scheduleTrial();
        }
        return claim;
    }

    /** Returns whether {@code request} may be re-sent on the suspicion that a message was lost. */
    public synchronized boolean tryChargeSpeculation(Request request) {
        long chargeBytes = Math.min(SPECULATION_CHARGE_FACTOR * computeCharge(request), INITIAL_BYTES - RESERVED_BYTES);
        if (availableBytes - chargeBytes < RESERVED_BYTES) {
            return false;
        }
        availableBytes -= chargeBytes;
        return true;
    }

    /** Records the attempt that got the final response to {@code request}. */
    public synchronized void recordCompletion(Request request, boolean wasClaimed) {
        if (wasClaimed) {
            addBytes(2 * computeCharge(request), MAX_BYTES);
        } else if (availableBytes < INITIAL_BYTES) {
            addBytes(computeCharge(request) / SUCCESSFUL_BYTES_PER_RESENT_BYTE, INITIAL_BYTES);
        }
    }

    private static long computeCharge(Request request) {
        return Math.max(MIN_CHARGE_BYTES, request.getSerializedSize());
    }

    private synchronized void cancelClaim(Claim claim) {
        if (claim.isGranted) {
            addBytes(claim.chargeBytes, MAX_BYTES);
        } else {
            claims.remove(claim);
        }
    }

    @GuardedBy("this")
    private void addBytes(long byteCount, long maxBytes) {
        availableBytes = Math.min(maxBytes, availableBytes + byteCount);
        while (availableBytes > 0 && !claims.isEmpty()) {
            Claim claim = claims.removeNext();
            grantClaim(claim);
            deadlines.wakeSoon(claim.waiter);
        }
    }

    /** The balance may become negative, so that a request larger than the budget is not starved. */
    @GuardedBy("this")
    private void grantClaim(Claim claim) {
        availableBytes -= claim.chargeBytes;
        claim.isGranted = true;
    }

    @GuardedBy("this")
    private void scheduleTrial() {
        if (!isTrialScheduled && !claims.isEmpty()) {
            isTrialScheduled = true;
            deadlines.setTimer(deadlines.getTimeNanos() + TRIAL_INTERVAL_NANOS, this::grantTrial);
        }
    }

    private synchronized void grantTrial() {
        isTrialScheduled = false;
        addBytes(Math.max(0, 1 - availableBytes), MAX_BYTES);
        scheduleTrial();
    }
}
