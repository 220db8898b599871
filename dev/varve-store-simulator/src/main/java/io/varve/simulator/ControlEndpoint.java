package io.varve.simulator;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.Unpooled;
import java.io.IOException;

/** Serves the JSON control API. It has no latency or faults, and is not counted. */
final class ControlEndpoint {
    /** The first path segment. S3 forbids underscores in bucket names, so it hides no bucket. */
    static final String PATH_SEGMENT = "_simulator";

    static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    private final ObjectTable table;
    private final FaultInjector faultInjector;
    private final CounterRecorder counters;

    ControlEndpoint(ObjectTable table, FaultInjector faultInjector, CounterRecorder counters) {
        this.table = table;
        this.faultInjector = faultInjector;
        this.counters = counters;
    }

    Response handleRequest(RequestHead head, byte[] body) {
        try {
            return routeRequest(head, body);
        } catch (IOException | IllegalArgumentException e) {
            throw new S3Exception(400, "InvalidArgument", "Invalid control request: " + e.getMessage());
        }
    }

    private Response routeRequest(RequestHead head, byte[] body) throws IOException {
        String[] segments = head.getKey().split("/", 2);
        switch (head.getMethod() + " " + segments[0] + (segments.length > 1 ? "/ID" : "")) {
            case "GET counters" -> {
                return createJsonResponse(counters.getCounters(table, faultInjector.getInjectedCounts()));
            }
            case "POST faults" -> {
                return createJsonResponse(faultInjector.addFault(parseBody(body, Fault.class)));
            }
            case "DELETE counters" -> counters.resetCounters();
            case "DELETE faults" -> faultInjector.clearFaults();
            case "DELETE faults/ID" -> faultInjector.removeFault(Long.parseLong(segments[1]));
            case "PUT profile" -> faultInjector.setLatencyModel(parseBody(body, LatencyModel.class));
            default -> throw head.createUnsupportedException();
        }
        return new Response(204);
    }

    private static <T> T parseBody(byte[] body, Class<T> type) throws IOException {
        T value = JSON.readValue(body, type);
        if (value == null) {
            throw new IllegalArgumentException("the body is null; expected a JSON object");
        }
        return value;
    }

    private static Response createJsonResponse(Object value) throws IOException {
        return new Response(200, Unpooled.wrappedBuffer(JSON.writeValueAsBytes(value)))
                .setHeader("Content-Type", "application/json");
    }
}
