package io.varve.simulator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The run-time state of one fault. It has its own random streams, so requests that it does not select leave them unchanged. */
final class ActiveFault {
    private static final int MAX_TOKEN_BUCKETS = 100_000;

    private final Fault fault;
    private final long startNanos;
    private final SplittableRandom random;
    private final SplittableRandom burstRandom;
    private final Cache<String, TokenBucket> tokenBuckets = Caffeine.newBuilder()
            .maximumSize(MAX_TOKEN_BUCKETS)
            .executor(Runnable::run)
            .build();
    private long burstStartMillis;
    private long injectedCount;

    ActiveFault(Fault fault, SplittableRandom random, long startNanos) {
        fault.checkRanges();
        this.fault = fault;
        this.random = random;
        this.burstRandom = random.split();
        this.startNanos = startNanos;
    }

    synchronized long getInjectedCount() {
        return injectedCount;
    }

    /** Adds this fault to {@code plan} if it selects the request. */
    void injectInto(FaultPlan plan, S3Request request, String caller, long nowNanos) {
        if (!fault.operations.contains(request.operation())
                || !fault.kind.appliesTo(request)
                || (fault.caller != null && !fault.caller.equals(caller))
                || !plan.canAdd(fault.kind)) {
            return;
        }
        String key = findSelectedKey(request);
        if (key == null) {
            return;
        }
        synchronized (this) {
            if (isActive(nowNanos) && !acquireToken(key, nowNanos) && random.nextDouble() < fault.probability) {
                injectedCount++;
                long delayMillis = random.nextLong(fault.minDelayMillis, fault.maxDelayMillis + 1);
                plan.addFault(fault, TimeUnit.MILLISECONDS.toNanos(delayMillis));
            }
        }
    }

    private @Nullable String findSelectedKey(S3Request request) {
        for (String key : request.keys()) {
            if (key.startsWith(fault.keyPrefix)
                    && (fault.keyClass == null || fault.keyClass == KeyClass.classifyKey(key))) {
                return key;
            }
        }
        return null;
    }

    private boolean isActive(long nowNanos) {
        long elapsedMillis = Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
        if (injectedCount >= fault.maxCount || elapsedMillis >= fault.durationMillis) {
            return false;
        }
        while (fault.burstMillis > 0 && elapsedMillis >= burstStartMillis + fault.burstMillis) {
            burstStartMillis +=
                    fault.burstMillis + (long) (burstRandom.nextExponential() * (double) fault.meanGapMillis);
        }
        return elapsedMillis >= burstStartMillis;
    }

    /** Returns true if this fault is a rate limit and the request is within it. */
    private boolean acquireToken(String key, long nowNanos) {
        if (fault.kind != FaultKind.KEY_RATE_LIMIT && fault.kind != FaultKind.PREFIX_RATE_LIMIT) {
            return false;
        }
        String partition = fault.kind == FaultKind.KEY_RATE_LIMIT ? key : getPrefix(key);
        return tokenBuckets
                .get(partition, unused -> new TokenBucket(fault.ratePerSecond, nowNanos))
                .acquireToken(nowNanos);
    }

    private String getPrefix(String key) {
        int end = 0;
        for (int depth = 0; depth < fault.prefixDepth; depth++) {
            end = Math.max(end, key.indexOf('/', end) + 1);
        }
        return key.substring(0, end);
    }

    private static final class TokenBucket {
        private final double ratePerSecond;
        private double tokenCount = Double.MAX_VALUE;
        private long refillNanos;

        TokenBucket(double ratePerSecond, long nowNanos) {
            this.ratePerSecond = ratePerSecond;
            this.refillNanos = nowNanos;
        }

        boolean acquireToken(long nowNanos) {
            long elapsedNanos = Math.max(0, nowNanos - refillNanos);
            refillNanos += elapsedNanos;
            tokenCount = Math.min(Math.max(1, ratePerSecond), tokenCount + ratePerSecond * (double) elapsedNanos / 1e9);
            if (tokenCount < 1) {
                return false;
            }
            tokenCount--;
            return true;
        }
    }
}
