package io.varve.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Named figures in insertion order, printed as one JSON object or as a table. */
public final class Report {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final ObjectNode fields = JSON.createObjectNode();

    public static Report parseJson(String json) throws IOException {
        Report report = new Report();
        report.fields.setAll(JSON.readValue(json, ObjectNode.class));
        return report;
    }

    public Report put(String name, long value) {
        fields.put(name, value);
        return this;
    }

    /** A value that is not finite, such as a percentile of no samples or a ratio to zero, becomes null. */
    public Report put(String name, double value) {
        double scale = Math.abs(value) < 10 ? 1e4 : 1e2;
        fields.put(name, Double.isFinite(value) ? Double.valueOf(Math.rint(value * scale) / scale) : null);
        return this;
    }

    public Report put(String name, boolean value) {
        fields.put(name, value);
        return this;
    }

    public Report put(String name, String value) {
        fields.put(name, value);
        return this;
    }

    public Report put(String name, Report value) {
        fields.set(name, value.fields);
        return this;
    }

    public Report put(String name, List<Report> values) {
        fields.putArray(name).addAll(values.stream().map(value -> value.fields).toList());
        return this;
    }

    public Report putAll(Report other) {
        fields.setAll(other.fields);
        return this;
    }

    public Report selectFields(String... names) {
        Report selection = new Report().putAll(this);
        selection.fields.retain(names);
        return selection;
    }

    /** Returns NaN if the field is absent or null. */
    public double getNumber(String name) {
        return fields.path(name).isNumber() ? fields.path(name).doubleValue() : Double.NaN;
    }

    /** Returns the value of a scalar field as text, or the empty string if the field is absent. */
    public String getText(String name) {
        return fields.path(name).asText();
    }

    /** Whether a {@code violation_count} at any depth is positive. */
    public boolean hasViolations() {
        return fields.findValues("violation_count").stream().anyMatch(count -> count.longValue() > 0);
    }

    public String toJson() {
        return fields.toString();
    }

    public String toTable() {
        Map<String, String> rows = new LinkedHashMap<>();
        fields.properties().forEach(field -> collectRows(field.getKey(), field.getValue(), rows));
        int width = rows.keySet().stream().mapToInt(String::length).max().orElse(0);
        return rows.entrySet().stream()
                .map(row -> row.getKey() + " ".repeat(width + 2 - row.getKey().length()) + row.getValue())
                .collect(Collectors.joining("\n"));
    }

    private static void collectRows(String path, JsonNode node, Map<String, String> rows) {
        if (node.isObject()) {
            node.properties().forEach(field -> collectRows(path + "." + field.getKey(), field.getValue(), rows));
        } else if (node.isArray()) {
            for (int index = 0; index < node.size(); index++) {
                collectRows(path + "[" + index + "]", node.get(index), rows);
            }
        } else {
            rows.put(path, node.isNull() ? "not measured" : node.asText());
        }
    }
}
