package io.varve.bench.load;

import io.varve.bench.load.LoggedOperation.Kind;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.report.Report;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.table.Table;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests through the public client, with its default timeouts and limits. */
public final class ClientDriver implements Driver {
    private final List<VarveClient> clients;

    /** By client and database. */
    private final Database[][] databases;

    private final Map<Database, Table> tables = new ConcurrentHashMap<>();
    private final Traffic traffic;
    private final int firstConditionalIndex;

    /** By database, the highest version that any reply has shown to this worker. */
    private final AtomicLongArray knownVersions;

    /** By database, a live block that this worker added, or 0. */
    private final AtomicLongArray removableBlockIds;

    /** Replacements that found no block to remove pass to later commits, which keeps their share. */
    private final Semaphore dueReplacements = new Semaphore(0);

    /** Tracked only for uncached reads. */
    private final @Nullable Set<BlockKey> removedBlocks;

    private final LossyTransport.Selection losses;

    private record BlockKey(int databaseIndex, long blockId) {}

    private ClientDriver(String endpoints, LoadSpec spec, Environment environment) {
        traffic = spec.traffic();
        int count = spec.traffic().databaseCount();
        Traffic.Stress stress = spec.traffic().stress();
        removedBlocks = stress.uncachedReadsPerSecond() > 0 ? ConcurrentHashMap.newKeySet() : null;
        losses = new LossyTransport.Selection(stress.lostShare());
        clients = Stream.generate(() -> connectClient(endpoints, environment, stress.lostShare() > 0 ? losses : null))
                .limit(spec.clientsPerWorker())
                .toList();
        databases = clients.stream()
                .map(client -> IntStream.range(0, count)
                        .mapToObj(spec::getDatabaseName)
                        .map(client::getDatabase)
                        .toArray(Database[]::new))
                .toArray(Database[][]::new);
        int firstQuietIndex = count == 1 ? 0 : new DatabaseDistribution(count).getFirstQuietIndex();
        firstConditionalIndex = spec.traffic().expectsVersions() ? firstQuietIndex : count;
        knownVersions = new AtomicLongArray(count);
        removableBlockIds = new AtomicLongArray(count);
    }

    public static void main(String[] arguments) throws IOException {
        // Each client has its own connections. With its own threads too, 10,000 would exceed a machine's process ids.
        Environment environment =
                new SystemEnvironment("varve-client", 1, Runtime.getRuntime().availableProcessors());
        Worker.runProcess((endpoints, spec) -> new ClientDriver(endpoints, spec, environment));
    }

    private static VarveClient connectClient(
            String endpoints, Environment environment, LossyTransport.@Nullable Selection losses) {
        // The callbacks only write a log record, so they need no thread of their own.
        VarveClient.Builder builder = VarveClient.builder()
                .endpoints(endpoints)
                .credentials(Credentials.fromEnvironment())
                .environment(environment)
                .callbackExecutor(Runnable::run);
        if (losses != null) {
            builder.transport(new LossyTransport(GrpcTransport.forClient(Credentials.fromEnvironment()), losses));
        }
        VarveClient client = builder.build();
        client.getClusterStatus();
        return client;
    }

