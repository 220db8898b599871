package io.varve.server.http;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.security.Authorizer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/execute} and, for each operation of Request, {@code POST /v1/<operation>}. */
public final class JsonApi {
    private static final String OCTET_STREAM = "application/octet-stream";
    private static final int MAX_SMALL_BODY_BYTES = 64 << 10;

    private final Authorizer authorizer;
    private final Executor executor;
    private final Function<Request, Response> readRefuser;
    /** Parses large bodies one at a time, because a JSON tree can be 100 times the size of its text. */
    private final Executor largeBodyExecutor;

    /**
     * {@code executor} parses, prints and decompresses, which can take too long for a network thread. {@code
     * readRefuser} answers a read for whose result the node has no memory.
     */
    public JsonApi(Authorizer authorizer, Executor executor, Function<Request, Response> readRefuser) {
        this.readRefuser = readRefuser;
        this.authorizer = authorizer;
        this.executor = executor;
        largeBodyExecutor = MoreExecutors.newSequentialExecutor(executor);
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
        return call -> CompletableFuture.completedFuture(call)
                .thenComposeAsync(
                        ignored -> executeCall(call, operation),
                        call.body().size() > MAX_SMALL_BODY_BYTES ? largeBodyExecutor : executor);
    }

    private CompletableFuture<HttpReply> executeCall(HttpCall call, @Nullable FieldDescriptor operation) {
        Request request;
        try {
            request = JsonCodec.parseRequest(call.body(), operation);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(HttpReply.ofBadRequest(400, String.valueOf(e.getMessage())));
        }
        // The response to a mutation is small, and must never be replaced with a claim that it was not admitted.
        boolean isMutation = Requests.getKind(request) == Requests.Kind.MUTATION;
        return authorizer
                .executeRequest(call.grant(), request)
                .thenApplyAsync(
                        response -> isMutation ? HttpReply.ofResponse(response) : encodeRead(call, request, response),
                        executor);
    }

    private HttpReply encodeRead(HttpCall call, Request request, Response response) {
        boolean isRaw = response.hasBlockContent() && call.accept().contains(OCTET_STREAM);
        long estimatedSize = isRaw
                ? Integer.toUnsignedLong(response.getBlockContent().getBlock().getUncompressedSize())
                : 2L * response.getSerializedSize();
        if (!call.memoryReserver().test(estimatedSize)) {
            return HttpReply.ofResponse(readRefuser.apply(request));
        }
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
