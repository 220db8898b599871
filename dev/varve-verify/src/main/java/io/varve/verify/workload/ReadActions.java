package io.varve.verify.workload;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.Snapshot;
import java.util.concurrent.CompletableFuture;

/** Reads of the latest version and of old ones. */
final class ReadActions {
    private static final int MAX_VERSION_COUNT = 64;

    private ReadActions() {}

    /** Also creates the database again if the worker that dropped it died first. */
    static CompletableFuture<?> readLatestVersion(Tenant tenant) {
        return tenant.openLatest()
                .thenCompose(snapshot -> snapshot.isPresent()
                        ? CompletableFuture.allOf()
                        : CompletableFuture.allOf(tenant.createDatabase(tenant.worker.generateRequestId())));
    }

    static CompletableFuture<?> readLatestContent(Tenant tenant) {
        return continueIfPresent(tenant.openLatest(), snapshot -> readContent(tenant, snapshot));
    }

    static CompletableFuture<?> readOldContent(Tenant tenant) {
        long version = tenant.selectPastVersion() + tenant.random.nextInt(3);
        return continueIfPresent(tenant.reader.openSnapshot(version), snapshot -> readContent(tenant, snapshot));
    }

    static CompletableFuture<?> readHistory(Tenant tenant) {
        return tenant.reader.listVersions(tenant.selectPastVersion(), tenant.random.nextInt(1, MAX_VERSION_COUNT));
    }

    /** Lists {@code snapshot} and reads one block id of each table. A neighbor of a listed id may have been removed. */
    static CompletableFuture<?> readContent(Tenant tenant, Snapshot snapshot) {
        return continueIfPresent(
                tenant.reader.listContent(snapshot),
                listings -> CompletableFuture.allOf(listings.stream()
                        .filter(listing -> !listing.blocks().isEmpty())
                        .map(listing -> {
                            long blockId =
                                    tenant.worker.selectFrom(listing.blocks()).getId()
                                            + (tenant.random.nextInt(8) == 0 ? 1 : 0);
                            return tenant.reader.readBlock(snapshot, listing.table(), blockId);
                        })
                        .toArray(CompletableFuture<?>[]::new)));
    }
}
