package io.varve.server;

import com.google.common.net.HostAndPort;
import io.varve.protocol.Failures;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.http.HttpRoutes;
import io.varve.server.http.HttpServer;
import io.varve.server.http.JsonApi;
import io.varve.server.rpc.RpcServer;
import io.varve.server.security.Authenticator;
import io.varve.server.security.Authorizer;
import io.varve.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link Node} with real threads and sockets. It does not close the store. */
public final class NodeServer implements AutoCloseable {
    private final SystemEnvironment environment = Startup.newEnvironment("varve-node");
    private final SystemEnvironment controlEnvironment = new SystemEnvironment("varve-control", 1, 1);
    private final GrpcTransport dataTransport = GrpcTransport.forPeer();
    private final GrpcTransport controlTransport = GrpcTransport.forPeer();
    private @Nullable RpcServer rpcServer;
    private @Nullable HttpServer httpServer;
    private volatile @Nullable Node node;
    private volatile String address = "";
    private volatile String httpAddress = "";

    private NodeServer() {}

    /** Starts a node with the default HTTP address. */
    public static NodeServer start(
            ObjectStore store, HostAndPort listen, @Nullable String advertise, NodeOptions options) {
        return start(store, NodeAddresses.resolve(listen.toString(), null, advertise), options);
    }

    /** Starts a node and returns once it has joined the cluster. */
    public static NodeServer start(ObjectStore store, NodeAddresses addresses, NodeOptions options) {
        NodeServer server = new NodeServer();
        try {
            server.bindAddresses(addresses);
            server.startNode(store, options);
            return server;
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
    }

    private synchronized void bindAddresses(NodeAddresses addresses) {
        rpcServer = RpcServer.start(addresses.rpc(), this::handleRequest);
        address = addresses.formatRpcAddress(rpcServer.getPort());
        httpServer = HttpServer.start(addresses.http(), createRoutes(), Authenticator.DISABLED, null);
        httpAddress = addresses.formatHttpAddress(httpServer.getPort());
    }

    private HttpRoutes createRoutes() {
        HttpRoutes routes = new HttpRoutes();
        Authorizer authorizer = new Authorizer(this::handleRequest);
        new JsonApi(authorizer, environment.getBackgroundExecutor()).addRoutes(routes);
        return routes;
    }

    private void startNode(ObjectStore store, NodeOptions options) {
        NodeRuntime runtime = new NodeRuntime(
                environment,
                store,
                dataTransport,
                controlTransport,
                controlEnvironment.newEventLoop(),
                address,
                httpAddress,
                ProcessHandle.current().pid());
        Node openedNode = Startup.awaitResult(Node.open(runtime, options));
        node = openedNode;
        Startup.awaitResult(openedNode.joinCluster());
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        Node currentNode = node;
        if (currentNode != null) {
            return currentNode.handle(request);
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
        dataTransport.close();
        controlTransport.close();
        controlEnvironment.close();
        environment.close();
    }
}
