package io.varve.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.protocol.Failures;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.http.HttpRoutes;
import io.varve.server.http.HttpServer;
import io.varve.server.http.JsonApi;
import io.varve.server.logging.LogConfigurator;
import io.varve.server.monitoring.NodeMonitor;
import io.varve.server.rpc.GuardedHandler;
import io.varve.server.rpc.RpcServer;
import io.varve.server.rpc.UnreadResponses;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Permission;
import io.varve.server.security.SecurityConfig;
import io.varve.server.security.ServerSecurity;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link Node} with real threads and sockets. It does not close the store. */
public final class NodeServer implements AutoCloseable {
    /** With less, a takeover of many shards can run out of memory (journal/bugs/bug-fixed-buffers-exceed-small-heap.md). */
    private static final long MIN_HEAP_BYTES = 128 << 20;

    private static final long SELF_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SystemEnvironment environment;
    private final SystemEnvironment controlEnvironment;
    private final NodeMonitor monitor = new NodeMonitor();
    private final GuardedHandler handler =
            new GuardedHandler(this::handleRequest, monitor::explainResponse, monitor.getResponseListener());
    private final FlowControl flowControl;
    private final GrpcTransport dataTransport;
    private final GrpcTransport controlTransport;
    private ServerSecurity security = ServerSecurity.DISABLED;
    private @Nullable RpcServer rpcServer;
    private @Nullable HttpServer httpServer;
    private volatile @Nullable Node node;
    private volatile @Nullable AutoCompactor compactor;
    private volatile String address = "";
    private volatile String httpAddress = "";
    private volatile boolean requiresClusterId;

    private NodeServer(String threadPrefix, Credentials peerCredentials, NodeOptions options) {
        environment = Startup.newEnvironment(threadPrefix + "-node");
        controlEnvironment = new SystemEnvironment(threadPrefix + "-control", 1, 1);
        flowControl = new FlowControl(environment, options.getMemoryPoolBytes());
        dataTransport = GrpcTransport.forPeer(peerCredentials);
        controlTransport = GrpcTransport.forPeer(peerCredentials);
        if (threadPrefix.equals(LogConfigurator.SILENT_THREAD_PREFIX)) {
            monitor.disableOutcomeLog();
        }
    }

    /** Starts a node on a loopback address, without TLS and authentication. */
    public static NodeServer start(
            ObjectStore store, HostAndPort listen, @Nullable String advertise, NodeOptions options) {
        return start(
                store,
                NodeAddresses.resolve(listen.toString(), null, advertise),
                SecurityConfig.LOOPBACK_ONLY,
                options);
    }

    /** Starts a node and returns once it has joined the cluster. */
    public static NodeServer start(
            ObjectStore store, NodeAddresses addresses, SecurityConfig securityConfig, NodeOptions options) {
        return start("varve", store, addresses, securityConfig, options);
    }

    /** Starts a temporary node on a free loopback port. Its shards and its membership log nothing. */
    static NodeServer startSilently(ObjectStore store, NodeOptions options) {
        return start(
                LogConfigurator.SILENT_THREAD_PREFIX,
                store,
                NodeAddresses.resolve("127.0.0.1:0", null, null),
                SecurityConfig.LOOPBACK_ONLY,
                options);
    }

