package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.client.internal.call.CallCounters;
import io.varve.client.internal.call.OperationFactory;
import io.varve.client.internal.routing.InProcessTransport;
import io.varve.client.internal.routing.Router;
import io.varve.client.internal.staging.StagingBudget;
import io.varve.protocol.ConnectionString;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.RequestId;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.PlanRestore;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster. Share one instance in a process. It finds leaders and re-sends requests itself,
 * and a re-sent mutation never applies twice.
 *
 * <p>A {@link RejectedException} means that a call had no effect. If the client cannot prove that, after a timeout, an
 * interrupt or {@link #close} too, it throws {@link UncertainOutcomeException}.
 *
 * <p>In this package, a method whose name ends in {@code Async} never blocks, and its future fails with the exception that the blocking
 * form throws. Futures complete on the callback executor, so a callback may block or call the client. Cancelling the
 * future of a mutation stops the re-sends and completes it with the outcome known at that time.
 */
public final class VarveClient implements AutoCloseable {
    private final Dispatcher dispatcher;
    private final List<Runnable> closeActions;

    private VarveClient(Dispatcher dispatcher, List<Runnable> closeActions) {
        this.dispatcher = dispatcher;
        this.closeActions = closeActions;
    }

    /** Returns a client with default settings. See {@link Builder#endpoints}. Connections open on first use. */
    public static VarveClient connect(String endpoints) {
        return builder().endpoints(endpoints).build();
    }

    /** Returns a client of a node or a store reader in this process. */
    public static VarveClient connect(RequestHandler handler) {
        return builder().handler(handler).build();
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * Returns a new id, to save before a mutation. It names the cluster, so that no restored or other cluster can run it again or
     * deny it. It is a bare UUID only if the endpoints had no cluster id and no node has answered yet.
     */
    public RequestId generateRequestId() {
        return dispatcher.operations().generateRequestId();
    }

    /** Returns a handle without checking that the database exists. */
    public Database getDatabase(String name) {
        return new Database(dispatcher, name, null);
    }

    /** Creates an empty database, or throws {@link RejectedException} with the code {@code DATABASE_EXISTS}. */
    public CommitResult createDatabase(String name) {
        return startCreate(getDatabase(name), "").awaitResult();
    }

    /** Creates a database under a request id that the caller saved. */
    public CommitResult createDatabase(String name, RequestId requestId) {
        return startCreate(getDatabase(name), requestId.toString()).awaitResult();
    }

    public CompletableFuture<CommitResult> createDatabaseAsync(String name) {
        return startCreate(getDatabase(name), "").toFuture();
    }

    public CompletableFuture<CommitResult> createDatabaseAsync(String name, RequestId requestId) {
        return startCreate(getDatabase(name), requestId.toString()).toFuture();
    }

    /** Removes the database that this call finds under {@code name}, with all of its versions. Its idempotency keys stay in use. */
    public CommitResult dropDatabase(String name) {
        return startDrop(getDatabase(name), "", newDrop(false)).awaitResult();
    }

    /** Drops a database under a request id that the caller saved. */
    public CommitResult dropDatabase(String name, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(false))
                .awaitResult();
    }

    public CompletableFuture<CommitResult> dropDatabaseAsync(String name) {
        return startDrop(getDatabase(name), "", newDrop(false)).toFuture();
    }

    public CompletableFuture<CommitResult> dropDatabaseAsync(String name, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(false))
                .toFuture();
    }

    /**
     * Drops the database whose latest version the caller saw at {@code observedVersion}, even if it has later versions. If the name
     * has another database by then, it throws {@link VersionConflictException}.
     */
    public CommitResult dropDatabase(String name, long observedVersion) {
        return startDrop(getDatabase(name), "", newDrop(false, observedVersion)).awaitResult();
    }

    public CommitResult dropDatabase(String name, long observedVersion, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(false, observedVersion))
                .awaitResult();
    }

    public CompletableFuture<CommitResult> dropDatabaseAsync(String name, long observedVersion) {
        return startDrop(getDatabase(name), "", newDrop(false, observedVersion)).toFuture();
    }

    public CompletableFuture<CommitResult> dropDatabaseAsync(String name, long observedVersion, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(false, observedVersion))
                .toFuture();
    }

    /** Like {@link #dropDatabase}, but deletes tags and aborts open transactions, which otherwise refuse the drop. */
    public CommitResult forceDropDatabase(String name) {
        return startDrop(getDatabase(name), "", newDrop(true)).awaitResult();
    }

    public CommitResult forceDropDatabase(String name, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(true)).awaitResult();
    }

    public CompletableFuture<CommitResult> forceDropDatabaseAsync(String name) {
        return startDrop(getDatabase(name), "", newDrop(true)).toFuture();
    }

    public CompletableFuture<CommitResult> forceDropDatabaseAsync(String name, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(true)).toFuture();
    }

    /** Like {@link #dropDatabase(String, long)}, but deletes tags and aborts open transactions. */
    public CommitResult forceDropDatabase(String name, long observedVersion) {
        return startDrop(getDatabase(name), "", newDrop(true, observedVersion)).awaitResult();
    }

    public CommitResult forceDropDatabase(String name, long observedVersion, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(true, observedVersion))
                .awaitResult();
    }

    public CompletableFuture<CommitResult> forceDropDatabaseAsync(String name, long observedVersion) {
        return startDrop(getDatabase(name), "", newDrop(true, observedVersion)).toFuture();
    }

    public CompletableFuture<CommitResult> forceDropDatabaseAsync(
            String name, long observedVersion, RequestId requestId) {
        return startDrop(getDatabase(name), requestId.toString(), newDrop(true, observedVersion))
                .toFuture();
    }

    /** Sends one page for {@code varve backup restore}, and returns the index of the page that {@code name} needs next. */
    public CompletableFuture<Integer> restorePageAsync(String name, RestorePage page) {
        return getDatabase(name)
                .startMutation(
                        Request.newBuilder().setRestorePage(page),
                        response -> Math.toIntExact(response.getReceipt().getVersion()))
                .toFuture();
    }

    /** Asks for {@code varve backup restore --update} how a backup with {@code firstPage} can update {@code name}. */
    public CompletableFuture<RestorePlan> planRestoreAsync(String name, RestorePage firstPage) {
        return getDatabase(name)
                .startRead(
                        Request.newBuilder()
                                .setPlanRestore(PlanRestore.newBuilder().setFirstPage(firstPage)),
                        Response::getRestorePlan)
                .toFuture();
    }

    /** Drops the staging copy that {@code plan} replaces, unless it has a later version by now. */
    public CompletableFuture<CommitResult> dropUnchangedCopyAsync(String name, RestorePlan plan) {
        return startDrop(getDatabase(name), "", newDrop(true, plan.getVersion()).setMaxHorizon(plan.getVersion() + 1))
                .toFuture();
    }

    /** Like {@link #restorePageAsync}, for a step of an update. Returns the version in its receipt. */
    public CompletableFuture<Long> sendUpdateStepAsync(String name, RestorePage page) {
        return getDatabase(name)
                .startMutation(
                        Request.newBuilder().setRestorePage(page),
                        response -> response.getReceipt().getVersion())
                .toFuture();
    }

    /** Returns all databases in name order. The result is not an atomic snapshot. */
    public List<DatabaseInfo> listDatabases() {
        return mergeByName(
                Listing.readConcurrently(startShardListings(getClusterStatus(), ListDatabases.newBuilder())),
                DatabaseInfo::fromDescriptor);
    }

    public CompletableFuture<List<DatabaseInfo>> listDatabasesAsync() {
        return getClusterStatusAsync()
                .thenCompose(
                        status -> Futures.collectResults(startShardListings(status, ListDatabases.newBuilder()).stream()
                                .map(Listing::toListAsync)
                                .toList()))
                .thenApply(databases -> mergeByName(databases, DatabaseInfo::fromDescriptor));
    }

    /** Returns the usage of all databases in name order. The result is not an atomic snapshot. */
    public List<DatabaseUsage> listUsage() {
        return mergeByName(
                Listing.readConcurrently(startShardListings(
                        getClusterStatus(), ListDatabases.newBuilder().setWithUsage(true))),
                database -> DatabaseUsage.fromDescriptor(this, database));
    }

    public DatabaseUsage getUsage(String database) {
        return DatabaseUsage.fromDescriptor(this, readUsage(database, GetUsage.newBuilder()));
    }

    /** Returns what each database has used in at least the last {@code age}, of up to 366 days, in name order. */
    public List<DatabaseActivity> listActivity(Duration age) {
        long startMillis = DatabaseActivity.computeStartMillis(
                age, dispatcher.environment().currentTimeMillis());
        ListDatabases.Builder query =
                ListDatabases.newBuilder().setWithUsage(true).setActivityStartTimeMs(startMillis);
        return mergeByName(
                Listing.readConcurrently(startShardListings(getClusterStatus(), query)),
                database -> DatabaseActivity.fromDescriptor(database, startMillis));
    }

    public DatabaseActivity getActivity(String database, Duration age) {
        long startMillis = DatabaseActivity.computeStartMillis(
                age, dispatcher.environment().currentTimeMillis());
        return DatabaseActivity.fromDescriptor(
                readUsage(database, GetUsage.newBuilder().setActivityStartTimeMs(startMillis)), startMillis);
    }

    private DatabaseDescriptor readUsage(String database, GetUsage.Builder query) {
        return getDatabase(database)
                .startRead(
                        Request.newBuilder().setGetUsage(query),
                        response -> response.getDatabasePage().getDatabases(0))
                .awaitResult();
    }

    public ClusterPolicies getPolicies() {
        return new ClusterPolicies(this, List.of());
    }

    /** Returns one node's view of the nodes and shard leaders. */
    public ClusterStatus getClusterStatus() {
        return startGetStatus().awaitResult();
    }

    public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
        return startGetStatus().toFuture();
    }

    public ClientCounters getCounters() {
        CallCounters counters = dispatcher.operations().getCounters();
        return new ClientCounters(
                counters.calls().sum(),
                counters.resends().sum(),
                counters.replayedResults().sum(),
                counters.uncertainOutcomes().sum());
    }

    /** Ends pending calls without waiting for them, and releases the threads and connections that the client made. */
    @Override
    public void close() {
        dispatcher.operations().close();
        closeActions.forEach(Runnable::run);
    }

    static Call<CommitResult> startCreate(Database database, String requestId) {
        return database.startMutation(
                Request.newBuilder().setRequestId(requestId).setCreateDatabase(CreateDatabase.getDefaultInstance()),
                CommitResult::fromResponse);
    }

    static DropDatabase.Builder newDrop(boolean isForced) {
        return DropDatabase.newBuilder().setForce(isForced);
    }

    static DropDatabase.Builder newDrop(boolean isForced, long observedVersion) {
        return newDrop(isForced).setObservedVersion(Database.checkVersion(observedVersion));
    }

    static Call<CommitResult> startDrop(Database database, String requestId, DropDatabase.Builder drop) {
        return database.startMutation(
                Request.newBuilder().setRequestId(requestId).setDropDatabase(drop), CommitResult::fromResponse);
    }

    private Call<ClusterStatus> startGetStatus() {
        return dispatcher.startRead(Router.STATUS_REQUEST, ClusterStatus::fromResponse);
    }

    /** Requests the first page of every shard at once. */
    private List<Listing<DatabaseDescriptor>> startShardListings(ClusterStatus status, ListDatabases.Builder template) {
        List<Listing<DatabaseDescriptor>> listings = new ArrayList<>();
        for (int shard = 0; shard < status.shards().size(); shard++) {
            ListDatabases query = template.setShard(shard).build();
            Call<Listing.Page<DatabaseDescriptor>> firstPage =
                    PageSources.listDatabases(dispatcher, query).fetchPage(Limits.MAX_PAGE_ENTRIES);
            listings.add(new Listing<>(limit -> firstPage));
        }
        return listings;
    }

    private static <T> List<T> mergeByName(
            List<List<DatabaseDescriptor>> databasesByShard, Function<DatabaseDescriptor, T> mapper) {
        return databasesByShard.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(DatabaseDescriptor::getName))
                .map(mapper)
                .toList();
    }

    /** Configures a client. The client does not close a handler, transport, environment or executor given here. */
    public static final class Builder {
        private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

        private ConnectionString connectionString = new ConnectionString("", List.of());
        private String clusterId = "";
        private Duration timeout = Duration.ofSeconds(60);
        private Duration connectTimeout = Duration.ofSeconds(10);
        private long maxPendingBytes = Runtime.getRuntime().maxMemory() / 4;
        private @Nullable Duration maxBlockTime;
        private Credentials credentials = Credentials.NONE;
        private @Nullable RequestHandler readFallback;
        private @Nullable Transport transport;
        private @Nullable Environment environment;
        private @Nullable Executor callbackExecutor;

        private Builder() {}

        /**
         * Sets the cluster and the nodes to contact: {@code varve://CLUSTER_ID@HOST:PORT,...}, as {@code varve status} prints it.
         * Nodes that listen only on loopback also accept plain {@code HOST:PORT,...}. The client discovers the other nodes. One on
         * this host, named by its IP address or as {@code localhost}, serves large commits. Block reads are spread over those that lead a shard.
         */
        public Builder endpoints(String endpoints) {
            connectionString = ConnectionString.parse(endpoints);
            return this;
        }

        /** Sets the cluster id apart from the {@link #endpoints}. The client refuses nodes and a read fallback of any other cluster. */
        public Builder clusterId(String clusterId) {
            this.clusterId = ConnectionString.checkClusterId(clusterId);
            return this;
        }

        /** Sets the trusted certificates and the token of the gRPC transport. The default is none. */
        public Builder credentials(Credentials credentials) {
            this.credentials = credentials;
            return this;
        }

        /** Sends all requests to {@code handler} in this process, in place of endpoints and a transport. */
        public Builder handler(RequestHandler handler) {
            connectionString = new ConnectionString("", List.of("in-process handler"));
            return transport(new InProcessTransport(handler));
        }

        /** Limits each call, including its re-sends. The default is 60 s. A pause of this process does not count. */
        public Builder timeout(Duration timeout) {
            this.timeout = checkTimeout("timeout", timeout);
            return this;
        }

        /** Limits a call while this client has never reached a node, as with a wrong endpoint. The default is 10 s. */
        public Builder connectTimeout(Duration connectTimeout) {
            this.connectTimeout = checkTimeout("connectTimeout", connectTimeout);
            return this;
        }

        /**
         * Limits the memory of pending requests. Beyond it, a commit waits for at most {@link #maxBlockTime}. A new call then
         * displaces commits that wait for an overloaded node, or else fails. The default is a quarter of the heap.
         */
        public Builder maxPendingBytes(long maxPendingBytes) {
            checkArgument(maxPendingBytes > 0, "maxPendingBytes %s is not positive", maxPendingBytes);
            this.maxPendingBytes = maxPendingBytes;
            return this;
        }

        /**
         * Sets how long after the start of a burst a commit, even an asynchronous one, may block its caller until pending calls
         * hold less than {@link #maxPendingBytes}. The default is a third of the timeout. Zero suits callers on an event loop.
         */
        public Builder maxBlockTime(Duration maxBlockTime) {
            this.maxBlockTime = maxBlockTime.isZero() ? maxBlockTime : checkTimeout("maxBlockTime", maxBlockTime);
            return this;
        }

        /** Sets a handler, such as a store reader, for the reads that nodes do not answer. */
        public Builder readFallback(RequestHandler readFallback) {
            this.readFallback = readFallback;
            return this;
        }

        /** Replaces the gRPC transport. */
        public Builder transport(Transport transport) {
            this.transport = transport;
            return this;
        }

        /** Replaces the clock, randomness and threads. Its background executor becomes the default for callbacks. */
        public Builder environment(Environment environment) {
            this.environment = environment;
            return this;
        }

        /** Sets where futures complete. {@code Runnable::run} saves a thread switch, if no callback ever blocks. */
        public Builder callbackExecutor(Executor callbackExecutor) {
            this.callbackExecutor = callbackExecutor;
            return this;
        }

        public VarveClient build() {
            checkState(!connectionString.endpoints().isEmpty(), "Neither endpoints nor handler is set");
            ConnectionString cluster = connectionString.withClusterId(clusterId);
            List<Runnable> closeActions = new ArrayList<>();
            Transport clientTransport = transport;
            if (clientTransport == null) {
                clientTransport = GrpcTransport.forClient(credentials);
                closeActions.add(clientTransport::close);
            }
            Environment clientEnvironment = environment;
            if (clientEnvironment == null) {
                SystemEnvironment systemEnvironment = new SystemEnvironment(
                        "varve-client", 1, Runtime.getRuntime().availableProcessors());
                closeActions.add(systemEnvironment::close);
                clientEnvironment = systemEnvironment;
            }
            OperationFactory.Options options = new OperationFactory.Options(
                    cluster.endpoints(),
                    timeout,
                    connectTimeout,
                    maxPendingBytes,
                    maxBlockTime == null ? timeout.dividedBy(3) : maxBlockTime,
                    readFallback,
                    cluster.clusterId());
            return new VarveClient(
                    new Dispatcher(
                            new OperationFactory(options, clientEnvironment, clientTransport),
                            clientEnvironment,
                            selectCallbackExecutor(),
                            timeout,
                            new StagingBudget(maxPendingBytes / 2),
                            new AtomicBoolean()),
                    closeActions);
        }

        private Executor selectCallbackExecutor() {
            if (callbackExecutor != null) {
                return callbackExecutor;
            }
            if (environment != null) {
                return environment.getBackgroundExecutor();
            }
            // This pool replaces a thread that waits for a future. Its daemon threads end when idle, so it stays open
            // for the callbacks of calls that close() ends.
            return new ForkJoinPool(
                    Runtime.getRuntime().availableProcessors(),
                    ForkJoinPool.defaultForkJoinWorkerThreadFactory,
                    null,
                    true);
        }

        private static Duration checkTimeout(String name, Duration value) {
            checkArgument(
                    value.compareTo(Duration.ZERO) > 0 && value.compareTo(MAX_TIMEOUT) <= 0,
                    "%s is %s; it must be positive and at most 365 days",
                    name,
                    value);
            return value;
        }
    }
}
