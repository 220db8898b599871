package io.varve.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.BranchNames;
import io.varve.protocol.RequestValidator;
import java.util.List;

/**
 * The rights of one token: a permission on the named databases and on all whose names start with one of the prefixes.
 *
 * @param name the token's name, which is not secret
 * @param trustsBlocks whether a node decompresses only a sample of the token's raw blocks
 */
public record Grant(
        String name,
        Permission permission,
        List<String> databases,
        List<String> databasePrefixes,
        boolean trustsBlocks) {
    /** The rights of every caller of a node without authentication. */
    public static final Grant UNRESTRICTED = forAllDatabases("anonymous", Permission.NODE);

    /** The rights of the caller of a public HTTP route. */
    public static final Grant NONE = new Grant("anonymous", Permission.READ, List.of(), List.of());

    public Grant {
        databases = List.copyOf(databases);
        databasePrefixes = List.copyOf(databasePrefixes);
        RequestValidator.validateName("Token name", name);
        databases.forEach(database -> RequestValidator.validateName("Database name", database));
        checkArgument(
                permission != Permission.NODE || databasePrefixes.contains(""),
                "Token '%s' has the permission node, which cannot be limited to some databases",
                name);
    }

    public Grant(String name, Permission permission, List<String> databases, List<String> databasePrefixes) {
        this(name, permission, databases, databasePrefixes, false);
    }

    public Grant withTrustedBlocks(boolean isTrusted) {
        return new Grant(name, permission, databases, databasePrefixes, isTrusted);
    }

    public static Grant forAllDatabases(String name, Permission permission) {
        return new Grant(name, permission, List.of(), List.of(""));
    }

    public boolean coversAllDatabases() {
        return databasePrefixes.contains("");
    }

    /** Returns whether the token may know of {@code name} and read it. The grant for a database decides for its branches. */
    public boolean coversDatabase(String name) {
        String database = BranchNames.getDatabase(name);
        for (String prefix : databasePrefixes) {
            if (database.startsWith(prefix)) {
                return true;
            }
        }
        return databases.contains(database);
    }
}