    private static NodeServer start(
            String threadPrefix,
            ObjectStore store,
            NodeAddresses addresses,
            SecurityConfig securityConfig,
            NodeOptions options) {
        HeapLimits.checkHeap(MIN_HEAP_BYTES);
        securityConfig.checkListenAddress(addresses.rpc());
        securityConfig.checkListenAddress(addresses.http());
        NodeServer server = new NodeServer(threadPrefix, securityConfig.peerCredentials(), options);
        try {
            server.checkNoBackup(store);
            server.bindAddresses(addresses, securityConfig);
            if (!securityConfig.peerCredentials().equals(Credentials.NONE)) {
                server.verifyOwnCredentials();
                server.verifyOwnToken(securityConfig.peerCredentials());
            }
            server.startNode(store, options);
            return server;
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** A supervisor can take an open port for a started node, so this refusal comes first. */
    private void checkNoBackup(ObjectStore store) {
        try {
            Startup.awaitResult(ClusterIdentity.checkNoBackup(store, environment), Duration.ofSeconds(5));
        } catch (StorageException e) {
            // Node.open repeats the check, and outlasts a brief outage.
        }
    }

    private synchronized void bindAddresses(NodeAddresses addresses, SecurityConfig securityConfig) {
        requiresClusterId = !addresses.isLoopback();
        UnreadResponses unreadResponses = new UnreadResponses(flowControl.memoryPool());
        monitor.observeMemory(flowControl.memoryPool(), unreadResponses);
        security = ServerSecurity.open(securityConfig);
        rpcServer = RpcServer.start(addresses.rpc(), handler, security, flowControl, unreadResponses);
        address = addresses.formatRpcAddress(rpcServer.getPort());
        httpServer = HttpServer.start(
                addresses.http(),
                addresses.getHttpHost(),
                createRoutes(),
                security,
                flowControl.memoryPool(),
                unreadResponses);
        httpAddress = addresses.formatHttpAddress(httpServer.getPort());
    }

    private HttpRoutes createRoutes() {
        HttpRoutes routes = new HttpRoutes();
        Authorizer authorizer = new Authorizer(handler);
        new JsonApi(authorizer, flowControl, read -> handler.reportFailure(read, UnreadResponses.SHED_RESPONSE))
                .addRoutes(routes);
        monitor.addRoutes(routes, authorizer);
        return routes;
    }

    /** Calls this node as a peer would, because a node that its peers refuse would join and then compete with them. */
    private void verifyOwnCredentials() {
        Request probe =
                Request.newBuilder().setPeer(PeerRequest.getDefaultInstance()).build();
        String error = controlTransport
                .send(address, probe, SELF_CALL_TIMEOUT_NANOS)
                .join()
                .getFailure()
                .getMessage();
        // Other failures prove nothing: behind NAT, a node may not reach its own advertised address.
        checkArgument(
                !error.contains(GrpcTransport.TLS_FAILURE_PREFIX) && !error.contains(GrpcTransport.DENIAL_PREFIX),
                "Other nodes would refuse this node's certificate or node token. %s",
                error);
    }

    /** Covers a node whose advertised address is not reachable yet. */
    private void verifyOwnToken(Credentials credentials) {
        Token token;
        try {
            token = credentials.tokenFile() == null
                    ? credentials.token()
                    : Token.parse(Files.readString(credentials.tokenFile()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the node token file " + credentials.tokenFile(), e);
        }
        checkArgument(
                security.getAuthenticator()
                        .authenticateCaller(token == null ? null : "Bearer " + token.getSecret())
                        .get()
                        .filter(grant -> grant.permission().includes(Permission.NODE))
                        .isPresent(),
                "Other nodes would refuse this node's token: the grants file gives it no node permission");
    }

    private void startNode(ObjectStore store, NodeOptions options) {
        NodeRuntime runtime = new NodeRuntime(
                environment,
                monitor.instrumentStore(store),
                dataTransport,
                controlTransport,
                controlEnvironment.newEventLoop(),
                address,
                httpAddress,
                ProcessHandle.current().pid(),
                () -> WarmUp.startOnce(store));
        Node openedNode = Startup.awaitResult(Node.open(runtime, options, flowControl));
        node = openedNode;
        monitor.startSampling(openedNode, controlTransport);
        Startup.awaitResult(openedNode.joinCluster());
        compactor = new AutoCompactor(openedNode, flowControl, environment);
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        if (requiresClusterId && IdentityCheck.lacksDeclaredCluster(request)) {
            return CompletableFuture.completedFuture(IdentityCheck.CLUSTER_ID_REQUIRED);
        }
        Node currentNode = node;
        if (currentNode != null) {
            return request.hasInternal() && request.getGetClusterStatus().hasActivity()
                    ? monitor.reportActivity(request)
                    : currentNode.handle(request);
        }
        // No peer knows this process yet, so a peer request is for an earlier process at this address.
        return CompletableFuture.completedFuture(
                request.hasPeer()
                        ? Response.newBuilder()
                                .setPeer(PeerResponse.newBuilder().setWrongReceiver(true))
                                .build()
                        : Failures.newResponse(FailureCode.UNREACHABLE, "The node is starting"));
    }

    /** Returns the advertised HOST:PORT. */
    public String getAddress() {
        return address;
    }

    /** Returns the HOST:PORT of the HTTP listener. */
    public String getHttpAddress() {
        return httpAddress;
    }

    /** Hands over all shards, then releases the sockets and threads. */
    @Override
    public synchronized void close() {
        Optional.ofNullable(compactor).ifPresent(AutoCompactor::close);
        Node currentNode = node;
        if (currentNode != null) {
            currentNode.shutDown().join();
        }
        if (rpcServer != null) {
            rpcServer.close();
            rpcServer = null;
        }
        if (httpServer != null) {
            httpServer.close();
            httpServer = null;
        }
        monitor.close();
        security.close();
        dataTransport.close();
        controlTransport.close();
        controlEnvironment.close();
        environment.close();
    }

    /** Returns whether {@link #close} found no successor, and could not move the log out of the log stores. */
    public boolean needsZones() {
        Node currentNode = node;
        return currentNode != null && currentNode.needsZones();
    }
}
