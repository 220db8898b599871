package io.varve.server.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Deadline;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.varve.engine.flow.MemoryPool;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerGrpc;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.security.Authenticator;
import io.varve.server.security.Authorizer;
import io.varve.server.security.Grant;
import io.varve.server.security.Permission;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates every gRPC call before any of its messages is read, and then each of its requests again, so that a
 * revocation also applies to open streams.
 */
final class CallGuard implements ServerInterceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(CallGuard.class);
    private static final String NOT_A_NODE_MESSAGE = "The Peer service requires a token with the permission node";
    private static final double WARNINGS_PER_SECOND = 0.2;

    /** Several times the heap that an open call takes without its messages. */
    private static final int POOL_BYTES_PER_CALL = 16 << 10;

    private static final Response UNAUTHENTICATED =
            Failures.newResponse(FailureCode.UNAUTHENTICATED, Authenticator.FAILURE_MESSAGE);

    /** The client of a forwarded request has a valid token, and should try another node. */
    private static final Response NOT_A_NODE = Failures.newResponse(FailureCode.UNREACHABLE, NOT_A_NODE_MESSAGE);

    /**
     * The holder of one token.
     *
     * @param handler authorizes and executes a request
     * @param denialFinder only authorizes a request, and returns null if it is allowed
     * @param ownerFinder returns who is charged for a request
     */
    record Caller(
            RequestHandler handler,
            Function<Request, @Nullable Response> denialFinder,
            Function<Request, String> ownerFinder) {
        /** Returns a caller whose requests have at most the time until {@code deadline}. */
        Caller withDeadline(@Nullable Deadline deadline) {
            return deadline == null
                    ? this
                    : new Caller(
                            request -> handler.handle(
                                    Requests.limitTimeout(request, deadline.timeRemaining(TimeUnit.NANOSECONDS))),
                            denialFinder,
                            ownerFinder);
        }
    }

    private final Authenticator authenticator;
    private final RequestHandler node;
    private final Authorizer authorizer;
    private final AcceptedConnections connections;
    private final ReceiveWindows windows;
    private final TokenQuota callQuota;
    private final RateLimiter warningLimiter = RateLimiter.create(WARNINGS_PER_SECOND);

    CallGuard(Authenticator authenticator, RequestHandler node, AcceptedConnections connections, MemoryPool pool) {
        this.connections = connections;
        windows = new ReceiveWindows(pool);
        callQuota = new TokenQuota(pool.getCapacityBytes() / POOL_BYTES_PER_CALL);
        this.authenticator = authenticator;
        this.node = node;
        authorizer = new Authorizer(node);
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        Optional<Grant> grant = authenticateCaller(headers).get();
        boolean isPeerCall =
                PeerGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName());
        if (isPeerCall ? isNode(grant) : grant.isPresent()) {
            if (tryAdmitCall(call, grant.orElseThrow(), isPeerCall)) {
                Channel connection = connections.getConnection(call);
                windows.addConnection(connection, isPeerCall);
                ReceiveMeter.KEY.get().setConnection(connection);
                return next.startCall(call, headers);
            }
            call.close(
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "Token '" + grant.orElseThrow().name() + "' has too many connections or calls"),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Status status = grant.isEmpty()
                ? Status.UNAUTHENTICATED.withDescription(Authenticator.FAILURE_MESSAGE)
                : Status.PERMISSION_DENIED.withDescription(NOT_A_NODE_MESSAGE);
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "Refused {} from {}: {}",
                    call.getMethodDescriptor().getFullMethodName(),
                    call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
                    status.getDescription());
        }
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    /** No limit applies to peers, because clients must not be able to make a node look dead. */
    private boolean tryAdmitCall(ServerCall<?, ?> call, Grant grant, boolean isPeerCall) {
        if (isPeerCall) {
            connections.admitPeer(call);
            return true;
        }
        if (!connections.tryAdmitClient(call, grant) || !callQuota.tryAcquire(grant)) {
            return false;
        }
        ReceiveMeter meter = ReceiveMeter.KEY.get();
        meter.setCloseListener(() -> callQuota.release(grant));
        if (!grant.coversAllDatabases()) {
            meter.setOwner("\nreceiver" + Authorizer.getOwner(grant));
        }
        return true;
    }

    Caller newPublicCaller(Metadata headers) {
        Supplier<Optional<Grant>> grants = authenticateCaller(headers);
        return new Caller(
                request -> {
                    Optional<Grant> grant = grants.get();
                    return grant.isPresent()
                            ? authorizer.executeRequest(grant.get(), request)
                            : CompletableFuture.completedFuture(UNAUTHENTICATED);
                },
                request -> {
                    Optional<Grant> grant = grants.get();
                    return grant.isPresent() ? Authorizer.findDenial(grant.get(), request) : UNAUTHENTICATED;
                },
                request -> Authorizer.getOwner(grants.get().orElse(Grant.NONE), request));
    }

    Caller newPeerCaller(Metadata headers) {
        Supplier<Optional<Grant>> grants = authenticateCaller(headers);
        return new Caller(
                request -> isNode(grants.get()) ? node.handle(request) : CompletableFuture.completedFuture(NOT_A_NODE),
                request -> isNode(grants.get()) ? null : NOT_A_NODE,
                request -> isNode(grants.get()) ? request.getDatabase() : Authorizer.getOwner(Grant.NONE));
    }

    private Supplier<Optional<Grant>> authenticateCaller(Metadata headers) {
        return authenticator.authenticateCaller(headers.get(GrpcSettings.AUTHORIZATION));
    }

    private static boolean isNode(Optional<Grant> grant) {
        return grant.isPresent() && grant.get().permission() == Permission.NODE;
    }
}
