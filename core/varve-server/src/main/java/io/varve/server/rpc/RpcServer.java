package io.varve.server.rpc;

import com.google.common.base.Throwables;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServiceDescriptor;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.PeerGrpc;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import io.varve.protocol.v1.VarveGrpc;
import io.varve.server.security.ConnectionLimits;
import io.varve.server.security.ServerSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the Varve and Peer services, with gRPC health and reflection. The handler runs on network threads. */
public final class RpcServer implements AutoCloseable {
    /** More threads sleep and wake more often, which costs more CPU for each request (journal/threading.md). */
    private static final int MAX_THREAD_COUNT = 2;

    private static final int MAX_STREAMS_PER_CONNECTION = 128;
    private static final long DEFAULT_MEMORY_POOL_BYTES = 1 << 30;
    private static final long DRAIN_TIMEOUT_SECONDS = 2;
    /** Long enough for a paused worker to keep its connection. */
    private static final long CLIENT_KEEPALIVE_SECONDS = 120;

    private final Set<ServerExchange> exchanges = ConcurrentHashMap.newKeySet();
    private final HealthStatusManager health = new HealthStatusManager();
    private final AcceptedConnections connections;
    private final Map<Executor, NetworkThreadMonitor> threadMonitors = new ConcurrentHashMap<>();
    private final GuardedHandler nodeHandler;
    private final FlowControl flowControl;
    private final UnreadResponses unreadResponses;
    private final EventLoopGroup eventLoops;
    private final Server server;
    private volatile boolean isClosing;
    private @Nullable SystemEnvironment ownEnvironment;

