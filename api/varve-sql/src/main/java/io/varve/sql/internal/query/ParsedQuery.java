package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import io.varve.table.ColumnRange;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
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

    boolean hasNode(String type) {
        return findNodes(type).findAny().isPresent();
    }

    /** Returns ranges outside which no row of {@code table} can affect the result. */
    List<ColumnRange> findRanges(String table, TableSchema schema) {
        // One view serves all references, and a table function such as query_table can hide one.
        if (listTableReferences().stream()
                                .filter(name -> Ascii.equalsIgnoreCase(name, table))
                                .count()
                        != 1
                || definesCommonTable(table)
                || hasNode("TABLE_FUNCTION")
                || hasNode("SHOW_REF")) {
            return List.of();
        }
        return findNodes("SELECT_NODE")
                .filter(select -> !select.has("sample") && isPlainReference(select.path("from_table"), table))
                .flatMap(select -> {
                    String alias = select.at("/from_table/alias").asText();
                    return new RangeExtractor(alias.isEmpty() ? table : alias, schema)
                            .extractRanges(select.path("where_clause"));
                })
                .toList();
    }

    private static boolean isPlainReference(JsonNode source, String table) {
        return source.path("type").asText().equals("BASE_TABLE")
                && Ascii.equalsIgnoreCase(source.path("table_name").asText(), table)
                && !source.has("sample")
                && source.path("column_name_alias").isEmpty();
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
