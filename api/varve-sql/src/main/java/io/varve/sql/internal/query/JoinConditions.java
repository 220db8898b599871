package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Moves the equalities within an {@code OR} of an {@code ON} or {@code WHERE} clause out of it, so that DuckDB can use a hash join.
 * DuckDB's expression rewriter would do that, but has rules that change results. Python's {@code _join_conditions.py} is the same.
 */
final class JoinConditions {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Set<String> EQUALITY_TYPES = Set.of("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM");
    /** A null that is cast to a union is no longer null, so {@code IS NOT DISTINCT FROM} would differ. */
    private static final Pattern UNION_TYPE = Pattern.compile("(?i)union(_value)?\"?\\(");

    private final SqlSession session;

    private JoinConditions(SqlSession session) {
        this.session = session;
    }

    /** Returns a query with the result of {@code sql}, which reads tables with {@code schemas}. */
    static String extractEqualities(SqlSession session, String sql, Collection<TableSchema> schemas) {
        return new JoinConditions(session).rewriteQuery(sql, schemas);
    }

    private String rewriteQuery(String sql, Collection<TableSchema> schemas) {
        JsonNode original = parseQuery(sql);
        JsonNode tree = original.deepCopy();
        rewriteConditions(tree);
        if (tree.equals(original) || !listUnnamedColumns(tree).equals(listUnnamedColumns(original))) {
            return sql;
        }
        String rewritten;
        try {
            rewritten = selectText("json_deserialize_sql(" + SqlText.quoteString(tree.toString()) + ")");
        } catch (TableException e) {
            // DuckDB reads no tree with over 256 levels.
            return sql;
        }
        boolean hasUnionType = Stream.concat(
                        Stream.of(rewritten),
                        schemas.stream()
                                .flatMap(schema -> schema.columns().stream())
                                .map(column -> column.type().toSql()))
                .anyMatch(UNION_TYPE.asPredicate());
        // DuckDB prints some trees as the text of other trees.
        boolean isExact = normalizeValueLists(parseQuery(rewritten).at("/statements/0/node"))
                .equals(normalizeValueLists(tree.at("/statements/0/node")));
        return isExact && !hasUnionType ? rewritten : sql;
    }

    private void rewriteConditions(JsonNode node) {
        node.forEach(this::rewriteConditions);
        String key = node.path("ref_type").asText().equals("REGULAR") ? "condition" : "where_clause";
        if (node.hasNonNull(key)) {
            List<JsonNode> conjuncts = listTerms(node.get(key), "AND").stream()
                    .flatMap(conjunct -> splitDisjunction(conjunct).stream())
                    .toList();
            ((ObjectNode) node).set(key, combineTerms(conjuncts, "AND"));
        }
    }

    /** Returns conjuncts that are all true exactly if {@code condition} is. */
    private List<JsonNode> splitDisjunction(JsonNode condition) {
        List<List<JsonNode>> branches = listTerms(condition, "OR").stream()
                .map(branch -> listTerms(branch, "AND"))
                .toList();
        if (branches.size() == 1) {
            return List.of(condition);
        }
        for (JsonNode equality : branches.stream().flatMap(List::stream).toList()) {
            if (!EQUALITY_TYPES.contains(equality.path("type").asText())) {
                continue;
            }
            JsonNode left = equality.get("left");
            JsonNode right = equality.get("right");
            JsonNode mirrored = createComparison(equality.get("type").asText(), right, left);
            Predicate<JsonNode> isEquality = term -> term.equals(equality) || term.equals(mirrored);
            Set<JsonNode> nullTests = ImmutableSet.of(createNullTest(left), createNullTest(right));
            if (!branches.stream()
                            .allMatch(branch -> branch.stream().anyMatch(isEquality) || branch.containsAll(nullTests))
                    || !isJoinKey(left)
                    || !isJoinKey(right)) {
                continue;
            }
            if (branches.stream().anyMatch(branch -> branch.stream().noneMatch(isEquality))) {
                return List.of(createComparison("COMPARE_NOT_DISTINCT_FROM", left, right), condition);
            }
            if (branches.stream().anyMatch(branch -> branch.stream().allMatch(isEquality))) {
                return List.of(equality, condition);
            }
            List<JsonNode> remainders = branches.stream()
                    .map(branch -> combineTerms(
                            branch.stream().filter(isEquality.negate()).toList(), "AND"))
                    .toList();
            return Stream.concat(Stream.of(equality), splitDisjunction(combineTerms(remainders, "OR")).stream())
                    .toList();
        }
        return List.of(condition);
    }

