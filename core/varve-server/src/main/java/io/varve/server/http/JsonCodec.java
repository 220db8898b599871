package io.varve.server.http;

import com.google.common.base.Ascii;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import io.varve.protocol.v1.Request;
import io.varve.server.json.StrictJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between messages and the protobuf JSON mapping. */
public final class JsonCodec {
    private static final int MAX_ERROR_LENGTH = 300;
    // UNCERTAIN and INTERNAL are zero, and must not be omitted.
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer()
            .alwaysPrintFieldsWithNoPresence()
            .preservingProtoFieldNames()
            .omittingInsignificantWhitespace();

    private JsonCodec() {}

    public static String printMessage(MessageOrBuilder message) {
        try {
            return PRINTER.print(message);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "Cannot print " + message.getDescriptorForType().getName(), e);
        }
    }

    /**
     * Parses a request, or throws {@link IllegalArgumentException}.
     *
     * @param operation if not null, {@code body} has this operation's fields beside the request's own
     */
    static Request parseRequest(ByteString body, @Nullable FieldDescriptor operation) {
        JsonObject json = body.isEmpty() ? new JsonObject() : StrictJson.parseObject(body);
        Request.Builder request = Request.newBuilder();
        try {
            JsonFormat.parser().merge((operation == null ? json : nestOperation(json, operation)).toString(), request);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(
                    Ascii.truncate(String.valueOf(e.getMessage()), MAX_ERROR_LENGTH, "..."), e);
        }
        return request.build();
    }

    private static JsonObject nestOperation(JsonObject fields, FieldDescriptor operation) {
        JsonObject request = new JsonObject();
        for (FieldDescriptor field : Request.getDescriptor().getFields()) {
            for (String name : List.of(field.getName(), field.getJsonName())) {
                JsonElement value = field.getRealContainingOneof() == null ? fields.remove(name) : null;
                if (value != null) {
                    request.add(name, value);
                }
            }
        }
        request.add(operation.getName(), fields);
        return request;
    }
}
