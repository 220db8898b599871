package io.varve.server.rpc;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a defect in one request from failing the other requests of its stream, and reports each response to a listener.
 * Both share one completion stage, because this is on the commit path.
 */
public final class GuardedHandler implements RequestHandler {
    /** Runs on the thread that completes the response, and must not block. */
    public interface ResponseListener {
        void onResponse(Request request, Response response, long durationNanos);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedHandler.class);

    private final RequestHandler handler;
    private final BiFunction<Request, Response, Response> explainer;
    private final ResponseListener listener;

    public GuardedHandler(RequestHandler handler, ResponseListener listener) {
        this(handler, (request, response) -> response, listener);
    }

    /** {@code explainer} may reword a failure, before the listener sees it. */
    public GuardedHandler(
            RequestHandler handler, BiFunction<Request, Response, Response> explainer, ResponseListener listener) {
        this.explainer = explainer;
        this.handler = handler;
        this.listener = listener;
    }

    /** Reports and returns a failure that arose outside this handler. */
    public Response reportFailure(Request request, Response failure) {
        listener.onResponse(request, failure, 0);
        return failure;
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        long startNanos = System.nanoTime();
        return invokeHandler(request).handle((result, error) -> {
            Response response = error == null ? explainer.apply(request, result) : reportError(error);
            long durationNanos = System.nanoTime() - startNanos;
            listener.onResponse(request, response, durationNanos);
            return response.hasTiming() ? addNodeTime(response, durationNanos) : response;
        });
    }

    private static Response addNodeTime(Response response, long durationNanos) {
        return response.toBuilder()
                .setTiming(response.getTiming().toBuilder().setNodeUs(TimeUnit.NANOSECONDS.toMicros(durationNanos)))
                .build();
    }

    private CompletableFuture<Response> invokeHandler(Request request) {
        try {
            return handler.handle(request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Response reportError(Throwable error) {
        LOGGER.error("Request handler failed", error);
        return Failures.newResponse(FailureCode.INTERNAL, "Request handler failed: " + Futures.unwrapCause(error));
    }
}
