package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The options of one read or write, as docs/spark.md lists them.
 *
 * @param version a number or a tag
 * @param readsChanges whether a read also returns deleted rows, with the columns of {@link ChangeColumn}
 * @param fromVersion the version after which the changes start. Without it, they start with the whole table
 */
record SourceOptions(
        Connection connection,
        String database,
        String table,
        @Nullable String version,
        boolean readsChanges,
        @Nullable Long fromVersion,
        @Nullable String idempotencyKey,
        String message) {
    private static final List<String> NAMES = List.of(
            "endpoints",
            "database",
            "table",
            "version",
            "changes",
            "fromVersion",
            "idempotencyKey",
            "message",
            "token",
            "tokenFile",
            "tls",
            "caFile");

    /** Spark also passes the options of a stream, and the properties of a table in its catalog. */
    private static final Set<String> ACCEPTED_NAMES = ImmutableSortedSet.orderedBy(String.CASE_INSENSITIVE_ORDER)
            .addAll(NAMES)
            .add("checkpointLocation", "queryName", "path", "provider", "owner", "comment", "location", "external")
            .build();

    /** Refuses an unknown option, because a misspelled {@code version} would read other rows. */
    static SourceOptions parse(CaseInsensitiveStringMap options) {
        for (String name : options.asCaseSensitiveMap().keySet()) {
            // CREATE TABLE repeats each option with this prefix.
            checkArgument(
                    ACCEPTED_NAMES.contains(name.replaceFirst("^option\\.", "")),
                    "The option '%s' is unknown; expected one of %s",
                    name,
                    NAMES);
        }
        String fromText = options.get("fromVersion");
        Long fromVersion = fromText == null ? null : Longs.tryParse(fromText);
        checkArgument(
                fromText == null || (fromVersion != null && fromVersion >= 0),
                "The option 'fromVersion' is '%s'; expected a version number",
                fromText);
        return new SourceOptions(
                Connection.create(
                        getRequired(options, "endpoints"),
                        getFlag(options, "tls"),
                        options.get("caFile"),
                        options.get("token"),
                        options.get("tokenFile")),
                getRequired(options, "database"),
                getRequired(options, "table"),
                options.get("version"),
                getFlag(options, "changes"),
                fromVersion,
                options.get("idempotencyKey"),
                options.getOrDefault("message", ""));
    }

    /** Returns the options of a table with those of one statement, such as {@code SELECT * FROM t WITH (version = 3)}. */
    static SourceOptions parse(Map<String, String> tableOptions, CaseInsensitiveStringMap statementOptions) {
        Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        options.putAll(tableOptions);
        options.putAll(statementOptions.asCaseSensitiveMap());
        return parse(new CaseInsensitiveStringMap(options));
    }

    private static String getRequired(CaseInsensitiveStringMap options, String name) {
        String value = options.getOrDefault(name, "");
        checkArgument(!value.isEmpty(), "The option '%s' is missing", name);
        return value;
    }

    private static boolean getFlag(CaseInsensitiveStringMap options, String name) {
        String value = options.getOrDefault(name, "false");
        checkArgument(value.matches("(?i)true|false"), "The option '%s' is '%s'; expected true or false", name, value);
        return Boolean.parseBoolean(value);
    }
}