    private RpcServer(
            InetSocketAddress address,
            GuardedHandler handler,
            ServerSecurity security,
            FlowControl flowControl,
            UnreadResponses unreadResponses,
            ConnectionLimits limits) {
        connections = new AcceptedConnections(limits);
        this.flowControl = flowControl;
        this.unreadResponses = unreadResponses;
        nodeHandler = handler;
        CallGuard guard = new CallGuard(security.getAuthenticator(), handler, connections, flowControl.memoryPool());
        ServerCredentials credentials = security.findKeyManager()
                .map(keyManager ->
                        TlsServerCredentials.newBuilder().keyManager(keyManager).build())
                .orElseGet(InsecureServerCredentials::create);
        eventLoops = GrpcSettings.newEventLoopGroup(
                "varve-server-rpc",
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        server = NettyServerBuilder.forAddress(address, credentials)
                .intercept(guard)
                .intercept(new ProtocolCheck())
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .channelFactory(connections::newServerChannel)
                .directExecutor()
                .flowControlWindow(GrpcSettings.FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(GrpcSettings.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_STREAMS_PER_CONNECTION)
                .permitKeepAliveTime(GrpcSettings.KEEPALIVE_SECONDS / 2, TimeUnit.SECONDS)
                .keepAliveTime(CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .addStreamTracerFactory(new ServerStreamTracer.Factory() {
                    @Override
                    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                        return new ReceiveMeter(flowControl.memoryPool());
                    }
                })
                .addService(defineService(
                        VarveGrpc.getServiceDescriptor(),
                        defineMethod(VarveGrpc.getExecuteMethod(), newExecuteHandler(guard)),
                        defineMethod(VarveGrpc.getExchangeMethod(), newExchangeHandler(guard::newPublicCaller))))
                .addService(defineService(
                        PeerGrpc.getServiceDescriptor(),
                        defineMethod(PeerGrpc.getExchangeMethod(), newExchangeHandler(guard::newPeerCaller))))
                .addService(limitMessages(health.getHealthService()))
                .addService(limitMessages(ProtoReflectionServiceV1.newInstance()))
                .build();
    }

    /** Listens on {@code address}, or throws {@link UncheckedIOException}. Port zero selects a free port. */
    public static RpcServer start(InetSocketAddress address, RequestHandler handler) {
        SystemEnvironment environment = new SystemEnvironment("varve-rpc", 1, 1);
        FlowControl flowControl = new FlowControl(environment, DEFAULT_MEMORY_POOL_BYTES);
        RpcServer server = start(
                address,
                new GuardedHandler(handler, (request, response, durationNanos) -> {}),
                ServerSecurity.DISABLED,
                flowControl,
                new UnreadResponses(flowControl.memoryPool()));
        server.ownEnvironment = environment;
        return server;
    }

    public static RpcServer start(
            InetSocketAddress address,
            GuardedHandler handler,
            ServerSecurity security,
            FlowControl flowControl,
            UnreadResponses unreadResponses) {
        return start(address, handler, security, flowControl, unreadResponses, ConnectionLimits.PROCESS);
    }

    static RpcServer start(
            InetSocketAddress address,
            GuardedHandler handler,
            ServerSecurity security,
            FlowControl flowControl,
            UnreadResponses unreadResponses,
            ConnectionLimits limits) {
        RpcServer rpcServer = new RpcServer(address, handler, security, flowControl, unreadResponses, limits);
        try {
            rpcServer.server.start();
        } catch (IOException e) {
            rpcServer.close();
            throw new UncheckedIOException(
                    "Cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
        return rpcServer;
    }

    public int getPort() {
        return server.getPort();
    }

    /** Refuses new requests, waits up to two seconds to send the responses to earlier ones, and disconnects. */
    @Override
    public synchronized void close() {
        if (isClosing) {
            return;
        }
        isClosing = true;
        health.enterTerminalState();
        server.shutdown();
        exchanges.forEach(ServerExchange::drain);
        try {
            server.awaitTermination(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        server.shutdownNow();
        eventLoops
                .shutdownGracefully(0, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (ownEnvironment != null) {
            ownEnvironment.close();
        }
    }

    /** Binds {@code method} so that gRPC delivers its requests unparsed. */
    private static <O> ServerMethodDefinition<?, ?> defineMethod(
            MethodDescriptor<?, O> method, ServerCallHandler<ReceivedMessage, O> handler) {
        return ServerMethodDefinition.create(
                method.toBuilder(ReceivedMessage.MARSHALLER, method.getResponseMarshaller())
                        // gRPC would keep the message of a unary call, outside the memory pool, until the client
                        // half-closes.
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .build(),
                handler);
    }

    private static ServerServiceDefinition limitMessages(BindableService service) {
        ServerServiceDefinition definition = service.bindService();
        return defineService(
                definition.getServiceDescriptor(),
                definition.getMethods().stream()
                        .map(StandardServices::limitMessages)
                        .toArray(ServerMethodDefinition<?, ?>[]::new));
    }

    private static ServerServiceDefinition defineService(
            ServiceDescriptor generated, ServerMethodDefinition<?, ?>... methods) {
        ServiceDescriptor.Builder descriptor =
                ServiceDescriptor.newBuilder(generated.getName()).setSchemaDescriptor(generated.getSchemaDescriptor());
        Arrays.stream(methods).forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(descriptor.build());
        Arrays.stream(methods).forEach(service::addMethod);
        return service.build();
    }

    private ServerCallHandler<ReceivedMessage, ResponseBatch> newExchangeHandler(
            Function<Metadata, CallGuard.Caller> callerFactory) {
        return (call, headers) -> {
            ServerExchange exchange =
                    new ServerExchange(call, newContext(call, callerFactory.apply(headers)), exchanges::remove);
            ReceiveMeter.KEY.get().setCallCloser(exchange::closeCall);
            exchanges.add(exchange);
            exchange.start();
            if (isClosing) {
                exchange.drain();
            }
            return exchange;
        };
    }

    private ServerCallHandler<ReceivedMessage, Response> newExecuteHandler(CallGuard guard) {
        return (call, headers) -> {
            CallGuard.Caller caller = guard.newPublicCaller(headers)
                    .withDeadline(Context.current().getDeadline());
            UnaryCall unaryCall = new UnaryCall(call, newContext(call, caller));
            ReceiveMeter.KEY.get().setCallCloser(unaryCall::closeCall);
            call.request(1);
            return unaryCall;
        };
    }

    /** With a direct executor, gRPC starts a call and delivers its events on the connection's event loop. */
    private ServerCallContext newContext(ServerCall<?, ?> call, CallGuard.Caller caller) {
        Channel connection = connections.getConnection(call);
        NetworkThreadMonitor monitor = threadMonitors.computeIfAbsent(
                connection.eventLoop(),
                eventLoop -> new NetworkThreadMonitor(eventLoop, System::nanoTime, flowControl.threadPressure()));
        return new ServerCallContext(caller, nodeHandler, flowControl, unreadResponses, connection, monitor);
    }
}
