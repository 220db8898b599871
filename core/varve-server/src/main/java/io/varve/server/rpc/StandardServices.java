package io.varve.server.rpc;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Limits the messages of gRPC's health and reflection services, which keep what they parse outside the memory pool. */
final class StandardServices {
    /** A request holds a service name or a symbol. */
    static final int MAX_MESSAGE_BYTES = 2 << 10;

    private StandardServices() {}

    static <I, O> ServerMethodDefinition<I, O> limitMessages(ServerMethodDefinition<I, O> definition) {
        MethodDescriptor<I, O> method = definition.getMethodDescriptor();
        return ServerMethodDefinition.create(
                method.toBuilder(new LimitedMarshaller<>(method.getRequestMarshaller()), method.getResponseMarshaller())
                        .build(),
                (call, headers) -> {
                    ServerCall<I, O> closable = new ClosableCall<>(call);
                    ReceiveMeter meter = ReceiveMeter.KEY.get();
                    meter.setMaxMessageBytes(MAX_MESSAGE_BYTES);
                    meter.setCallCloser(status -> closable.close(status, new Metadata()));
                    return definition.getServerCallHandler().startCall(closable, headers);
                });
    }

    /** {@link ReceiveMeter} sees only the compressed size of a message. */
    private record LimitedMarshaller<T>(MethodDescriptor.Marshaller<T> delegate)
            implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T message) {
            return delegate.stream(message);
        }

        @Override
        public T parse(InputStream stream) {
            try {
                return delegate.parse(
                        new ByteArrayInputStream(ReceivedMessage.readLimitedBytes(stream, MAX_MESSAGE_BYTES)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A call that can be closed without its service's knowledge. */
    private static final class ClosableCall<I, O> extends ForwardingServerCall.SimpleForwardingServerCall<I, O> {
        private boolean isClosed;

        ClosableCall(ServerCall<I, O> call) {
            super(call);
        }

        @Override
        public synchronized void sendHeaders(Metadata headers) {
            if (!isClosed) {
                super.sendHeaders(headers);
            }
        }

        @Override
        public synchronized void sendMessage(O message) {
            if (!isClosed) {
                super.sendMessage(message);
            }
        }

        @Override
        public synchronized void close(Status status, Metadata trailers) {
            if (!isClosed) {
                isClosed = true;
                super.close(status, trailers);
            }
        }
    }
}
