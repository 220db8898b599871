package io.varve.server;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.RejectedException;
import io.varve.client.TableInfo;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.client.VersionExpiredException;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.ShedException;
import io.varve.engine.flow.TenantTask;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardStatus;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.PolicySettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.UsageDescriptor;
import io.varve.server.CompactionQueue.Continuation;
import io.varve.table.CompactionCursor;
import io.varve.table.CompactionStep;
import io.varve.table.ExpiredMarks;
import io.varve.table.TableException;
import io.varve.table.TableValidator;
import io.varve.table.WriteOptions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the typed tables of the databases that a node leads and whose policy asks for it, and applies the marks that a retention has expired. It is an ordinary client, so a run
 * that overlaps with another node's, after a change of leader, is only a conflict. Its CPU time and memory count as the
 * database's own.
 */
final class AutoCompactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AutoCompactor.class);
    private static final long LISTING_DELAY_SECONDS = 2;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final long INITIAL_STEP_BYTES = 2 * TaskClient.PAGE_BYTES;
    private static final String CLOSED_MESSAGE = "The compactor is closed";
    private static final int THREAD_COUNT = 4;
    private static final WriteOptions OPTIONS = WriteOptions.DEFAULT.withMessage("Compact by policy");

    /** A shard's databases with automatic compaction, as of a log position. */
    private record ShardListing(long logPosition, List<DatabaseDescriptor> databases) {}

    private record TableCursors(CompactionCursor compaction, ExpiredMarks marks) {}

    /** What a refusal by the byte quota depends on. */
    private record QuotaState(long storedBytes, PolicySettings policy) {}

    private final Node node;
    private final FlowControl flowControl;
    private final Environment environment;
    private final Duration stepTimeout;
    private final CompactionQueue queue = new CompactionQueue();
    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            1 + THREAD_COUNT,
            new ThreadFactoryBuilder()
                    .setNameFormat("varve-compactor-%d")
                    .setDaemon(true)
                    .build());
    private final Map<Integer, ShardListing> listings = new HashMap<>();
    private volatile Map<String, QuotaState> listedStates = Map.of();
    private volatile Map<String, UsageDescriptor> listedUsages = Map.of();
    /** The databases whose last step the byte quota refused, with their state before it. They wait until that changes. */
    private final Map<String, QuotaState> refusedStates = new ConcurrentHashMap<>();

    /** By database and table. A database runs one step at a time. */
    private final Map<String, Map<String, TableCursors>> cursors = new ConcurrentHashMap<>();

    AutoCompactor(Node node, FlowControl flowControl, Environment environment) {
        this(node, flowControl, environment, STEP_TIMEOUT);
    }

    AutoCompactor(Node node, FlowControl flowControl, Environment environment, Duration stepTimeout) {
        this.stepTimeout = stepTimeout;
        this.environment = environment;
        this.node = node;
        this.flowControl = flowControl;
        executor.scheduleWithFixedDelay(
                this::listDatabases, LISTING_DELAY_SECONDS, LISTING_DELAY_SECONDS, TimeUnit.SECONDS);
        IntStream.range(0, THREAD_COUNT).forEach(index -> executor.execute(() -> runSteps(index % 2 == 0)));
    }

    private void listDatabases() {
        List<Shard> shards = node.getShards();
        for (int index = 0; index < shards.size(); index++) {
            updateListing(index, shards.get(index));
        }
        List<DatabaseDescriptor> databases = listings.values().stream()
                .flatMap(listing -> listing.databases().stream())
                .toList();
        Map<String, QuotaState> states = databases.stream()
                .collect(Collectors.toMap(
                        DatabaseDescriptor::getName,
                        database -> new QuotaState(
                                database.getUsage().getStoredBytes(),
                                database.getUsage().getPolicy())));
        listedStates = states;
        cursors.keySet().retainAll(states.keySet());
        Map<String, UsageDescriptor> usages =
                databases.stream().collect(Collectors.toMap(DatabaseDescriptor::getName, DatabaseDescriptor::getUsage));
        Map<String, UsageDescriptor> previousUsages = listedUsages;
        listedUsages = usages;
        usages.forEach((name, usage) -> {
            UsageDescriptor previous = previousUsages.getOrDefault(name, UsageDescriptor.getDefaultInstance());
            if (usage.getMarkHorizon() > previous.getMarkHorizon()
                    || usage.getFirstUnsharedBlockId() < previous.getFirstUnsharedBlockId()) {
                queue.requestPass(name);
            }
        });
        refusedStates.entrySet().removeIf(refusal -> !refusal.getValue().equals(states.get(refusal.getKey())));
        queue.updateDatabases(databases.stream()
                .filter(database -> !refusedStates.containsKey(database.getName()))
                .collect(Collectors.toMap(
                        DatabaseDescriptor::getName,
                        database -> database.getUsage().getPolicy().getAutoCompaction()
                                ? database.getUsage().getNextBlockId()
                                : 1)));
    }

    private void updateListing(int index, Shard shard) {
        ShardStatus status = shard.getStatus();
        ShardListing previous = listings.remove(index);
        if (!status.isLeader()) {
            return;
        }
        if (previous != null && previous.logPosition() == status.durablePosition()) {
            listings.put(index, previous);
            return;
        }
        List<DatabaseDescriptor> databases = new ArrayList<>();
        ListDatabases.Builder query =
                ListDatabases.newBuilder().setShard(index).setWithUsage(true).setOnlyAutoCompacted(true);
        Response response;
        do {
            response = shard.executeAsLeader(
                            Request.newBuilder().setListDatabases(query).build())
                    .join();
            for (DatabaseDescriptor database : response.getDatabasePage().getDatabasesList()) {
                databases.add(database);
                query.setAfterDatabase(database.getName());
            }
        } while (response.getDatabasePage().getHasMore());
        if (!response.hasFailure()) {
            listings.put(index, new ShardListing(status.durablePosition(), databases));
        }
    }

    private void runSteps(boolean prefersBacklog) {
        try {
            while (!executor.isShutdown()) {
                CompactionQueue.Pass pass = queue.takePass(prefersBacklog);
                queue.finishStep(pass, runStep(pass));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Continuation runStep(CompactionQueue.Pass pass) {
        QuotaState state = listedStates.get(pass.database);
        try {
            Map<String, TableCursors> tableCursors = cursors.computeIfAbsent(pass.database, name -> new HashMap<>());
            if (pass.remainingTables == null) {
                pass.remainingTables = runTask(
                        pass.database,
                        database -> database.getSnapshot().listTables().stream()
                                .filter(table -> TableValidator.isTypedTable(ByteString.copyFrom(table.getMetadata())))
                                .map(TableInfo::getName)
                                .collect(Collectors.toCollection(ArrayDeque::new)));
                tableCursors.keySet().retainAll(Set.copyOf(pass.remainingTables));
            }
            String table = pass.remainingTables.poll();
            if (table != null) {
                CompactionStep step = maintainTable(
                        pass.database,
                        table,
                        tableCursors.computeIfAbsent(
                                table, name -> new TableCursors(new CompactionCursor(), new ExpiredMarks())));
                pass.recordStep(step);
                if (step.hasMore()) {
                    pass.remainingTables.add(table);
                }
            }
            return pass.remainingTables.isEmpty() ? Continuation.FINISHED : Continuation.NEXT_STEP;
        } catch (ShedException
                | UnavailableException
                | UncertainOutcomeException
                | VersionConflictException
                | VersionExpiredException e) {
            // A compaction changes no row, so the next pass is right whether or not this one committed.
            return Continuation.RESTART;
        } catch (RuntimeException | OutOfMemoryError e) {
            if (e instanceof RejectedException refusal && refusal.getCode() == FailureCode.RATE_QUOTA_EXCEEDED) {
                return Continuation.RESTART;
            }
            if (!executor.isShutdown()) {
                LOGGER.warn("Cannot compact database '{}': {}", pass.database, e.toString());
            }
            if (state != null
                    && e instanceof RejectedException refusal
                    && refusal.getCode() == FailureCode.BYTE_QUOTA_EXCEEDED) {
                refusedStates.put(pass.database, state);
                return Continuation.RESTART;
            }
            return Continuation.FINISHED;
        }
    }

    private CompactionStep maintainTable(String name, String table, TableCursors cursor) {
        UsageDescriptor usage = listedUsages.getOrDefault(name, UsageDescriptor.getDefaultInstance());
        CompactionStep none = new CompactionStep(0, 0, false);
        CompactionStep merge = usage.getPolicy().getAutoCompaction()
                ? compactTable(
                        name,
                        table,
                        database ->
                                cursor.compaction().runStep(database, table, usage.getFirstUnsharedBlockId(), OPTIONS))
                : none;
        CompactionStep marks = usage.getMarkHorizon() > 0
                ? compactTable(
                        name,
                        table,
                        database -> cursor.marks()
                                .runStep(
                                        database,
                                        table,
                                        usage.getMarkHorizon(),
                                        usage.getFirstUnsharedBlockId(),
                                        OPTIONS))
                : none;
        return new CompactionStep(
                merge.removedBlockCount() + marks.removedBlockCount(),
                merge.addedBlockCount() + marks.addedBlockCount(),
                merge.hasMore() || marks.hasMore());
    }

    /** A table that is invalid, dropped or too costly does not stop the database's other tables. */
    private CompactionStep compactTable(String database, String table, Function<Database, CompactionStep> step) {
        try {
            return runTask(database, step);
        } catch (TableException | ShedException | NotFoundException e) {
            if (e instanceof ShedException shed && isTransient(shed.getResponse())) {
                throw e;
            }
            if (!executor.isShutdown() && !(e instanceof NotFoundException)) {
                LOGGER.warn("Cannot compact table '{}' of database '{}': {}", table, database, e.getMessage());
            }
            // A slow store may have caused the timeout, so the table gets another step after the others.
            boolean isTimeout =
                    e instanceof ShedException shed && shed.getResponse().equals(QueuedWork.DEADLINE_RESPONSE);
            return new CompactionStep(0, 0, /* hasMore= */ isTimeout);
        }
    }

    /** A step that has reached its own timeout may reach it again, and must not restart the pass before the later tables. */
    private static boolean isTransient(Response failure) {
        return !Failures.hasCode(failure, FailureCode.TOO_LARGE) && !failure.equals(QueuedWork.DEADLINE_RESPONSE);
    }

    private <T> T runTask(String database, Function<Database, T> work) {
        TenantTask task =
                flowControl.newTask(BranchNames.getDatabase(database), QueuedWork.Lane.BULK, stepTimeout.toNanos());
        RequestHandler handler = request -> executor.isShutdown()
                ? CompletableFuture.completedFuture(Failures.newResponse(FailureCode.ABORTED, CLOSED_MESSAGE))
                : node.handle(request);
        try {
            return task.runBlocking(
                            INITIAL_STEP_BYTES, () -> TaskClient.runWork(handler, environment, task, database, work))
                    .get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(CLOSED_MESSAGE, e);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
