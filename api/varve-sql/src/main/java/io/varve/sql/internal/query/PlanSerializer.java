package io.varve.sql.internal.query;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.varve.table.DuckDbPlan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Has DuckDB serialize a plan whose constants are folded, and whose other expressions are as they were written. DuckDB folds
 * constants only together with rewrites that can change a predicate's result. So the constant expressions of a plan without
 * those rewrites are folded in a statement of their own. {@code _plan.py} does the same.
 */
final class PlanSerializer {
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature());
    private static final Pattern PLAIN_TYPE = Pattern.compile(
            "U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|FLOAT|DOUBLE|VARCHAR|UUID|INTERVAL|DATE|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?");

    private PlanSerializer() {}

    /** Changes the enabled optimizers of {@code session}. */
    static DuckDbPlan planQuery(SqlSession session, String sql, Set<String> optimizers) {
        JsonNode plan = serializePlan(session, sql, optimizers);
        Map<String, List<ObjectNode>> expressionsBySql = new LinkedHashMap<>();
        collectConstantExpressions(plan, expressionsBySql);
        if (!expressionsBySql.isEmpty()) {
            JsonNode constants = serializePlan(
                            session,
                            "SELECT " + String.join(", ", expressionsBySql.keySet()),
                            Optimizers.CONSTANT_FOLDING)
                    .at("/plans/0/expressions");
            int index = 0;
            for (List<ObjectNode> expressions : expressionsBySql.values()) {
                // An expression that is volatile or fails is not folded, and so skips nothing.
                if (constants.path(index++) instanceof ObjectNode constant && hasType(constant, "VALUE_CONSTANT")) {
                    expressions.stream()
                            .filter(expression -> expression.path("return_type").equals(constant.at("/value/type")))
                            .forEach(expression -> expression.removeAll().setAll(constant));
                }
            }
        }
        return new DuckDbPlan(plan.toString());
    }

    private static JsonNode serializePlan(SqlSession session, String sql, Set<String> optimizers) {
        Optimizers.enableOnly(session, optimizers);
        return session.query(
                "SELECT json_serialize_plan(%s, optimize := %s)::VARCHAR"
                        .formatted(SqlText.quoteString(sql), !optimizers.isEmpty()),
                result -> {
                    checkState(result.next(), "The planner returned no row");
                    try {
                        return JSON.readTree(result.getString(1));
                    } catch (JsonProcessingException e) {
                        // DuckDB 2.0 writes a constant NaN as no JSON parser accepts it.
                        return JSON.createObjectNode();
                    }
                });
    }

    private static void collectConstantExpressions(JsonNode node, Map<String, List<ObjectNode>> expressionsBySql) {
        if (hasType(node, "VALUE_CONSTANT")) {
            return;
        }
        String sql = formatExpression(node);
        if (sql == null) {
            node.forEach(child -> collectConstantExpressions(child, expressionsBySql));
        } else {
            expressionsBySql.computeIfAbsent(sql, key -> new ArrayList<>()).add((ObjectNode) node);
        }
    }

    /** Returns null unless {@code node} consists of constants, casts and functions, all with types that have bounds. */
    private static @Nullable String formatExpression(JsonNode node) {
        if (hasType(node, "VALUE_CONSTANT")) {
            return formatValue(node.path("value"));
        }
        boolean isCast = hasType(node, "OPERATOR_CAST");
        // A function with serialized state depends on more than its arguments.
        boolean isFunction =
                hasType(node, "BOUND_FUNCTION") && !node.path("has_serialize").asBoolean();
        String type = isCast || isFunction ? formatType(node.path("return_type")) : null;
        if (type == null) {
            return null;
        }
        List<String> arguments = new ArrayList<>();
        for (JsonNode child : node.path("children")) {
            String argument = formatExpression(child);
            if (argument == null) {
                return null;
            }
            arguments.add(argument);
        }
        JsonNode path = node.at("/qname/path");
        return isCast
                ? "CAST(%s AS %s)".formatted(String.join(", ", arguments), type)
                : "%s(%s)"
                        .formatted(
                                SqlText.quoteName(path.path(path.size() - 1).asText()), String.join(", ", arguments));
    }

    private static @Nullable String formatValue(JsonNode constant) {
        if (constant.path("is_null").asBoolean()) {
            return constant.at("/type/id").asText().equals("NULL") ? "NULL" : null;
        }
        String type = formatType(constant.path("type"));
        JsonNode value = constant.path("value");
        if (type == null) {
            return null;
        }
        if (type.equals("VARCHAR")) {
            return value.isTextual() && value.asText().indexOf('\0') < 0
                    ? SqlText.quoteString(value.asText()) + "::VARCHAR"
                    : null;
        }
        if (type.equals("INTERVAL")) {
            return "'%s months %s days %s microseconds'::INTERVAL"
                    .formatted(value.path("months"), value.path("days"), value.path("micros"));
        }
        if (type.equals("DOUBLE")) {
            return value.isNumber() ? "'" + value.asDouble() + "'::DOUBLE" : null;
        }
        if (!value.isIntegralNumber()) {
            return null;
        }
        return switch (type) {
            case "DATE" -> "(DATE '1970-01-01' + '" + value + "'::INTEGER)";
            case "TIMESTAMP" -> "make_timestamp('" + value + "'::BIGINT)";
            case "TIMESTAMP WITH TIME ZONE" -> "make_timestamptz('" + value + "'::BIGINT)";
            case "FLOAT", "UUID", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> null;
            default -> {
                int scale = constant.at("/type/type_info/scale").asInt();
                yield "'%s'::%s".formatted(new BigDecimal(value.bigIntegerValue(), scale).toPlainString(), type);
            }
        };
    }

    private static @Nullable String formatType(JsonNode type) {
        String name = type.path("id").asText();
        JsonNode info = type.path("type_info");
        if (name.equals("DECIMAL") && info.has("width")) {
            return "DECIMAL(%s,%s)"
                    .formatted(info.path("width").asInt(), info.path("scale").asInt());
        }
        // A collation or an alias is in the type's info.
        return PLAIN_TYPE.matcher(name).matches() && !info.isObject() ? name : null;
    }

    private static boolean hasType(JsonNode node, String type) {
        return node.path("type").asText().equals(type);
    }
}