    @Override
    public CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content) {
        int index = commit.getDatabaseIndex();
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String key = commit.isKeyed() ? new UUID(random.nextLong(), random.nextLong()).toString() : null;
        if (traffic.stress().appendsRows()) {
            byte[] spans = SpanRows.roundToWholeRows(content);
            commit.setContent(spans);
            losses.sampleCommit(commit);
            Table table = tables.computeIfAbsent(
                    selectDatabaseHandle(index), database -> new Table(database, LoadSpec.TABLE));
            return recordCommit(
                    commit,
                    table.appendAsync(SpanRows.convertToRows(spans), WriteOptions.DEFAULT.withIdempotencyKey(key)));
        }
        CommitBuilder builder = selectDatabaseHandle(index).newCommit().addBlock(LoadSpec.TABLE, content);
        if (key != null) {
            builder.idempotencyKey(key);
        }
        if (index >= firstConditionalIndex) {
            commit.setExpectedVersion(knownVersions.get(index));
            builder.expectVersion(commit.getExpectedVersion());
        }
        commit.setRemovedBlockId(takeBlockToRemove(commit));
        if (commit.getRemovedBlockId() != 0) {
            builder.removeBlock(LoadSpec.TABLE, commit.getRemovedBlockId());
            if (removedBlocks != null) {
                removedBlocks.add(new BlockKey(index, commit.getRemovedBlockId()));
            }
        }
        losses.sampleCommit(commit);
        return recordCommit(commit, builder.commitAsync());
    }

    private CompletableFuture<Result> recordCommit(LoggedOperation commit, CompletableFuture<CommitResult> call) {
        int index = commit.getDatabaseIndex();
        return call.handle((receipt, error) -> {
            if (error == null) {
                commit.setReceipt(receipt.version(), receipt.firstBlockId());
                observeVersion(index, receipt.version());
                removableBlockIds.set(index, receipt.firstBlockId());
                return Result.SUCCEEDED;
            }
            if (Futures.unwrapCause(error) instanceof VersionConflictException conflict) {
                observeVersion(index, conflict.getCurrentVersion());
                return Result.CONFLICT;
            }
            throw new CompletionException(Futures.unwrapCause(error));
        });
    }

    @Override
    public CompletableFuture<Result> sendRead(LoggedOperation read, @Nullable LoggedOperation commit) {
        if (read.getKind() == Kind.UNCACHED_READ && commit != null) {
            return readAtLatestVersion(commit);
        }
        int index = read.getDatabaseIndex();
        if (read.getKind() == Kind.BLOCK_READ && commit != null) {
            return selectDatabaseHandle(index)
                    .getSnapshotAsync(commit.getVersion())
                    .thenCompose(snapshot -> snapshot.readBlockAsync(LoadSpec.TABLE, commit.getBlockId()))
                    .thenApply(content ->
                            commit.hasContent(traffic.decodeBlock(content)) ? Result.SUCCEEDED : Result.INCORRECT);
        }
        read.setKind(Kind.LATEST_VERSION_READ);
        long minVersion = knownVersions.get(index);
        return selectDatabaseHandle(index).getSnapshotAsync().thenApply(snapshot -> {
            observeVersion(index, snapshot.getVersion());
            return snapshot.getVersion() >= minVersion ? Result.SUCCEEDED : Result.INCORRECT;
        });
    }

    @Override
    public boolean isBlockRemoved(LoggedOperation commit) {
        return removedBlocks != null
                && removedBlocks.contains(new BlockKey(commit.getDatabaseIndex(), commit.getBlockId()));
    }

    @Override
    public Report finishRun(OperationLog log) {
        clients.forEach(VarveClient::close);
        return new Report();
    }

    /** The block may be absent only if this worker has asked to remove it meanwhile. */
    private CompletableFuture<Result> readAtLatestVersion(LoggedOperation commit) {
        return selectDatabaseHandle(commit.getDatabaseIndex())
                .getSnapshotAsync()
                .thenCompose(snapshot -> snapshot.readBlockAsync(LoadSpec.TABLE, commit.getBlockId()))
                .handle((content, error) -> {
                    if (error != null && !(Futures.unwrapCause(error) instanceof NotFoundException)) {
                        throw new CompletionException(Futures.unwrapCause(error));
                    }
                    boolean isCorrect =
                            error == null ? commit.hasContent(traffic.decodeBlock(content)) : isBlockRemoved(commit);
                    return isCorrect ? Result.SUCCEEDED : Result.INCORRECT;
                });
    }

    private Database selectDatabaseHandle(int databaseIndex) {
        return databases[ThreadLocalRandom.current().nextInt(databases.length)][databaseIndex];
    }

    private long takeBlockToRemove(LoggedOperation commit) {
        if (!commit.isReplacing() && !dueReplacements.tryAcquire()) {
            return 0;
        }
        long blockId = removableBlockIds.getAndSet(commit.getDatabaseIndex(), 0);
        if (blockId == 0) {
            dueReplacements.release();
        }
        return blockId;
    }

    private void observeVersion(int databaseIndex, long version) {
        knownVersions.accumulateAndGet(databaseIndex, version, Math::max);
    }
}
