package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.format.PolicySummary;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.ListPolicies;
import io.varve.protocol.v1.PolicyDescriptor;
import io.varve.protocol.v1.PolicyPage;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.SetPolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Stores policies in the shard's own log, so that each decision sees exactly the changes that precede it. */
public final class Policies {
    private static final StateFamily<PolicyEntry> POLICIES = new StateFamily<>(Family.POLICIES, PolicyEntry.parser());
    private static final StateFamily<PolicySummary> SUMMARY =
            new StateFamily<>(Family.POLICIES, PolicySummary.parser());
    private static final byte[] SUMMARY_KEY = {0};
    private static final byte[] DATABASE_KEYS = {1};
    private static final byte[] PREFIX_KEYS = {2};

    private Policies() {}

    public static Response setPolicy(Decision decision, Request request) {
        SetPolicy change = request.getSetPolicy();
        byte[] key = encodeKey(
                change.hasDatabasePrefix(),
                change.hasDatabasePrefix() ? change.getDatabasePrefix() : request.getDatabase());
        PolicyEntry previous =
                Objects.requireNonNullElse(POLICIES.get(decision.getView(), key), PolicyEntry.getDefaultInstance());
        PolicyChanges.recordChange(decision, request, key, toMessage(previous));
        CopyState.applyPolicyChange(decision, request.getDatabase(), change);
        if (change.getRemove()) {
            decision.getBatch().delete(Family.POLICIES, key);
        } else {
            POLICIES.put(
                    decision.getBatch(),
                    key,
                    applySettings(
                            previous,
                            change.getSettings(),
                            decision.getWallTime().nodeMillis()));
            updateSummary(decision, change);
        }
        return Response.newBuilder()
                .setReceipt(
                        Databases.newReceipt(request, 0, decision.getWallTime().millis()))
                .build();
    }

    /** Gives {@code name} exactly {@code settings}. Each counts as changed now, so no delayed change overwrites it (R33). */
    static void replacePolicy(Decision decision, String name, PolicySettings settings) {
        byte[] key = encodeKey(false, name);
        PolicyChanges.recordReplacement(decision, key);
        POLICIES.put(
                decision.getBatch(),
                key,
                applySettings(
                        PolicyEntry.getDefaultInstance(),
                        settings,
                        decision.getWallTime().nodeMillis()));
        updateSummary(decision, SetPolicy.getDefaultInstance());
    }

    public static Response listPolicies(Query query, Request request) {
        query.requireWholeLog();
        ListPolicies list = request.getListPolicies();
        byte[] afterKey =
                encodeKey(list.getAfter().getIsPrefix(), list.getAfter().getName());
        PageScan scan =
                new PageScan(query, Family.POLICIES, Keys.getPrefixEnd(afterKey), Keys.getNamesEnd(), list.getLimit());
        PolicyPage.Builder page = PolicyPage.newBuilder();
        while (scan.next()) {
            PolicyDescriptor.Builder policy = PolicyDescriptor.newBuilder()
                    .setName(Keys.decodeName(scan.getKey(), 1))
                    .setIsPrefix(scan.getKey()[0] == PREFIX_KEYS[0])
                    .setSettings(toMessage(POLICIES.parseValue(scan.getValue())));
            scan.addEntry(policy.build(), page::addPolicies);
        }
        return Response.newBuilder()
                .setPolicyPage(page.setHasMore(scan.finishPage()))
                .build();
    }

    /** Returns whether the shard has or had a policy. */
    static boolean hasPolicies(IndexView view) {
        return view.get(Family.POLICIES, SUMMARY_KEY) != null;
    }

    /** Returns each setting from the policy of the database, or else from the longest prefix that has it. A branch has its parent's. */
    static PolicyEntry resolvePolicy(IndexView view, String databaseOrBranch) {
        String name = BranchNames.getDatabase(databaseOrBranch);
        return hasPolicies(view)
                ? overridePolicy(resolvePrefixes(view, name), findOwnPolicy(view, name))
                : PolicyEntry.getDefaultInstance();
    }

    static @Nullable PolicyEntry findOwnPolicy(IndexView view, String name) {
        return POLICIES.get(view, encodeKey(false, name));
    }

