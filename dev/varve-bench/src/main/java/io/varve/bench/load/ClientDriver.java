package io.varve.bench.load;

import io.varve.bench.load.LoggedOperation.Kind;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.profile.CommitProfile;
import io.varve.bench.report.Report;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.simulator.BodySampling;
import io.varve.table.Table;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests through the public client, with its default timeouts and limits. */
public final class ClientDriver implements Driver {
    /** With discarded bodies, an older block may be unreadable. */
    private static final long MAX_KEPT_AGE_MICROS = TimeUnit.MICROSECONDS.convert(BodySampling.DEFAULT_DELAY) / 2;

    private final List<VarveClient> clients;
    private final List<String> databaseNames;

    /** By database. A table remembers its schema, so it stays with one client. */
    private final Map<Integer, Table> tables = new ConcurrentHashMap<>();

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

    /** Tracked only if blocks have a lifetime. Compaction replaces those of a typed table, so workers cannot remove them. */
    private final @Nullable LiveBlocks liveBlocks;

    private final LossyTransport.Selection losses;
    private final @Nullable CommitTracer tracer;

    private record BlockKey(int databaseIndex, long blockId) {}

    private ClientDriver(String endpoints, LoadSpec spec, Environment environment, @Nullable CommitTracer tracer) {
        traffic = spec.traffic();
        this.tracer = tracer;
        int count = spec.traffic().databaseCount();
        Traffic.Stress stress = spec.traffic().stress();
        removedBlocks = stress.uncachedReadsPerSecond() > 0 ? ConcurrentHashMap.newKeySet() : null;
        losses = new LossyTransport.Selection(stress.lostShare());
        liveBlocks = traffic.lifecycle().blockLifetimeSeconds() > 0 && !stress.appendsRows()
                ? new LiveBlocks(traffic, spec.workerCount())
                : null;
        // Callbacks that only write a log record need no thread. Decompressing large reads on the event loop would
        // delay commits.
        Executor callbacks =
                traffic.lifecycle().equals(Lifecycle.NONE) ? Runnable::run : Executors.newCachedThreadPool();
        clients = Stream.generate(() -> connectClient(endpoints, environment, callbacks))
                .limit(spec.clientsPerWorker())
                .toList();
        databaseNames =
                IntStream.range(0, count).mapToObj(spec::getDatabaseName).toList();
        int firstQuietIndex = count == 1 ? 0 : new DatabaseDistribution(count).getFirstQuietIndex();
        firstConditionalIndex = spec.traffic().expectsVersions() ? firstQuietIndex : count;
        knownVersions = new AtomicLongArray(traffic.computeBaseVersions());
        removableBlockIds = new AtomicLongArray(count);
    }

    /** With the arguments DIRECTORY and END_MICROS, the worker writes a {@link CommitProfile} of the window up to that time. */
    public static void main(String[] arguments) throws IOException {
        // Each client has its own connections. With its own threads too, 10,000 would exceed a machine's process ids.
        Environment environment =
                new SystemEnvironment("varve-client", 1, Runtime.getRuntime().availableProcessors());
        Worker.runProcess((endpoints, spec) -> new ClientDriver(
                endpoints, spec, environment, arguments.length == 0 ? null : createTracer(spec, arguments)));
    }

    private static CommitTracer createTracer(LoadSpec spec, String[] arguments) {
        return new CommitTracer(
                new Window(spec.window().startMicros(), Long.parseLong(arguments[1])),
                Path.of(arguments[0], "worker-" + ProcessHandle.current().pid() + CommitProfile.FILE_SUFFIX));
    }

    private VarveClient connectClient(String endpoints, Environment environment, Executor callbacks) {
        VarveClient.Builder builder = VarveClient.builder()
                .endpoints(endpoints)
                .credentials(Credentials.fromEnvironment())
                .environment(environment)
                .callbackExecutor(callbacks);
        boolean isLossy = traffic.stress().lostShare() > 0;
        if (isLossy || tracer != null) {
            Transport transport = GrpcTransport.forClient(Credentials.fromEnvironment());
            transport = isLossy ? new LossyTransport(transport, losses) : transport;
            builder.transport(tracer == null ? transport : tracer.wrapTransport(transport));
        }
        VarveClient client = builder.build();
        client.getClusterStatus();
        return client;
    }

