package io.varve.engine.catalog;

import io.varve.engine.format.PolicyEntry;
import io.varve.engine.state.Decision;
import io.varve.protocol.v1.PolicySettings;
import java.util.Objects;

/** Keeps this cluster's prefixes from replacing the policy that a database from a backup had in its source. */
final class CopiedPolicies {
    /** The value of a retention or a quota that sets no limit. */
    private static final long UNLIMITED = Long.MAX_VALUE;

    private CopiedPolicies() {}

    static long getRetentionMillis(PolicyEntry policy) {
        return policy.hasRetentionMs() ? policy.getRetentionMs() : UNLIMITED;
    }

    /** Gives the moved database {@code name} the policy {@code source}, read-only. A setting that it lacks is turned off if a prefix has it. */
    static void adoptPolicy(Decision decision, String name, PolicyEntry source) {
        PolicyEntry prefixes = Policies.resolvePrefixes(decision.getView(), name);
        PolicySettings.Builder settings = PolicySettings.newBuilder();
        if (prefixes.hasRetentionMs()) {
            settings.setRetentionMs(UNLIMITED);
        }
        if (prefixes.hasMaxBytes()) {
            settings.setMaxBytes(UNLIMITED);
        }
        if (prefixes.hasMaxCommitRate()) {
            settings.setMaxCommitRate(UNLIMITED);
        }
        // Unlike an absent setting, `off` would also stop the rewrites by which a retention erases marked rows.
        if (prefixes.getAutoCompaction() && getRetentionMillis(source) == UNLIMITED) {
            settings.setAutoCompaction(false);
        }
        Policies.replacePolicy(
                decision,
                name,
                settings.mergeFrom(Policies.toMessage(source)).setReadOnly(true).build());
    }

    /** Gives the restored database {@code name} the retention of its source if that of a prefix is shorter, unless it has its own. */
    static void keepRetention(Decision decision, String name, long sourceMillis) {
        PolicyEntry own = Objects.requireNonNullElse(
                Policies.findOwnPolicy(decision.getView(), name), PolicyEntry.getDefaultInstance());
        if (!own.hasRetentionMs()
                && getRetentionMillis(Policies.resolvePrefixes(decision.getView(), name)) < sourceMillis) {
            Policies.replacePolicy(
                    decision,
                    name,
                    Policies.toMessage(own).toBuilder()
                            .setRetentionMs(sourceMillis)
                            .build());
        }
    }
}
