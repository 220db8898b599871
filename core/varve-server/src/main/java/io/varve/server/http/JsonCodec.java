package io.varve.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.util.JsonFormat;
import io.varve.protocol.v1.Request;
import io.varve.server.json.StrictJson;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts between messages and the protobuf JSON mapping. */
public final class JsonCodec {
    private static final int MAX_ERROR_LENGTH = 300;
    private static final int MIN_EXTRACTED_LENGTH = 1024;

    /** It is not empty, so the parser still finds a field that is set under both of its names. */
    private static final JsonPrimitive BYTES_PLACEHOLDER = new JsonPrimitive("AA==");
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
        JsonObject fields = operation == null ? json : nestOperation(json, operation);
        List<Consumer<Message.Builder>> setters = extractBytesFields(fields, Request.getDescriptor());
        try {
            JsonFormat.parser().merge(fields.toString(), request);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(
                    Ascii.truncate(String.valueOf(e.getMessage()), MAX_ERROR_LENGTH, "..."), e);
        }
        setters.forEach(setter -> setter.accept(request));
        return request.build();
    }

    /**
     * Checks the bytes fields of {@code object}, and replaces the long ones, which the parser would decode twenty times slower than the
     * JDK. Returns the functions that set them in the parsed message.
     */
    private static List<Consumer<Message.Builder>> extractBytesFields(JsonObject object, Descriptor type) {
        List<Consumer<Message.Builder>> setters = new ArrayList<>();
        for (Map.Entry<String, JsonElement> entry : object.entrySet()) {
            FieldDescriptor field = findField(type, entry.getKey());
            JsonElement value = entry.getValue();
            if (field == null) {
                continue;
            }
            if (field.isRepeated() && value.isJsonArray()) {
                for (int index = 0; index < value.getAsJsonArray().size(); index++) {
                    int elementIndex = index;
                    for (Consumer<Message.Builder> setter :
                            checkValue(value.getAsJsonArray().get(index), field)) {
                        setters.add(message -> setter.accept(message.getRepeatedFieldBuilder(field, elementIndex)));
                    }
                }
                continue;
            }
            for (Consumer<Message.Builder> setter : checkValue(value, field)) {
                setters.add(message -> setter.accept(message.getFieldBuilder(field)));
            }
            decodeLongBytes(value, field).ifPresent(bytes -> {
                entry.setValue(BYTES_PLACEHOLDER);
                setters.add(message -> message.setField(field, bytes));
            });
        }
        return setters;
    }

    /** Returns the setters of a message. The parser would decode the text of a number or a boolean as base64. It reports all other type errors. */
    private static List<Consumer<Message.Builder>> checkValue(JsonElement value, FieldDescriptor field) {
        if (field.getType() == FieldDescriptor.Type.BYTES) {
            checkArgument(
                    value.isJsonNull()
                            || (value.isJsonPrimitive()
                                    && value.getAsJsonPrimitive().isString()),
                    "Field %s must be a base64 string",
                    field.getFullName());
        }
        return field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField() && value.isJsonObject()
                ? extractBytesFields(value.getAsJsonObject(), field.getMessageType())
                : List.of();
    }

    /** Leaves the URL-safe alphabet and invalid text to the parser. */
    private static Optional<ByteString> decodeLongBytes(JsonElement value, FieldDescriptor field) {
        if (field.getType() != FieldDescriptor.Type.BYTES
                || value.isJsonNull()
                || value.getAsString().length() < MIN_EXTRACTED_LENGTH) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(value.getAsString())));
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static @Nullable FieldDescriptor findField(Descriptor type, String name) {
        return type.getFields().stream()
                .filter(field ->
                        field.getName().equals(name) || field.getJsonName().equals(name))
                .findFirst()
                .orElse(null);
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
