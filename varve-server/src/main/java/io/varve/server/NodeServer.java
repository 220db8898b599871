package io.varve.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.varve.protocol.Failures;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.rpc.RpcServer;
import io.varve.storage.ObjectStore;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link Node} with real threads and sockets. It does not close the store. */
public final class NodeServer implements AutoCloseable {
    private final SystemEnvironment environment = Startup.newEnvironment("varve-node");
    private final SystemEnvironment controlEnvironment = new SystemEnvironment("varve-control", 1, 1);
    private final GrpcTransport dataTransport = GrpcTransport.forPeer();
    private final GrpcTransport controlTransport = GrpcTransport.forPeer();
    private @Nullable RpcServer rpcServer;
    private volatile @Nullable Node node;
    private volatile String address = "";

    private NodeServer() {}

    /**
     * Starts a node and returns once it has joined the cluster.
     *
     * @param listen the address to bind. Port 0 selects a free port
     * @param advertise the HOST:PORT at which others reach the node, if it is not the bound address
     */
    public static NodeServer start(
            ObjectStore store, HostAndPort listen, @Nullable String advertise, NodeOptions options) {
        checkArgument(listen.hasPort(), "Listen address '%s' has no port", listen);
        InetSocketAddress socketAddress = new InetSocketAddress(listen.getHost(), listen.getPort());
        checkArgument(!socketAddress.isUnresolved(), "The host of listen address '%s' does not resolve", listen);
        checkArgument(
                advertise != null || !socketAddress.getAddress().isAnyLocalAddress(),
                "Listen address '%s' is a wildcard, so an advertised address is required",
                listen);
        checkArgument(
                advertise == null || HostAndPort.fromString(advertise).getPortOrDefault(0) != 0,
                "Advertised address '%s' has no port",
                advertise);
        NodeServer server = new NodeServer();
        try {
            int port = server.bindAddress(socketAddress);
            server.address = advertise == null
                    ? HostAndPort.fromParts(listen.getHost(), port).toString()
                    : advertise;
            server.startNode(store, options);
            return server;
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
    }

    private synchronized int bindAddress(InetSocketAddress socketAddress) {
        rpcServer = RpcServer.start(socketAddress, this::handleRequest);
        return rpcServer.getPort();
    }

    private void startNode(ObjectStore store, NodeOptions options) {
        NodeRuntime runtime = new NodeRuntime(
                environment,
                store,
                dataTransport,
                controlTransport,
                controlEnvironment.newEventLoop(),
                address,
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
        dataTransport.close();
        controlTransport.close();
        controlEnvironment.close();
        environment.close();
    }
}
