package io.varve.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Sets;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.varve.protocol.security.FileReloader;
import io.varve.protocol.security.Token;
import io.varve.server.json.StrictJson;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The JSON file that maps each token's name to its hash and its rights. In memory, grants are keyed by hash. */
public final class GrantsFile {
    private static final List<String> FIELD_NAMES = List.of("sha256", "permission", "databases", "database_prefixes");
    private static final String TRUST_FIELD_NAME = "trust_blocks";
    private static final Pattern HASH_PATTERN = Pattern.compile("[0-9a-f]{64}");
    private static final Gson GSON =
            new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();

    private GrantsFile() {}

    public static Map<String, Grant> readGrants(Path file) {
        return parseGrants(FileReloader.readFile(file));
    }

    /** Adds a token, and creates the file if needed. */
    public static void addGrant(Path file, Token token, Grant grant) throws IOException {
        updateGrants(file, grants -> {
            checkArgument(
                    grants.values().stream().noneMatch(other -> other.name().equals(grant.name())),
                    "Token '%s' already exists in %s",
                    grant.name(),
                    file);
            grants.put(token.computeHash(), grant);
        });
    }

    public static void removeGrant(Path file, String name) throws IOException {
        updateGrants(file, grants -> {
            boolean isRemoved = grants.values().removeIf(grant -> grant.name().equals(name));
            checkArgument(isRemoved, "Token '%s' does not exist in %s", name, file);
        });
    }

    static Map<String, Grant> parseGrants(ByteString content) {
        Map<String, Grant> grants = new LinkedHashMap<>();
        StrictJson.parseObject(content).asMap().forEach((name, value) -> {
            checkArgument(
                    value.isJsonObject()
                            && Sets.difference(value.getAsJsonObject().keySet(), Set.of(TRUST_FIELD_NAME))
                                    .equals(Set.copyOf(FIELD_NAMES)),
                    "Token '%s' must have exactly the fields %s, and optionally %s",
                    name,
                    FIELD_NAMES,
                    TRUST_FIELD_NAME);
            JsonObject entry = value.getAsJsonObject();
            String hash = getString(name, entry.get("sha256"));
            checkArgument(
                    HASH_PATTERN.matcher(hash).matches(),
                    "The sha256 of token '%s' is not 64 lower-case hexadecimal digits",
                    name);
            Grant grant = new Grant(
                    name,
                    Permission.parseName(getString(name, entry.get("permission"))),
                    getStrings(name, entry.get("databases")),
                    getStrings(name, entry.get("database_prefixes")),
                    entry.has(TRUST_FIELD_NAME) && getBoolean(name, entry.get(TRUST_FIELD_NAME)));
            checkArgument(grants.put(hash, grant) == null, "Token '%s' has the sha256 of another token", name);
        });
        return grants;
    }

    private static String getString(String tokenName, JsonElement value) {
        checkArgument(
                value.isJsonPrimitive() && value.getAsJsonPrimitive().isString(),
                "Token '%s' has %s where a string is expected",
                tokenName,
                value);
        return value.getAsString();
    }

    private static boolean getBoolean(String tokenName, JsonElement value) {
        checkArgument(
                value.isJsonPrimitive() && value.getAsJsonPrimitive().isBoolean(),
                "Token '%s' has %s where true or false is expected",
                tokenName,
                value);
        return value.getAsBoolean();
    }

    private static List<String> getStrings(String tokenName, JsonElement value) {
        checkArgument(value.isJsonArray(), "Token '%s' has %s where an array is expected", tokenName, value);
        return value.getAsJsonArray().asList().stream()
                .map(element -> getString(tokenName, element))
                .toList();
    }

    private static String formatGrants(Map<String, Grant> grants) {
        JsonObject json = new JsonObject();
        grants.forEach((hash, grant) -> {
            JsonObject entry = new JsonObject();
            entry.addProperty("sha256", hash);
            entry.addProperty("permission", grant.permission().toString());
            entry.add("databases", GSON.toJsonTree(grant.databases()));
            entry.add("database_prefixes", GSON.toJsonTree(grant.databasePrefixes()));
            if (grant.trustsBlocks()) {
                entry.addProperty(TRUST_FIELD_NAME, true);
            }
            json.add(grant.name(), entry);
        });
        return GSON.toJson(json) + "\n";
    }

    /** The lock keeps a concurrent update from undoing a revocation. The rename hides partial content from nodes. */
    private static synchronized void updateGrants(Path path, Consumer<Map<String, Grant>> update) throws IOException {
        Path file = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
        Path parent = Objects.requireNonNullElse(file.getParent(), file);
        checkArgument(Files.isDirectory(parent), "Directory %s does not exist", parent);
        try (FileChannel lockChannel = FileChannel.open(Path.of(file + ".lock"), CREATE, WRITE)) {
            lockChannel.lock();
            boolean exists = Files.exists(file);
            Map<String, Grant> grants = exists ? readGrants(file) : new LinkedHashMap<>();
            update.accept(grants);
            Path replacement = Path.of(file + ".new");
            if (exists) {
                // This keeps the owner and mode, on which the nodes' access depends.
                Files.copy(file, replacement, COPY_ATTRIBUTES, REPLACE_EXISTING);
            }
            Files.writeString(replacement, formatGrants(grants), CREATE, TRUNCATE_EXISTING, SYNC);
            checkState(readGrants(replacement).equals(grants), "File %s differs from what was written", replacement);
            Files.move(replacement, file, ATOMIC_MOVE);
            try (FileChannel directory = FileChannel.open(parent)) {
                directory.force(true);
            }
        }
    }
}
