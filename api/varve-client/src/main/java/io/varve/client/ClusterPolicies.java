package io.varve.client;

import io.varve.client.internal.call.RunOrigin;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.PolicyDescriptor;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.SetPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Changes and lists policies. Each call blocks, and requires the admin permission on all databases. */
public final class ClusterPolicies {
    private final VarveClient client;

    ClusterPolicies(VarveClient client) {
        this.client = client;
    }

    /** Changes the settings that {@code policy} has, and keeps the others. The policy outlives a drop of the database. */
    public void setPolicy(String database, Policy policy) {
        startChange(
                        client.getDatabase(database),
                        SetPolicy.newBuilder().setSettings(policy.toMessage()).build())
                .awaitResult();
    }

    /** Removes the policy of {@code database}, if it has one. The policies of its prefixes then apply. */
    public void removePolicy(String database) {
        startChange(
                        client.getDatabase(database),
                        SetPolicy.newBuilder().setRemove(true).build())
                .awaitResult();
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

    private void changeAllShards(SetPolicy change) {
        Function<Database, Call<CommitResult>> sender = newSender(change);
        List<Database> shards = selectShardHandles();
        // The first shard goes alone, so that its request id tells whether the call had any effect (P3).
        RequestId appliedId;
        try {
            appliedId =
                    RequestId.parse(sender.apply(shards.get(0)).awaitResult().requestId());
        } catch (UncertainOutcomeException e) {
            throw createPartialChangeError(shards, 0, e.request(), e);
        }
        List<Call<CommitResult>> calls = shards.stream().skip(1).map(sender).toList();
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

    /** Returns a function that sends {@code change} to one shard, as a request that began now (R33). */
    private Function<Database, Call<CommitResult>> newSender(SetPolicy change) {
        Dispatcher dispatcher = client.getDatabase("policies").getDispatcher();
        RunOrigin origin = dispatcher.operations().beginRun("", "");
        long startMillis = dispatcher.environment().currentTimeMillis();
        return shard -> {
            RequestId id =
                    RequestId.generate(startMillis, dispatcher.environment().getRandom());
            Request.Builder request =
                    Request.newBuilder().setRequestId(id.toString()).setSetPolicy(change);
            return CompositeOperation.startCall(
                    shard,
                    () -> RequestIdentity.ofRequestId(id),
                    operation -> operation.sendMutation(request, /* hasCallerId= */ false, origin),
                    CommitResult::fromResponse);
        };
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

    private static Call<CommitResult> startChange(Database database, SetPolicy change) {
        return database.startMutation(Request.newBuilder().setSetPolicy(change), CommitResult::fromResponse);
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