    /** Returns whether {@code operand} reads a column, and has the same value at each evaluation. */
    private boolean isJoinKey(JsonNode operand) {
        List<String> classes = operand.findValuesAsText("class");
        if (!classes.contains("COLUMN_REF") || classes.contains("SUBQUERY") || classes.contains("STAR")) {
            return false;
        }
        List<String> names = operand.findValuesAsText("function_name").stream()
                .map(name -> SqlText.quoteString(Ascii.toLowerCase(name)))
                .toList();
        return names.isEmpty()
                || !session.hasRow(
                        "system.main.duckdb_functions()",
                        "stability = 'VOLATILE' AND function_name IN (" + String.join(", ", names) + ")");
    }

    private JsonNode parseQuery(String sql) {
        JsonNode tree =
                session.query("SELECT json_serialize_sql(" + SqlText.quoteString(sql) + ")::VARCHAR", result -> {
                    checkState(result.next(), "The parser returned no row");
                    return JSON.readTree(result.getString(1));
                });
        removeLocations(tree);
        return tree;
    }

    private String selectText(String expression) {
        return session.query("SELECT " + expression, result -> {
            checkState(result.next(), "%s returned no row", expression);
            return result.getString(1);
        });
    }

    private static void removeLocations(JsonNode node) {
        if (node instanceof ObjectNode object) {
            object.remove(List.of("query_location", "query_location_length"));
        }
        node.forEach(JoinConditions::removeLocations);
    }

    /** Removes the subquery in which DuckDB prints each {@code VALUES} list. */
    private static JsonNode normalizeValueLists(JsonNode node) {
        if (node instanceof ObjectNode object) {
            object.properties().forEach(entry -> entry.setValue(normalizeValueLists(entry.getValue())));
        } else {
            node.forEach(JoinConditions::normalizeValueLists);
        }
        JsonNode source = node.at("/subquery/node/from_table");
        boolean isWrapper = node.path("alias").asText().equals("valueslist")
                && source.path("type").asText().equals("EXPRESSION_LIST");
        return isWrapper ? source : node;
    }

    /** A column without an alias is named after its expression, which therefore must not change. */
    private static List<JsonNode> listUnnamedColumns(JsonNode node) {
        return Streams.stream(Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(node))
                .flatMap(descendant -> descendant.path("select_list").valueStream())
                .filter(column -> column.path("alias").asText().isEmpty())
                .toList();
    }

    private static List<JsonNode> listTerms(JsonNode condition, String operator) {
        return condition.path("type").asText().equals("CONJUNCTION_" + operator)
                ? condition.get("children").valueStream().toList()
                : List.of(condition);
    }

    private static JsonNode combineTerms(List<JsonNode> terms, String operator) {
        if (terms.size() == 1) {
            return terms.get(0);
        }
        ArrayNode children = JSON.createArrayNode();
        terms.forEach(term -> children.addAll(listTerms(term, operator)));
        return createExpression("CONJUNCTION", "CONJUNCTION_" + operator).set("children", children);
    }

    private static JsonNode createComparison(String type, JsonNode left, JsonNode right) {
        return createExpression("COMPARISON", type)
                .<ObjectNode>set("left", left)
                .set("right", right);
    }

    private static JsonNode createNullTest(JsonNode operand) {
        return createExpression("OPERATOR", "OPERATOR_IS_NULL")
                .set("children", JSON.createArrayNode().add(operand));
    }

    private static ObjectNode createExpression(String expressionClass, String type) {
        return JSON.createObjectNode()
                .put("class", expressionClass)
                .put("type", type)
                .put("alias", "");
    }
}
