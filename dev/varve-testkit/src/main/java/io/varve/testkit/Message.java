package io.varve.testkit;

import com.google.common.base.Ascii;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.jspecify.annotations.Nullable;

/** A request or, if {@code response} is set, the response to it, between the processes at two addresses. */
public record Message(
        String source,
        String destination,
        Request request,
        @Nullable Response response) {
    private static final int MAX_DESCRIPTION_LENGTH = 400;

    public static String formatProto(MessageOrBuilder message) {
        return Ascii.truncate(
                TextFormat.printer().emittingSingleLine(true).printToString(message), MAX_DESCRIPTION_LENGTH, "...");
    }

    public boolean involves(String address) {
        return source.equals(address) || destination.equals(address);
    }

    public boolean isResponse() {
        return response != null;
    }

    @Override
    public String toString() {
        String content = response == null
                ? formatProto(request)
                : "response to " + request.getOperationCase() + " " + request.getRequestId() + " "
                        + formatProto(response);
        return source + " -> " + destination + " " + content;
    }
}
