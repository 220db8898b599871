package io.varve.server.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.ByteStrings;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.security.Authorizer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/execute} and, for each operation of Request, {@code POST /v1/<operation>}. */
public final class JsonApi {
    private static final String OCTET_STREAM = "application/octet-stream";

    /** A body is on the heap as text and as a tree, each twice, and as a request. */
    private static final int PARSE_COPY_COUNT = 6;

    /** What one JSON token takes in the trees besides its text, up to the limit on tokens. */
    private static final int TOKEN_BYTES = 200;

    private static final int[] TOKEN_COUNTS_BY_BYTE = IntStream.range(0, 256)
            .map(value -> "{}[]:,".indexOf(value) >= 0 ? 1 : 0)
            .toArray();

    /** A reply is printed into a buffer that doubles, and copied to two strings and to bytes. */
    private static final int PRINT_COPY_COUNT = 5;

    private static final long MAX_TREE_BYTES = 64 << 20;

    private final Authorizer authorizer;
    private final FlowControl flowControl;
    private final Function<Request, Response> readShedder;

    /** {@code readShedder} answers a read for whose result the node has no memory. */
    public JsonApi(Authorizer authorizer, FlowControl flowControl, Function<Request, Response> readShedder) {
        this.readShedder = readShedder;
        this.authorizer = authorizer;
        this.flowControl = flowControl;
    }

    public void addRoutes(HttpRoutes routes) {
        routes.addPost("/v1/execute", newHandler(null));
        for (FieldDescriptor field : Request.getDescriptor().getFields()) {
            if (field.getRealContainingOneof() != null && field.getNumber() != Request.PEER_FIELD_NUMBER) {
                routes.addPost("/v1/" + field.getName(), newHandler(field));
            }
        }
    }

    private HttpHandler newHandler(@Nullable FieldDescriptor operation) {
        return call -> submitTurn(
                        HttpMemory.getOwner(call.grant(), call.body().size()),
                        QueuedWork.Lane.MUTATION,
                        () -> executeCall(call, operation))
                .thenCompose(Function.identity());
    }

    /** Parsing, printing and decompression can take too long for a network thread. */
    private <T> CompletableFuture<T> submitTurn(String owner, QueuedWork.Lane lane, Supplier<T> turn) {
        return flowControl.workerQueue().submitTurn(owner, lane, Long.MAX_VALUE, turn);
    }

    private CompletableFuture<HttpReply> executeCall(HttpCall call, @Nullable FieldDescriptor operation) {
        long size = call.body().size();
        long parseBytes = estimateParseBytes(call.body());
        long requiredBytes = HttpMemory.estimateBodyBytes(size) + parseBytes;
        if (requiredBytes > flowControl.memoryPool().getMaxRequestBytes()) {
            return CompletableFuture.completedFuture(
                    HttpReply.ofResponse(flowControl.memoryPool().describeRefusal(requiredBytes)));
        }
        MemoryPool.Reservation reservation = flowControl
                .memoryPool()
                .newReservation(Stage.REQUESTS, "\nparser" + HttpMemory.getOwner(call.grant(), size));
        if (!reservation.tryResize(parseBytes)) {
            return CompletableFuture.completedFuture(HttpReply.ofResponse(MemoryPool.EXHAUSTED_RESPONSE));
        }
        Request request;
        try {
            request = JsonCodec.parseRequest(call.body(), operation);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(HttpReply.ofBadRequest(400, String.valueOf(e.getMessage())));
        } finally {
            reservation.release();
        }
        // The request's own reservation must not have to fit beside that of its body.
        return executeRequest(call.discardBody(), request);
    }

    private CompletableFuture<HttpReply> executeRequest(HttpCall call, Request request) {
        // The response to a mutation is small, and must never be replaced with a claim that it was not admitted.
        boolean isMutation = Requests.getKind(request) == Requests.Kind.MUTATION;
        String owner = Authorizer.getOwner(call.grant(), request);
        return authorizer
                .executeRequest(call.grant(), request)
                .thenCompose(response -> isMutation
                        ? submitTurn(owner, QueuedWork.Lane.PRIORITY, () -> HttpReply.ofResponse(response))
                        : queueRead(call, owner, request, response));
    }

    /** Delimiters within strings count too, which can only raise the estimate. Base64 has none. */
    private static long estimateParseBytes(ByteString body) {
        long tokenCount = 1;
        for (ByteBuffer part : ByteStrings.listBuffers(List.of(body))) {
            for (int index = part.position(); index < part.limit(); index++) {
                tokenCount += TOKEN_COUNTS_BY_BYTE[Byte.toUnsignedInt(part.get(index))];
            }
        }
        return PARSE_COPY_COUNT * RequestMemory.estimateArrayBytes(body.size())
                + Math.min(TOKEN_BYTES * tokenCount, MAX_TREE_BYTES);
    }

    /** {@code response} stays on the heap while it waits for a thread. */
    private CompletableFuture<HttpReply> queueRead(HttpCall call, String owner, Request request, Response response) {
        MemoryPool.Reservation reservation = flowControl.memoryPool().newReservation(Stage.REQUESTS, owner);
        if (!reservation.tryResize(RequestMemory.estimateResponseBytes(response))) {
            return CompletableFuture.completedFuture(HttpReply.ofResponse(readShedder.apply(request)));
        }
        return submitTurn(owner, QueuedWork.Lane.READ, () -> encodeRead(call, request, response))
                .whenComplete((reply, error) -> reservation.release());
    }

    private HttpReply encodeRead(HttpCall call, Request request, Response response) {
        boolean isRaw = response.hasBlockContent() && call.accept().contains(OCTET_STREAM);
        long encodingBytes = isRaw
                ? RequestMemory.estimateArrayBytes(Integer.toUnsignedLong(
                        response.getBlockContent().getBlock().getUncompressedSize()))
                : estimatePrintBytes(response);
        if (!call.memoryReserver().test(encodingBytes)) {
            return HttpReply.ofResponse(readShedder.apply(request));
        }
        HttpReply reply = encodeResponse(response, isRaw);
        return call.memoryReserver()
                        .test(RequestMemory.estimateArrayBytes(reply.body().size()))
                ? reply
                : HttpReply.ofResponse(readShedder.apply(request));
    }

    /** Base64 adds a third. The field names of a page take about as much as its objects. */
    private static long estimatePrintBytes(Response response) {
        long byteCount = response.hasBlockContent()
                ? response.getSerializedSize()
                : RequestMemory.estimateResponseBytes(response);
        return PRINT_COPY_COUNT * RequestMemory.estimateArrayBytes(byteCount + byteCount / 3);
    }

    private static HttpReply encodeResponse(Response response, boolean isRaw) {
        if (!isRaw) {
            return HttpReply.ofResponse(response);
        }
        try {
            byte[] content = BlockCodec.decompressBlock(response.getBlockContent());
            return new HttpReply(200, OCTET_STREAM, UnsafeByteOperations.unsafeWrap(content));
        } catch (IllegalArgumentException e) {
            return HttpReply.ofResponse(Failures.newResponse(FailureCode.CORRUPT_DATA, String.valueOf(e.getMessage())));
        }
    }
}
