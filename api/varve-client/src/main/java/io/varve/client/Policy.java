package io.varve.client;

import io.varve.protocol.v1.PolicySettings;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Settings that the nodes enforce. A null setting is unset: a database then has that of its longest prefix with one.
 *
 * @param retention how long a version stays readable after the next one replaced it
 * @param autoCompaction whether the nodes merge the small blocks of typed tables
 * @param maxBytes the quota on {@link DatabaseUsage#storedBytes}
 * @param maxCommitRate the quota on commits per second
 * @param readOnly whether commits, restores, new tags and new transactions are refused, and automatic compaction stops
 */
public record Policy(
        @Nullable Duration retention,
        @Nullable Boolean autoCompaction,
        @Nullable Long maxBytes,
        @Nullable Long maxCommitRate,
        @Nullable Boolean readOnly) {
    public static final Policy EMPTY = new Policy(null, null, null, null);

    /** The quota that exempts a database from the quota of its prefix. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** The retention that exempts a database from the retention of its prefix. */
    public static final Duration FOREVER = Duration.ofMillis(Long.MAX_VALUE);

    /** Leaves {@code readOnly} unset. */
    public Policy(
            @Nullable Duration retention,
            @Nullable Boolean autoCompaction,
            @Nullable Long maxBytes,
            @Nullable Long maxCommitRate) {
        this(retention, autoCompaction, maxBytes, maxCommitRate, null);
    }

    public Policy withRetention(Duration value) {
        return new Policy(value, autoCompaction, maxBytes, maxCommitRate, readOnly);
    }

    public Policy withAutoCompaction(boolean value) {
        return new Policy(retention, value, maxBytes, maxCommitRate, readOnly);
    }

    public Policy withMaxBytes(long value) {
        return new Policy(retention, autoCompaction, value, maxCommitRate, readOnly);
    }

    public Policy withMaxCommitRate(long value) {
        return new Policy(retention, autoCompaction, maxBytes, value, readOnly);
    }

    public Policy withReadOnly(boolean value) {
        return new Policy(retention, autoCompaction, maxBytes, maxCommitRate, value);
    }

    static Policy fromMessage(PolicySettings settings) {
        return new Policy(
                settings.hasRetentionMs() ? Duration.ofMillis(settings.getRetentionMs()) : null,
                settings.hasAutoCompaction() ? settings.getAutoCompaction() : null,
                settings.hasMaxBytes() ? settings.getMaxBytes() : null,
                settings.hasMaxCommitRate() ? settings.getMaxCommitRate() : null,
                settings.hasReadOnly() ? settings.getReadOnly() : null);
    }

    PolicySettings toMessage() {
        PolicySettings.Builder settings = PolicySettings.newBuilder();
        Optional.ofNullable(retention).map(Duration::toMillis).ifPresent(settings::setRetentionMs);
        Optional.ofNullable(autoCompaction).ifPresent(settings::setAutoCompaction);
        Optional.ofNullable(maxBytes).ifPresent(settings::setMaxBytes);
        Optional.ofNullable(maxCommitRate).ifPresent(settings::setMaxCommitRate);
        Optional.ofNullable(readOnly).ifPresent(settings::setReadOnly);
        return settings.build();
    }
}
