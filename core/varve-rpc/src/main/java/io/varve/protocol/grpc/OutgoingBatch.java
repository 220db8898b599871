package io.varve.protocol.grpc;

import com.google.protobuf.CodedOutputStream;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.varve.protocol.v1.RequestBatch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** The encoding of one {@link RequestBatch}, which gRPC drains into its buffers. */
final class OutgoingBatch extends InputStream implements Drainable, KnownLength {
    static final MethodDescriptor.Marshaller<OutgoingBatch> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(OutgoingBatch batch) {
            return batch;
        }

        @Override
        public OutgoingBatch parse(InputStream stream) {
            throw new UnsupportedOperationException("A client parses no RequestBatch");
        }
    };

    private static final int MAX_BUFFER_BYTES = 4 << 10;

    private final List<PendingCall> calls = new ArrayList<>();
    private final long firstCallId;
    private int byteCount;

    OutgoingBatch(long firstCallId) {
        this.firstCallId = firstCallId;
    }

    /** Adds {@code call} under the next consecutive call id. */
    void addCall(PendingCall call, long nowNanos) {
        int size = call.prepareRequest(nowNanos);
        byteCount += CodedOutputStream.computeUInt64Size(RequestBatch.CALL_IDS_FIELD_NUMBER, firstCallId + calls.size())
                + CodedOutputStream.computeUInt32Size(RequestBatch.REQUESTS_FIELD_NUMBER, size)
                + size;
        calls.add(call);
    }

    @Override
    public int available() {
        return byteCount;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
        CodedOutputStream output = CodedOutputStream.newInstance(target, Math.min(byteCount, MAX_BUFFER_BYTES));
        long callId = firstCallId;
        for (PendingCall call : calls) {
            output.writeUInt64(RequestBatch.CALL_IDS_FIELD_NUMBER, callId++);
            call.writeRequest(RequestBatch.REQUESTS_FIELD_NUMBER, output);
        }
        output.flush();
        return byteCount;
    }

    @Override
    public int read() {
        throw new UnsupportedOperationException("An OutgoingBatch supports only drainTo");
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        return read();
    }
}
