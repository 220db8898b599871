package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.PolicyDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Changes and lists policies. Each call blocks, and requires the admin permission on all databases.
 *
 * <p>A change first reads the log position of its shard. If another call then changes one of its settings before it applies, it throws
 * {@link VersionConflictException}. {@link #withLogPositions} extends that check back to an earlier read.
 */
public final class ClusterPolicies {
    private final VarveClient client;
    /** By shard. Empty if each change reads its own. */
    private final List<Long> logPositions;

    ClusterPolicies(VarveClient client, List<Long> logPositions) {
        this.client = client;
        this.logPositions = List.copyOf(logPositions);
    }

    /** Returns the log position of each shard. They include every change that was acknowledged before this call. */
    public List<Long> readLogPositions() {
        return readLogPositions(selectShardHandles());
    }

    /**
     * Returns a handle whose changes throw {@link VersionConflictException} if they would alter a setting that was changed after
     * {@link #readLogPositions} returned {@code logPositions}.
     */
    public ClusterPolicies withLogPositions(List<Long> logPositions) {
        int shardCount = client.getClusterStatus().shards().size();
        checkArgument(
                logPositions.size() == shardCount,
                "Got %s log positions; expected one for each of the %s shards",
                logPositions.size(),
                shardCount);
        checkArgument(Collections.min(logPositions) >= 0, "Log position %s is negative", Collections.min(logPositions));
        return new ClusterPolicies(client, logPositions);
    }

    /** Changes the settings that {@code policy} has, and keeps the others. The policy outlives a drop of the database. */
    public void setPolicy(String database, Policy policy) {
        changeDatabase(database, SetPolicy.newBuilder().setSettings(policy.toMessage()));
    }

    /**
     * Like {@link #setPolicy}, but it can also make a copy writable that lacks the final version of its source. The source's later commits
     * can then never be added, and their jobs can apply again here.
     */
    public void forceSetPolicy(String database, Policy policy) {
        changeDatabase(
                database, SetPolicy.newBuilder().setSettings(policy.toMessage()).setForce(true));
    }

    /** Removes the policy of {@code database}, if it has one. The policies of its prefixes then apply. */
    public void removePolicy(String database) {
        changeDatabase(database, SetPolicy.newBuilder().setRemove(true));
    }

    /**
     * Like {@link #setPolicy}, for all present and future databases whose names start with {@code prefix}. Every shard
     * stores a copy. After an {@link UncertainOutcomeException} only some may have the change, so repeat the call.
     */
    public void setPrefixPolicy(String prefix, Policy policy) {
        changeAllShards(SetPolicy.newBuilder()
                .setDatabasePrefix(prefix)
                .setSettings(policy.toMessage())
                .build());
    }

    public void removePrefixPolicy(String prefix) {
        changeAllShards(
                SetPolicy.newBuilder().setDatabasePrefix(prefix).setRemove(true).build());
    }

    /** Returns all policies in name order. */
    public List<PolicyInfo> listPolicies() {
        List<Database> shards = selectShardHandles();
        Map<PolicyDescriptor, Long> copyCounts = Listing.readConcurrently(shards.stream()
                        .map(shard ->
                                new Listing<>(PageSources.listPolicies(shard, PolicyDescriptor.getDefaultInstance())))
                        .toList())
                .stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(policy -> policy, Collectors.counting()));
        List<PolicyInfo> policies = new ArrayList<>();
        copyCounts.forEach((policy, copyCount) -> policies.add(new PolicyInfo(
                policy.getName(),
                policy.getIsPrefix(),
                Policy.fromMessage(policy.getSettings()),
                !policy.getIsPrefix() || copyCount == shards.size())));
        policies.sort(Comparator.comparing(PolicyInfo::name).thenComparing(PolicyInfo::isPrefix));
        return policies;
    }

    private void changeDatabase(String database, SetPolicy.Builder change) {
        Request.Builder request = Request.newBuilder().setSetPolicy(change);
        if (!logPositions.isEmpty()) {
            request.setLogPosition(logPositions.get(Requests.getShard(database, logPositions.size())));
        }
        client.getDatabase(database)
                .startMutation(request, CommitResult::fromResponse)
                .awaitResult();
    }

    private void changeAllShards(SetPolicy change) {
        List<Database> shards = selectShardHandles();
        // R33: a position that is read after a stall at an earlier shard would include the changes during that stall.
        List<Long> positions = logPositions.isEmpty() ? readLogPositions(shards) : logPositions;
        IntFunction<Call<CommitResult>> sender = shard -> shards.get(shard)
                .startMutation(
                        Request.newBuilder().setSetPolicy(change).setLogPosition(positions.get(shard)),
                        CommitResult::fromResponse);
        // The first shard goes alone, so that its request id tells whether the call had any effect (P3).
        RequestId appliedId;
        try {
            appliedId = RequestId.parse(sender.apply(0).awaitResult().requestId());
        } catch (UncertainOutcomeException e) {
            throw createPartialChangeError(shards, 0, e.request(), e);
        }
        List<Call<CommitResult>> calls =
                IntStream.range(1, shards.size()).mapToObj(sender).toList();
        List<VarveException> errors = new ArrayList<>();
        for (Call<CommitResult> call : calls) {
            try {
                call.awaitResult();
            } catch (VarveException e) {
                errors.add(e);
            }
        }
        if (!errors.isEmpty()) {
            throw createPartialChangeError(
                    shards, shards.size() - errors.size(), RequestIdentity.ofRequestId(appliedId), errors.get(0));
        }
    }

    private static List<Long> readLogPositions(List<Database> shards) {
        List<Call<Long>> reads = shards.stream()
                .map(shard -> shard.startRead(
                        Request.newBuilder()
                                .setGetLogPosition(GetLogPosition.newBuilder().setConfirmed(true)),
                        response -> response.getLogStatus().getLogPosition()))
                .toList();
        return reads.stream().map(Call::awaitResult).toList();
    }

    private static VarveException createPartialChangeError(
            List<Database> shards, int confirmedCount, RequestIdentity firstRequest, VarveException cause) {
        String message = "Only %d of %d shards confirmed the policy change, so repeat it. %s"
                .formatted(confirmedCount, shards.size(), cause.getMessage());
        return Exceptions.forMutation(
                shards.get(0).getName(),
                () -> firstRequest,
                OutcomeClassifier.reportUncertain(
                                Failures.newFailure(cause.getCode(), message).build())
                        .getFailure());
    }

    /** Returns, for each shard, the handle of a name that hashes to it, because routing and the ledger work by name. */
    private List<Database> selectShardHandles() {
        int shardCount = client.getClusterStatus().shards().size();
        Map<Integer, Database> handles = new TreeMap<>();
        for (int index = 0; handles.size() < shardCount; index++) {
            String name = "policies-" + index;
            handles.putIfAbsent(Requests.getShard(name, shardCount), client.getDatabase(name));
        }
        return List.copyOf(handles.values());
    }
}
