package io.varve.bench.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.bench.isolation.ClosedLoopFlooder.Tenant;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.scale.Calls;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.ConnectionString;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.TableChange;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Calls that cost a node much more than they cost their sender. Each method is a {@link ClosedLoopFlooder.Setup}. */
final class CostlyCalls {
    private static final int SETUP_CONCURRENCY = 2000;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long SEARCH_RETRY_MILLIS = 100;
    private static final int METADATA_TABLES_PER_COMMIT = 20;

    private CostlyCalls() {}

    static Supplier<CompletableFuture<Boolean>> prepareListing(Tenant tenant) {
        CommitBuilder commit = tenant.database().newCommit();
        IntStream.range(0, Limits.MAX_PAGE_ENTRIES).forEach(index -> commit.addBlock(LoadSpec.TABLE, new byte[10]));
        Snapshot snapshot = tenant.database().getSnapshot(commit.commit().version());
        return () -> snapshot.listBlocks(LoadSpec.TABLE)
                .toListAsync()
                .thenApply(blocks -> blocks.size() == Limits.MAX_PAGE_ENTRIES);
    }

    static Supplier<CompletableFuture<Boolean>> prepareListingOfDroppedTables(Tenant tenant, int tableCount) {
        Database database = tenant.database();
        Calls.runClosedLoop(tableCount / Limits.MAX_TABLES_PER_COMMIT, 4, batch -> {
            CommitBuilder creation = database.newCommit();
            CommitBuilder drop = database.newCommit();
            for (int index = 0; index < Limits.MAX_TABLES_PER_COMMIT; index++) {
                creation.setTableMetadata(batch + "-" + index, new byte[500]);
                drop.dropTable(batch + "-" + index);
            }
            return creation.commitAsync().thenCompose(created -> drop.commitAsync());
        });
        Snapshot snapshot = database.getSnapshot(database.newCommit()
                .addBlock(LoadSpec.TABLE, new byte[10])
                .commit()
                .version());
        return () -> snapshot.listTables().toListAsync().thenApply(tables -> tables.size() == 1);
    }

    static Supplier<CompletableFuture<Boolean>> prepareReadAfterRestores(Tenant tenant, int restoreCount) {
        Database database = tenant.database();
        byte[] content = generateBytes(10);
        CommitResult first =
                database.newCommit().addBlock(LoadSpec.TABLE, content).commit();
        Calls.runClosedLoop(
                restoreCount,
                SETUP_CONCURRENCY,
                index -> database.newRestore(first.version()).commitAsync());
        Snapshot snapshot = database.getSnapshot();
        return () -> snapshot.readBlockAsync(LoadSpec.TABLE, first.firstBlockId())
                .thenApply(block -> Arrays.equals(block, content));
    }

    static Supplier<CompletableFuture<Boolean>> prepareTruncation(Tenant tenant, int tableCount) {
        Database database = tenant.database();
        byte[] metadata = generateBytes(Limits.MAX_TABLE_METADATA_BYTES);
        List<String> tables =
                IntStream.range(0, tableCount).mapToObj(index -> "t" + index).toList();
        for (List<String> batch : Lists.partition(tables, METADATA_TABLES_PER_COMMIT)) {
            CommitBuilder commit = database.newCommit();
            batch.forEach(table -> commit.setTableMetadata(table, metadata));
            commit.commit();
        }
        AtomicLong version = new AtomicLong(database.getSnapshot().getVersion());
        return () -> {
            CommitBuilder commit = database.newCommit();
            tables.forEach(commit::truncateTable);
            return commit.commitAsync().thenApply(result -> version.getAndSet(result.version()) < result.version());
        };
    }

    static Supplier<CompletableFuture<Boolean>> prepareIncompressibleCommit(Tenant tenant) {
        Database database = tenant.database();
        byte[] content = generateBytes(4 << 20);
        return () -> database.newCommit()
                .addBlock(LoadSpec.TABLE, content)
                .commitAsync()
                .thenCompose(result -> database.getSnapshotAsync()
                        .thenCompose(snapshot -> snapshot.readBlockAsync(LoadSpec.TABLE, result.firstBlockId())))
                .thenApply(block -> Arrays.equals(block, content));
    }

