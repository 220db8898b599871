package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import io.varve.table.TableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** DuckDB's syntax tree of one read-only statement. */
final class ParsedQuery {

    private final List<JsonNode> nodes = new ArrayList<>();

    ParsedQuery(SqlSession session, String sql) {
        JsonNode tree = session.query(
                "SELECT json_serialize_sql(" + SqlText.quoteString(sql) + ", skip_null := true)::VARCHAR", result -> {
                    checkState(result.next(), "The parser returned no row");
                    return new ObjectMapper().readTree(result.getString(1));
                });
        if (tree.path("error_type").asText().equals("parser")) {
            throw new TableException(
                    "Invalid SQL: " + tree.path("error_message").asText());
        }
        if (tree.path("statements").size() != 1) {
            throw new TableException(
                    "SQL is read-only; expected exactly one query, such as SELECT, DESCRIBE or SUMMARIZE");
        }
        collectNodes(tree.path("statements"));
    }

    /** Returns the name in each table reference, as it was written. */
    List<String> listTableReferences() {
        return findNodes("BASE_TABLE")
                .map(node -> node.path("table_name").asText())
                .toList();
    }

    boolean definesCommonTable(String name) {
        return nodes.stream()
                .flatMap(node -> node.at("/cte_map/map").valueStream())
                .anyMatch(entry -> Ascii.equalsIgnoreCase(entry.path("key").asText(), name));
    }

    /** Returns all names and other strings of the tree, in lower case. */
    Set<String> listLowerCaseStrings() {
        return nodes.stream()
                .flatMap(JsonNode::valueStream)
                .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                .filter(JsonNode::isTextual)
                .map(value -> Ascii.toLowerCase(value.asText()))
                .collect(Collectors.toSet());
    }

    int getMaxInListLength() {
        return Stream.concat(findNodes("COMPARE_IN"), findNodes("COMPARE_NOT_IN"))
                .mapToInt(node -> node.path("children").size() - 1)
                .max()
                .orElse(0);
    }

    boolean hasNode(String type) {
        return findNodes(type).findAny().isPresent();
    }

    private Stream<JsonNode> findNodes(String type) {
        return nodes.stream().filter(node -> node.path("type").asText().equals(type));
    }

    private void collectNodes(JsonNode node) {
        if (node.isObject()) {
            nodes.add(node);
        }
        node.forEach(this::collectNodes);
    }
}