    /** Returns the policy that {@code name} has without one of its own. */
    static PolicyEntry resolvePrefixes(IndexView view, String name) {
        PolicySummary summary = SUMMARY.get(view, SUMMARY_KEY);
        PolicyEntry policy = PolicyEntry.getDefaultInstance();
        if (summary == null) {
            return policy;
        }
        byte[] longestKey = encodeKey(true, name);
        for (int prefixLength : summary.getPrefixLengthsList()) {
            int keyLength = PREFIX_KEYS.length + prefixLength + 1;
            if (keyLength <= longestKey.length) {
                byte[] key = Arrays.copyOf(longestKey, keyLength);
                key[keyLength - 1] = 0;
                policy = overridePolicy(policy, POLICIES.get(view, key));
            }
        }
        return policy;
    }

    /** Returns the oldest retained version if the leader must apply the marks that it has, and otherwise zero. */
    static long findMarkHorizon(PolicyEntry policy, DatabaseEntry database) {
        boolean hasRetention = policy.hasRetentionMs() && policy.getRetentionMs() != Long.MAX_VALUE;
        boolean forbidsRewrites = (policy.hasAutoCompaction() && !policy.getAutoCompaction())
                || ReadOnly.refusesCommits(policy, database);
        long horizon = Retention.getHorizon(database);
        return hasRetention
                        && !forbidsRewrites
                        && database.getHasDeletionVectors()
                        && horizon > database.getFirstVersion()
                ? horizon
                : 0;
    }

    /** Returns whether the leader rewrites blocks of the database by itself. */
    static boolean needsCompactor(PolicyEntry policy, DatabaseEntry database) {
        return (policy.getAutoCompaction() && !ReadOnly.refusesCommits(policy, database))
                || findMarkHorizon(policy, database) != 0;
    }

    static PolicySettings toMessage(PolicyEntry policy) {
        PolicySettings.Builder settings = PolicySettings.newBuilder();
        if (policy.hasRetentionMs()) {
            settings.setRetentionMs(policy.getRetentionMs());
        }
        if (policy.hasAutoCompaction()) {
            settings.setAutoCompaction(policy.getAutoCompaction());
        }
        if (policy.hasMaxBytes()) {
            settings.setMaxBytes(policy.getMaxBytes());
        }
        if (policy.hasMaxCommitRate()) {
            settings.setMaxCommitRate(policy.getMaxCommitRate());
        }
        if (policy.hasReadOnly()) {
            settings.setReadOnly(policy.getReadOnly());
        }
        return settings.build();
    }

    private static PolicyEntry applySettings(PolicyEntry previous, PolicySettings settings, long nowMillis) {
        PolicyEntry.Builder policy = previous.toBuilder();
        if (settings.hasRetentionMs()) {
            policy.setRetentionMs(settings.getRetentionMs()).setRetentionChangeTimeMs(nowMillis);
        }
        if (settings.hasAutoCompaction()) {
            policy.setAutoCompaction(settings.getAutoCompaction());
        }
        if (settings.hasMaxBytes()) {
            policy.setMaxBytes(settings.getMaxBytes());
        }
        if (settings.hasMaxCommitRate()) {
            policy.setMaxCommitRate(settings.getMaxCommitRate());
        }
        if (settings.hasReadOnly()) {
            policy.setReadOnly(settings.getReadOnly());
        }
        return policy.build();
    }

    private static PolicyEntry overridePolicy(PolicyEntry base, @Nullable PolicyEntry override) {
        return override == null ? base : base.toBuilder().mergeFrom(override).build();
    }

    private static void updateSummary(Decision decision, SetPolicy change) {
        PolicySummary previous = SUMMARY.get(decision.getView(), SUMMARY_KEY);
        Set<Integer> prefixLengths = new TreeSet<>(previous == null ? List.of() : previous.getPrefixLengthsList());
        if (change.hasDatabasePrefix()) {
            prefixLengths.add(change.getDatabasePrefixBytes().size());
        }
        SUMMARY.put(
                decision.getBatch(),
                SUMMARY_KEY,
                PolicySummary.newBuilder().addAllPrefixLengths(prefixLengths).build());
    }

    private static byte[] encodeKey(boolean isPrefix, String name) {
        return Keys.append(isPrefix ? PREFIX_KEYS : DATABASE_KEYS, name);
    }
}