    @Override
    public CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content) {
        return traffic.stress().appendsRows()
                ? appendRows(commit, SpanRows.roundToWholeRows(content))
                : commitBlock(commit, newCommit(commit).addBlock(LoadSpec.TABLE, content));
    }

    @Override
    public CompletableFuture<Result> sendCompressedCommit(LoggedOperation commit, byte[] content, byte[] frame) {
        return commitBlock(commit, newCommit(commit).addBlock(LoadSpec.TABLE, content, new byte[0], unused -> frame));
    }

    private CompletableFuture<Result> appendRows(LoggedOperation commit, byte[] spans) {
        commit.setContentHash(SpanRows.sumRowHashes(spans));
        losses.sampleCommit(commit);
        Table table = tables.computeIfAbsent(
                commit.getDatabaseIndex(), index -> new Table(selectDatabaseHandle(index), LoadSpec.TABLE));
        WriteOptions options = WriteOptions.DEFAULT.withIdempotencyKey(commit.isKeyed() ? createKey() : null);
        return recordCommit(commit, table.appendAsync(SpanRows.convertToRows(spans), options));
    }

    private CommitBuilder newCommit(LoggedOperation commit) {
        if (tracer != null) {
            tracer.startCommit(commit);
        }
        CommitBuilder builder = selectDatabaseHandle(commit.getDatabaseIndex()).newCommit();
        return commit.isKeyed() ? builder.idempotencyKey(createKey()) : builder;
    }

    /** Returns a random idempotency key. */
    public static String createKey() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private CompletableFuture<Result> commitBlock(LoggedOperation commit, CommitBuilder builder) {
        int index = commit.getDatabaseIndex();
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
            if (tracer != null) {
                tracer.finishCommit(commit, error);
            }
            if (error == null) {
                commit.setReceipt(receipt.version(), receipt.firstBlockId());
                observeVersion(index, receipt.version());
                removableBlockIds.set(index, receipt.firstBlockId());
                if (liveBlocks != null) {
                    liveBlocks.addBlock(commit);
                }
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
        int index = read.getDatabaseIndex();
        LoggedOperation liveCommit =
                read.getKind() == Kind.LIVE_BLOCK_READ && liveBlocks != null ? liveBlocks.drawCommit(index) : null;
        if (liveCommit != null) {
            return readAtLatestVersion(read, liveCommit);
        }
        if (commit != null && read.getKind() != Kind.LATEST_VERSION_READ && isBodyKept(read, commit)) {
            return read.getKind() == Kind.UNCACHED_READ
                    ? readAtLatestVersion(read, commit)
                    : selectDatabaseHandle(commit.getDatabaseIndex())
                            .getSnapshotAsync(commit.getVersion())
                            .thenCompose(snapshot -> snapshot.readBlockAsync(LoadSpec.TABLE, commit.getBlockId()))
                            .thenApply(content -> checkContent(read, commit, content));
        }
        read.setKind(Kind.LATEST_VERSION_READ);
        long minVersion = knownVersions.get(index);
        return selectDatabaseHandle(index).getSnapshotAsync().thenApply(snapshot -> {
            observeVersion(index, snapshot.getVersion());
            read.setObservedVersion(snapshot.getVersion());
            return snapshot.getVersion() >= minVersion ? Result.SUCCEEDED : Result.INCORRECT;
        });
    }

    @Override
    public boolean isBlockRemoved(LoggedOperation commit) {
        return removedBlocks != null
                && removedBlocks.contains(new BlockKey(commit.getDatabaseIndex(), commit.getBlockId()));
    }

    @Override
    public void reportProgress(OperationLog log) {
        if (tracer != null) {
            tracer.writeProfile(log, /* isFinal= */ false);
        }
    }

    @Override
    public Report finishRun(OperationLog log) {
        if (tracer != null) {
            tracer.writeProfile(log, /* isFinal= */ true);
        }
        clients.forEach(VarveClient::close);
        return new Report();
    }

    private boolean isBodyKept(LoggedOperation read, LoggedOperation commit) {
        return !traffic.payload().discardsBodies()
                || read.getScheduledMicros() - commit.getScheduledMicros() < MAX_KEPT_AGE_MICROS;
    }

    private Result checkContent(LoggedOperation read, LoggedOperation commit, byte[] content) {
        read.setReadBytes(commit.getNominalBytes());
        return traffic.hashBlock(content) == commit.getContentHash() ? Result.SUCCEEDED : Result.INCORRECT;
    }

    /** The block may be absent only if this worker has asked to remove it meanwhile. */
    private CompletableFuture<Result> readAtLatestVersion(LoggedOperation read, LoggedOperation commit) {
        return selectDatabaseHandle(commit.getDatabaseIndex())
                .getSnapshotAsync()
                .thenCompose(snapshot -> snapshot.readBlockAsync(LoadSpec.TABLE, commit.getBlockId()))
                .handle((content, error) -> {
                    if (error == null) {
                        return checkContent(read, commit, content);
                    }
                    if (!(Futures.unwrapCause(error) instanceof NotFoundException)) {
                        throw new CompletionException(Futures.unwrapCause(error));
                    }
                    boolean isRemoved = liveBlocks == null ? isBlockRemoved(commit) : !liveBlocks.containsBlock(commit);
                    return isRemoved ? Result.SUCCEEDED : Result.INCORRECT;
                });
    }

    private Database selectDatabaseHandle(int databaseIndex) {
        return clients.get(ThreadLocalRandom.current().nextInt(clients.size()))
                .getDatabase(databaseNames.get(databaseIndex));
    }

    private long takeBlockToRemove(LoggedOperation commit) {
        if (liveBlocks != null) {
            return liveBlocks.takeOldestBlock(commit.getDatabaseIndex());
        }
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
