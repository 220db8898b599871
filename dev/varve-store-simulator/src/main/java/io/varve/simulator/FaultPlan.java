package io.varve.simulator;

import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The faults and the latency drawn for one request. One thread at a time uses it. */
final class FaultPlan {
    private final Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
    private final LatencyModel latencyModel;
    private final SplittableRandom random;
    private final long latencySeed;
    private final long keySeed;
    private @Nullable FaultKind exclusiveKind;
    private long exclusiveDelayNanos;
    private long hangNanos;
    private double multiplier = 1;

    FaultPlan(LatencyModel latencyModel, SplittableRandom random, long keySeed) {
        this.keySeed = keySeed;
        this.latencyModel = latencyModel;
        this.random = random;
        this.latencySeed = random.nextLong();
        if (latencyModel.profile() == LatencyProfile.EXPRESS) {
            kinds.add(FaultKind.SHUFFLED_LIST);
        }
    }

    boolean canAdd(FaultKind kind) {
        return exclusiveKind == null || !kind.isExclusive();
    }

    void addFault(Fault fault, long delayNanos) {
        kinds.add(fault.kind);
        if (fault.kind.isExclusive()) {
            exclusiveKind = fault.kind;
            exclusiveDelayNanos = delayNanos;
        } else if (fault.kind == FaultKind.HANG) {
            hangNanos += delayNanos;
        } else if (fault.kind == FaultKind.SLOW) {
            multiplier *= fault.multiplier;
        }
    }

    boolean hasFault(FaultKind kind) {
        return kinds.contains(kind);
    }

    SplittableRandom getRandom() {
        return random;
    }

    /** Returns the delay of the effect for APPLIED_LATE, and of the reply for any other exclusive fault. */
    long getExclusiveDelayNanos() {
        return exclusiveDelayNanos;
    }

    /** Every call uses the same random draws, so the latency can be refined once the size of a read is known. */
    long getLatencyNanos(Workload workload) {
        long nanos = latencyModel.sampleNanos(
                workload.operation(),
                workload.byteCount(),
                workload.keyCount(),
                new SplittableRandom(latencySeed),
                new SplittableRandom(keySeed));
        return (long) ((double) nanos * multiplier) + hangNanos;
    }

    /** Draws the time at which the request takes effect, inside a window of {@code latencyNanos}. */
    long sampleEffectNanos(Operation operation, long latencyNanos) {
        double startShare =
                operation.isWrite() ? latencyModel.profile().getImperfections().writeEffectStart() : 0;
        long startNanos = (long) (startShare * (double) latencyNanos);
        return startNanos + random.nextLong(latencyNanos - startNanos + 1);
    }

    /** Returns the response if the request is never executed, and otherwise null. */
    @Nullable
    Response getRejection() {
        return exclusiveKind == null
                ? null
                : switch (exclusiveKind) {
                    case REQUEST_LOST, OUTAGE -> Response.createDisconnect();
                    case INTERNAL_ERROR -> S3Error.INTERNAL_ERROR.toResponse();
                    case CONFLICT -> S3Error.CONFLICT.toResponse();
                    case THROTTLE, PREFIX_RATE_LIMIT, KEY_RATE_LIMIT -> S3Error.SLOW_DOWN.toResponse();
                    default -> null;
                };
    }

    /** Returns what the caller receives in place of the true {@code response}, whose ownership this method takes. */
    Response alterResponse(Response response) {
        return exclusiveKind == null
                ? response
                : switch (exclusiveKind) {
                    case REPLY_LOST -> response.replaceWith(Response.createDisconnect());
                    case APPLIED_THEN_500 -> response.replaceWith(S3Error.INTERNAL_ERROR.toResponse());
                    case APPLIED_THEN_412 -> response.replaceWith(S3Error.PRECONDITION_FAILED.toResponse());
                    case CORRUPT_READ -> response.corruptContent(random);
                    case TRUNCATED_READ -> response.truncateContent(random);
                    default -> response;
                };
    }
}
