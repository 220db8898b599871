package io.varve.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.varve.protocol.ProtocolVersion;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.PeerGrpc;

/** Refuses a call whose {@link ProtocolVersion} this node cannot serve, before any of its messages is read. */
final class ProtocolCheck implements ServerInterceptor {
    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        boolean isPeerCall =
                PeerGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName());
        int version = GrpcSettings.parseProtocolVersion(headers);
        if (version >= (isPeerCall ? ProtocolVersion.CURRENT : ProtocolVersion.FIRST)
                && version <= ProtocolVersion.CURRENT) {
            return next.startCall(call, headers);
        }
        call.close(
                Status.FAILED_PRECONDITION.withDescription(
                        "The node has protocol version %s, and the %s has version %s; %s"
                                .formatted(
                                        ProtocolVersion.CURRENT,
                                        isPeerCall ? "calling node" : "client",
                                        version,
                                        isPeerCall ? "stop all nodes for an upgrade" : "upgrade the nodes first")),
                new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
