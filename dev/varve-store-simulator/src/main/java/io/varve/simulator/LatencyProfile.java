package io.varve.simulator;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** A latency distribution for each operation. */
public enum LatencyProfile {
    S3,
    S3_WIDE,
    /** {@link #S3} as a new, imperfect bucket: rate limits, errors, delays that follow the key, and short connections. */
    S3_ROUGH,
    /** S3 Express One Zone. Its list pages are unordered. */
    EXPRESS,
    NONE;

    /** (base + slopes x size) x lognormal(sigma), plus an exponential extra with the given probability. */
    record Distribution(
            double baseMillis,
            double sigma,
            double millisPerMib,
            double millisPerKey,
            double extraProbability,
            double extraMeanMillis) {}

    /** Parses a command-line name such as {@code s3-wide}. */
    public static LatencyProfile parseName(String name) {
        for (LatencyProfile profile : values()) {
            if (profile.toString().equals(name)) {
                return profile;
            }
        }
        throw new IllegalArgumentException(
                "Unknown latency profile '" + name + "'; expected one of " + Arrays.toString(values()));
    }

    Distribution getDistribution(Operation operation) {
        boolean isWrite = operation.isWrite();
        return switch (this) {
            case S3, S3_ROUGH ->
                switch (operation) {
                    case PUT -> new Distribution(40, 0.30, 25, 0, 0.02, 80);
                    case GET -> new Distribution(25, 0.35, 20, 0, 0.02, 50);
                    case HEAD -> new Distribution(10, 0.35, 0, 0, 0.02, 20);
                    case LIST -> new Distribution(20, 0.22, 0, 0.055, 0.01, 50);
                    case DELETE -> new Distribution(25, 0.30, 0, 0.3, 0.02, 80);
                };
            case S3_WIDE -> isWrite ? new Distribution(30, 0.596, 0, 0, 0, 0) : new Distribution(15, 0.72, 0, 0, 0, 0);
            case EXPRESS ->
                isWrite ? new Distribution(6, 0.15, 5, 0, 0.02, 25) : new Distribution(4, 0.15, 5, 0, 0.01, 15);
            case NONE -> new Distribution(0, 0, 0, 0, 0, 0);
        };
    }

    Imperfections getImperfections() {
        return this == S3_ROUGH ? Imperfections.NEW_BUCKET : Imperfections.NONE;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
