package io.varve.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Named figures in insertion order, printed as one JSON object or as a table. */
public final class Report {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final ObjectNode fields;

    public Report() {
        this(JSON.createObjectNode());
    }

    private Report(ObjectNode fields) {
        this.fields = fields;
    }

    public static Report parseJson(String json) throws IOException {
        return new Report(JSON.readValue(json, ObjectNode.class));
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

    public Report omitFields(String... names) {
        Report selection = new Report().putAll(this);
        selection.fields.remove(List.of(names));
        return selection;
    }

    public List<String> listFields() {
        return ImmutableList.copyOf(fields.fieldNames());
    }

    /** Returns an empty report if the field is absent. */
    public Report getReport(String name) {
        return fields.path(name) instanceof ObjectNode object ? new Report(object) : new Report();
    }

    /** Returns an empty list if the field is absent. */
    public List<Report> getReports(String name) {
        return Streams.stream(fields.path(name))
                .map(row -> new Report((ObjectNode) row))
                .toList();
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

    /** Returns one table of the single figures, and one for each list that is not empty. */
    public String toMarkdown() {
        Map<String, String> figures = new LinkedHashMap<>();
        List<String> lists = new ArrayList<>();
        fields.properties().forEach(field -> {
            if (field.getValue().isArray()) {
                lists.add(field.getKey());
            } else {
                collectRows(field.getKey(), field.getValue(), figures);
            }
        });
        StringBuilder text = new StringBuilder(formatTable(figures.entrySet().stream()
                .map(figure -> new Report().put("figure", figure.getKey()).put("value", figure.getValue()))
                .toList()));
        lists.stream()
                .filter(name -> !getReports(name).isEmpty())
                .forEach(name ->
                        text.append("\n### ").append(name).append("\n\n").append(formatTable(getReports(name))));
        return text.toString();
    }

    private static String formatTable(List<Report> rows) {
        List<String> columns = rows.stream()
                .flatMap(row -> row.listFields().stream())
                .distinct()
                .toList();
        StringBuilder text = new StringBuilder(formatRow(columns.stream()));
        text.append("|---".repeat(columns.size())).append("|\n");
        rows.forEach(row -> text.append(formatRow(columns.stream().map(name -> formatCell(row.fields.path(name))))));
        return text.toString();
    }

    private static String formatCell(JsonNode value) {
        return value.isDouble() ? value.decimalValue().stripTrailingZeros().toPlainString() : value.asText("");
    }

    private static String formatRow(Stream<String> cells) {
        return cells.map(cell -> cell.replace("|", "\\|").replace('\n', ' '))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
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
