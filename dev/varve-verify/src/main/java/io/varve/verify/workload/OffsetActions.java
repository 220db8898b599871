package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.verify.history.ClientCall.OffsetEdit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stream consumers, which commit blocks together with an offset. */
final class OffsetActions {
    /** One name is a prefix of the other, which a lookup must not confuse. */
    private static final List<String> OFFSETS = List.of("topic/1", "topic/10");

    private OffsetActions() {}

    /** Two consumers, as after a rebalance, commit batches of different sizes from one offset. */
    static CompletableFuture<?> consumeBatch(Tenant tenant) {
        String name = tenant.worker.selectFrom(OFFSETS);
        return continueIfPresent(
                tenant.openLatest(),
                snapshot -> continueIfPresent(
                        tenant.reader.readOffset(snapshot, name),
                        value -> tenant.worker.runRace(
                                () -> commitBatch(tenant, name, value), () -> commitBatch(tenant, name, value))));
    }

    private static CompletableFuture<?> commitBatch(Tenant tenant, String name, long expectedValue) {
        long value = tenant.random.nextInt(20) == 0 ? 0 : expectedValue + tenant.random.nextInt(1, 4);
        OffsetEdit edit = new OffsetEdit(name, expectedValue, value);
        if (tenant.random.nextInt(4) > 0) {
            return tenant.sendCommit(CommitActions.createPlan(tenant)
                    .addRandomBlocks(tenant.random)
                    .editOffset(edit));
        }
        return continueIfPresent(
                StagedImport.beginImport(tenant, tenant.worker.options.lease(), ""),
                owner -> ImportActions.releaseAfter(
                        owner, owner.stageBlocks(3).thenCompose(unused -> owner.commitWithOffset(edit))));
    }
}
