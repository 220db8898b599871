package io.varve.sql.internal.query;

import java.nio.file.Path;

/** Quotes users' text for SQL. */
public final class SqlText {
    private SqlText() {}

    public static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteString(Object value) {
        return "'" + value.toString().replace("'", "''") + "'";
    }

    /** Returns an expression that is null and has the type that {@code typeName} names. */
    public static String formatTypedNull(String typeName) {
        return "from_json('null', to_json(" + quoteString(typeName) + "))";
    }

    /** Returns whether values of the type may be JSON arrays or objects. */
    public static boolean isNestedType(String typeName) {
        return typeName.matches("(?s)JSON|(STRUCT|MAP)\\(.*|.*]");
    }

    /** Quotes a file for a reader function, which would otherwise expand wildcards in its name. */
    public static String quoteInputPath(Path path) {
        return quoteString(path.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
    }

    /** Returns an expression that evaluates {@code value} once, and then {@code body}, in which it has the {@code name}. */
    public static String formatBinding(String name, String value, String body) {
        return "list_transform([%s], lambda %s: %s)[1]".formatted(value, name, body);
    }
}
