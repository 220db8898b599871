package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ExpireVersions;
import java.time.Duration;

/** Selects the versions that {@link Database#expireVersions(ExpiryRule)} removes. The leader evaluates it once. */
public final class ExpiryRule {
    private final ExpireVersions message;

    private ExpiryRule(ExpireVersions.Builder message) {
        this.message = message.build();
    }

    /** Selects the versions below {@code version}. */
    public static ExpiryRule beforeVersion(long version) {
        return new ExpiryRule(ExpireVersions.newBuilder().setBeforeVersion(Database.checkVersion(version)));
    }

    /** Selects all but the newest {@code versionCount} versions. */
    public static ExpiryRule keepVersions(long versionCount) {
        checkArgument(versionCount >= 1, "The number of versions to keep is %s; expected at least 1", versionCount);
        return new ExpiryRule(ExpireVersions.newBuilder().setKeptVersionCount(versionCount));
    }

    /**
     * Selects the versions that were replaced at least {@code age} ago by the clocks of the client, the leader and the
     * store. The expiry is refused with {@code CLOCK_SKEW} if two of them differ by more than five minutes.
     */
    public static ExpiryRule olderThan(Duration age) {
        checkArgument(!age.isNegative(), "Age %s is negative", age);
        return new ExpiryRule(ExpireVersions.newBuilder().setMinAgeMs(age.toMillis()));
    }

    /**
     * Returns a rule for the database whose latest version the caller saw at {@code observedVersion}. It counts from that version,
     * and never selects it or a later one. If the name has another database by then, the expiry throws {@link
     * VersionConflictException}. Without this, an expiry reads the latest version itself.
     */
    public ExpiryRule withObservedVersion(long observedVersion) {
        return new ExpiryRule(message.toBuilder().setObservedVersion(Database.checkVersion(observedVersion)));
    }

    /** Like {@link #withObservedVersion(long)}, and also accepted if a move has repeated that version. See {@link ReleaseEstimate#importId}. */
    public ExpiryRule withObservedVersion(long observedVersion, long importId) {
        return new ExpiryRule(
                withObservedVersion(observedVersion).message.toBuilder().setObservedImportId(importId));
    }

    /** Returns a rule that selects no more than {@code estimate} counted, whatever has been committed since. */
    public ExpiryRule limitTo(ReleaseEstimate estimate) {
        ExpireVersions.Builder limited =
                message.toBuilder().setMaxHorizon(estimate.horizon()).setObservedImportId(estimate.importId());
        estimate.observedVersion().ifPresent(limited::setObservedVersion);
        return new ExpiryRule(limited);
    }

    ExpireVersions toMessage() {
        return message;
    }

    EstimateRelease.Builder toEstimate() {
        return EstimateRelease.newBuilder().setExpiry(message);
    }
}
