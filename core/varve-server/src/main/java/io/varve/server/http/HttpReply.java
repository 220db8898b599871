package io.varve.server.http;

import com.google.protobuf.ByteString;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;

/** An HTTP response. The server adds the headers that confine it to its own origin and forbid inline scripts. */
public record HttpReply(int status, String contentType, ByteString body) {
    public static final String JSON = "application/json";

    public static HttpReply ofText(int status, String text) {
        return new HttpReply(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(text));
    }

    public static HttpReply ofJson(int status, String json) {
        return new HttpReply(status, JSON, ByteString.copyFromUtf8(json + "\n"));
    }

    /** Returns the JSON form of {@code response}, with the status that its failure implies. */
    public static HttpReply ofResponse(Response response) {
        return ofJson(response.hasFailure() ? getStatus(response.getFailure()) : 200, JsonCodec.printMessage(response));
    }

    /** Refuses a request that was not decoded. That proves nothing about other attempts, so it is not INVALID. */
    static HttpReply ofBadRequest(int status, String message) {
        return ofJson(status, JsonCodec.printMessage(Failures.newResponse(FailureCode.BAD_HTTP_REQUEST, message)));
    }

    private static int getStatus(Failure failure) {
        return switch (failure.getOutcomeClass()) {
            case INVALID -> 400;
            case REFUSED -> failure.getCode().name().endsWith("_NOT_FOUND") ? 404 : 409;
            case IDENTITY_REUSED -> 422;
            case NOT_ADMITTED ->
                switch (failure.getCode()) {
                    case UNAUTHENTICATED -> 401;
                    case PERMISSION_DENIED -> 403;
                    case TOO_LARGE -> 413;
                    case OVERLOADED -> 429;
                    default -> 503;
                };
            case UNCERTAIN, UNRECOGNIZED -> failure.getCode() == FailureCode.TIMEOUT ? 504 : 500;
        };
    }
}