    /** Each block expands from 2 KB to 64 MiB. One commit in eight has 10,000 of them, and the others the most allowed. */
    static Supplier<CompletableFuture<Boolean>> prepareCompressibleCommit(Tenant tenant) {
        NewBlock block = BlockCodec.compressBlock(new byte[Limits.MAX_UNCOMPRESSED_BLOCK_BYTES])
                .build();
        AtomicInteger callCount = new AtomicInteger();
        return () -> {
            boolean isValid = callCount.incrementAndGet() % 8 != 0;
            int blockCount = isValid ? Limits.MAX_UNCOMPRESSED_REQUEST_BYTES / block.getUncompressedSize() : 10_000;
            TableChange.Builder change = TableChange.newBuilder()
                    .setTable(LoadSpec.TABLE)
                    .addAllAddedBlocks(Collections.nCopies(blockCount, block));
            return sendCommit(
                    tenant, Request.newBuilder().setCommit(Commit.newBuilder().addChanges(change)), isValid);
        };
    }

    static Supplier<CompletableFuture<Boolean>> prepareEmptyChanges(Tenant tenant, int byteCount) {
        byte[] change = Commit.newBuilder()
                .addChanges(TableChange.getDefaultInstance())
                .build()
                .toByteArray();
        byte[] commit = new byte[byteCount - byteCount % change.length];
        for (int offset = 0; offset < commit.length; offset += change.length) {
            System.arraycopy(change, 0, commit, offset, change.length);
        }
        // As an unknown field, the commit needs no objects in this process.
        UnknownFieldSet fields = UnknownFieldSet.newBuilder()
                .addField(
                        Request.COMMIT_FIELD_NUMBER,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(UnsafeByteOperations.unsafeWrap(commit))
                                .build())
                .build();
        return () -> sendCommit(tenant, Request.newBuilder().setUnknownFields(fields), /* isValid= */ false);
    }

    /** Searches the status page for the tenant's own database, which follows {@code databaseCount} others. */
    static Supplier<CompletableFuture<Boolean>> prepareDatabaseSearch(Tenant tenant, int databaseCount) {
        String name = tenant.database().getName();
        tenant.deployment().createDatabases(IntStream.range(0, databaseCount).mapToObj(index -> "-" + name + index));
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://"
                        + HealthProbe.listHttpAddresses(tenant.deployment()).get(0) + "/status/databases?prefix="
                        + URLEncoder.encode(name, UTF_8)))
                .timeout(Duration.ofNanos(TIMEOUT_NANOS))
                .build();
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        return () -> client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenCompose(response -> response.statusCode() == 200
                        ? CompletableFuture.completedFuture(response.body().contains(name))
                        : new CompletableFuture<Boolean>().orTimeout(SEARCH_RETRY_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** The result fails, after the delay that a client must keep, if the attempt got no verdict. */
    static CompletableFuture<Boolean> sendCommit(Tenant tenant, Request.Builder request, boolean isValid) {
        return sendAttempt(tenant, request.setRequestId(RequestId.generate().toString()), isValid, TIMEOUT_NANOS);
    }

    /** Like {@link #sendCommit}, for a {@code request} that has its id. */
    static CompletableFuture<Boolean> sendAttempt(
            Tenant tenant, Request.Builder request, boolean isValid, long timeoutNanos) {
        request.getReceiverBuilder()
                .setClusterId(ConnectionString.parse(tenant.deployment().getEndpoints())
                        .clusterId());
        request.setDatabase(tenant.database().getName());
        return tenant.transport()
                .send(tenant.address(), request.build(), timeoutNanos)
                .thenCompose(response -> {
                    if (response.hasReceipt() || Failures.hasCode(response, FailureCode.INVALID_ARGUMENT)) {
                        return CompletableFuture.completedFuture(response.hasReceipt() == isValid);
                    }
                    return new CompletableFuture<Boolean>()
                            .orTimeout(response.getFailure().getRetryDelayMs(), TimeUnit.MILLISECONDS);
                });
    }

    private static byte[] generateBytes(int size) {
        byte[] bytes = new byte[size];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }
}
