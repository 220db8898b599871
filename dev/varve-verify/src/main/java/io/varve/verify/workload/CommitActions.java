package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.BlockInfo;
import io.varve.protocol.RequestId;
import io.varve.verify.history.RecordingReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Writes that are sent once, under an id that the client library generates. */
final class CommitActions {
    private static final int MAX_REPLACED_BLOCK_COUNT = 40;

    private CommitActions() {}

    static CompletableFuture<?> appendBlocks(Tenant tenant) {
        return tenant.sendCommit(createPlan(tenant).addRandomBlocks(tenant.random));
    }

    static CompletableFuture<?> appendLargeBlock(Tenant tenant) {
        byte[] content = CommitPlan.generateContent(tenant.random, tenant.worker.options.largeBlockBytes());
        CommitPlan plan = createPlan(tenant)
                .editTable(
                        selectTable(tenant),
                        List.of(content, CommitPlan.generateContent(tenant.random)),
                        List.of(),
                        false);
        // A refused commit leaves an uploaded object that must be reclaimed.
        return tenant.sendCommit(tenant.random.nextBoolean() ? plan : addPrecondition(tenant, plan));
    }

    static CompletableFuture<?> commitConditionally(Tenant tenant) {
        return continueIfPresent(
                tenant.openLatest(),
                snapshot -> tenant.sendCommit(
                        addPrecondition(tenant, createPlan(tenant).addRandomBlocks(tenant.random))));
    }

    /** Replaces consecutive blocks by one, as compaction does, or only removes them. Workers race for the same blocks. */
    static CompletableFuture<?> replaceBlocks(Tenant tenant) {
        return runOnListedTable(tenant, listing -> {
            List<Long> removed = selectRemovedBlocks(tenant, listing);
            List<byte[]> added = removed.isEmpty() || tenant.random.nextBoolean()
                    ? List.of(CommitPlan.generateContent(tenant.random))
                    : List.of();
            CommitPlan plan = createPlan(tenant).editTable(listing.table(), added, removed, false);
            return tenant.sendCommit(
                    tenant.random.nextBoolean() ? plan : plan.expectMetadata(listing.metadata(), null));
        });
    }

    /** Appends under the metadata that it read, as an import does, or replaces it, as adding a column does. */
    static CompletableFuture<?> commitWithMetadata(Tenant tenant) {
        return runOnListedTable(
                tenant,
                listing -> tenant.worker.runRace(
                        () -> tenant.sendCommit(createPlan(tenant)
                                .editTable(
                                        listing.table(),
                                        List.of(CommitPlan.generateContent(tenant.random)),
                                        List.of(),
                                        false)
                                .expectMetadata(listing.metadata(), null)),
                        () -> tenant.sendCommit(createPlan(tenant)
                                .editTable(listing.table(), List.of(), List.of(), false)
                                .expectMetadata(listing.metadata(), tenant.worker.generateLabel()))));
    }

    /** Runs {@code action} on a table of the latest version, or appends if that version has no table. */
    static CompletableFuture<?> runOnListedTable(
            Tenant tenant, Function<RecordingReader.TableListing, CompletableFuture<?>> action) {
        return continueIfPresent(
                tenant.openLatest(),
                snapshot -> continueIfPresent(
                        tenant.reader.listContent(snapshot),
                        listings -> listings.isEmpty()
                                ? appendBlocks(tenant)
                                : action.apply(tenant.worker.selectFrom(listings))));
    }

    static List<Long> selectRemovedBlocks(Tenant tenant, RecordingReader.TableListing listing) {
        return listing.blocks().stream()
                .skip(tenant.random.nextInt(3))
                .limit(tenant.random.nextInt(1, MAX_REPLACED_BLOCK_COUNT))
                .map(BlockInfo::getId)
                .toList();
    }

    static CompletableFuture<?> clearTable(Tenant tenant) {
        CommitPlan plan = createPlan(tenant);
        String table = selectTable(tenant);
        return tenant.sendCommit(
                tenant.random.nextBoolean()
                        ? plan.dropTable(table)
                        : plan.editTable(table, List.of(CommitPlan.generateContent(tenant.random)), List.of(), true));
    }

    /** Only every fourth database is ever dropped, so that the others keep all evidence for the final read. */
    static CompletableFuture<?> recreateDatabase(Tenant tenant) {
        Worker worker = tenant.worker;
        RequestId createId = worker.generateRequestId();
        worker.saveRequest(() -> tenant.createDatabase(createId));
        if (tenant.index % 4 != 1) {
            return tenant.createDatabase(createId);
        }
        RequestId dropId = worker.generateRequestId();
        Long observedVersion = tenant.selectObservedVersion();
        return ReadActions.readHistory(tenant)
                .thenCompose(versions -> tenant.dropDatabase(dropId, observedVersion))
                .thenRun(() -> worker.saveRequest(() -> tenant.dropDatabase(dropId, observedVersion)))
                .thenCompose(unused -> tenant.createDatabase(createId));
    }

    static CommitPlan createPlan(Tenant tenant) {
        return new CommitPlan(tenant.worker.generateLabel());
    }

    /** An expected version may lie ahead, so that a refused request would succeed if a re-send executed it again. */
    static CommitPlan addPrecondition(Tenant tenant, CommitPlan plan) {
        long version = tenant.getKnownVersion();
        return switch (tenant.random.nextInt(6)) {
            case 0 -> plan.expectVersion(Math.max(0, version + tenant.random.nextInt(-2, 4)));
            case 1 -> plan.expectVersion(tenant.selectPastVersion(), selectTable(tenant));
            case 2, 3 -> plan.expectVersion(version, selectTable(tenant));
            default -> plan.expectVersion(version);
        };
    }

    static String selectTable(Tenant tenant) {
        return tenant.worker.selectFrom(CommitPlan.TABLES);
    }
}
