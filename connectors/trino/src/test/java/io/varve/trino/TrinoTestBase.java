package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.jdbc.Row;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.LocalSecrets;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.security.Token;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import io.varve.simulator.LatencyProfile;
import io.varve.sql.ExportTarget;
import io.varve.sql.ProgressListener;
import io.varve.sql.VarveSql;
import io.varve.sql.file.FileFormat;
import io.varve.sql.file.ImportOptions;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a database, in one Trino and one cluster of three nodes with TLS and tokens, which all test classes share. */
abstract class TrinoTestBase {
    static final int SHARD_COUNT = 8;

    private static final Pattern DATE = Pattern.compile("([-+]?\\d{4,})(-\\d\\d-\\d\\d)( \\(BC\\))?(.*?)(\\+00| UTC)?");
    private static final AtomicLong NAME_COUNT = new AtomicLong();

    static Path directory;
    static LocalCluster cluster;
    static LocalSecrets secrets;
    static VarveClient client;
    static TrinoServer trino;

    Database database;

    /** Uses the catalog {@code varve}, which has no token of its own, with an administrator's token. */
    Connection connection;

    @BeforeAll
    static void startServers() throws IOException {
        if (directory != null) {
            return;
        }
        directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "servers");
        cluster = LocalCluster.start(new ClusterConfig(directory)
                .shardCount(SHARD_COUNT)
                .profile(LatencyProfile.NONE)
                .nodeJvmOptions(List.of("-Xmx768m"))
                .secured(true));
        secrets = new LocalSecrets(directory.resolve("secrets"));
        client = VarveClient.builder()
                .endpoints(cluster.getConnectionString())
                .credentials(cluster.getCredentials())
                .build();
        String catalog = "connector.name=varve\nvarve.endpoints=%s\nvarve.ca-file=%s\n"
                .formatted(cluster.getConnectionString(), secrets.getCaFile());
        Path narrowTokenFile =
                Files.writeString(directory.resolve("narrow-token"), createToken(Permission.WRITE, "other"));
        trino = new TrinoServer(
                directory,
                Map.of(
                        "varve", catalog,
                        "with_token", catalog + "varve.token-file=" + secrets.getAdminTokenFile(),
                        "with_narrow_holds", catalog + "varve.hold-token-file=" + narrowTokenFile,
                        "with_holds", catalog + "varve.hold-token-file=" + secrets.getAdminTokenFile()),
                List.of("-XX:ActiveProcessorCount=4"));
        trino.waitUntilStarted();
    }

    @BeforeEach
    void connect() throws IOException, SQLException {
        database = createDatabase(generateName());
        connection = trino.connect(
                "varve",
                database.getName(),
                Files.readString(secrets.getAdminTokenFile()).strip());
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    /** No result is a prefix of another. */
    static String generateName() {
        return "test%04d".formatted(NAME_COUNT.incrementAndGet());
    }

    static Database createDatabase(String name) {
        client.createDatabase(name);
        return client.getDatabase(name);
    }

    /** Returns a new token for the databases whose names start with {@code prefix}, once every node accepts it. */
    static String createToken(Permission permission, String prefix) throws IOException {
        Token token = Token.generate();
        GrantsFile.addGrant(
                secrets.getGrantsFile(), token, new Grant(generateName(), permission, List.of(), List.of(prefix)));
        for (ServerProcess node : cluster.getNodes()) {
            Polling.waitUntil(
                    node.getName() + " accepts the token", Duration.ofMinutes(1), () -> acceptsToken(node, token));
        }
        return token.getSecret();
    }

    /** Appends the result of the DuckDB query {@code sql}, or with {@code upsertKey} upserts it. */
    static void importRows(Database target, String table, String sql, String... upsertKey) throws IOException {
        Path file = directory.resolve(generateName() + ".arrow");
        VarveSql.exportQuery(target.getSnapshot(), sql, new ExportTarget(file, FileFormat.ARROW));
        importFile(target, table, file, new ImportOptions().upsertKey(List.of(upsertKey)));
    }

    /** Deletes {@code file} afterwards. */
    static void importFile(Database target, String table, Path file, ImportOptions options) throws IOException {
        VarveSql.importFiles(target, table, List.of(file), options, WriteOptions.DEFAULT, ProgressListener.NONE);
        Files.delete(file);
    }

    List<List<Object>> queryTrino(String sql) throws SQLException {
        return TrinoServer.runQuery(connection, sql).rows();
    }

    /** Returns the first value of each row. */
    static List<Object> queryColumn(Connection connection, String sql) throws SQLException {
        return TrinoServer.runQuery(connection, sql).rows().stream()
                .map(List::getFirst)
                .toList();
    }

    /** Returns the rows that {@code varve sql} prints. */
    static List<List<Object>> queryVarve(Snapshot snapshot, String sql) {
        List<List<Object>> result = new ArrayList<>();
        VarveSql.runQuery(snapshot, sql, /* parsesNested= */ true, (_, rows) -> rows.forEach(result::add));
        return result;
    }

    void assertSameRows(String sql) throws SQLException {
        assertSameRows(queryTrino(sql), queryVarve(database.getSnapshot(), sql));
    }

    static void assertSameRows(List<List<Object>> trinoRows, List<List<Object>> varveRows) {
        assertThat(varveRows).isNotEmpty();
        assertThat(normalizeValue(trinoRows)).isEqualTo(normalizeValue(varveRows));
    }

    /** Removes the differences between the two clients' classes, and between the engines' spellings of a date or a time. */
    private static Object normalizeValue(Object value) {
        return switch (value) {
            case null -> null;
            case Object[] elements -> normalizeValue(Arrays.asList(elements));
            case List<?> elements ->
                elements.stream().map(TrinoTestBase::normalizeValue).toList();
            case Map<?, ?> entries -> {
                Map<String, Object> result = new TreeMap<>();
                entries.forEach((key, element) -> result.put(key.toString(), normalizeValue(element)));
                yield result;
            }
            case Row row -> {
                Map<String, Object> result = new HashMap<>();
                row.getFields().forEach(field -> result.put(field.getName().orElseThrow(), field.getValue()));
                yield normalizeValue(result);
            }
            case Float _, Double _ -> value;
            case Number number -> new BigDecimal(number.toString());
            case String text -> normalizeText(text);
            default -> value;
        };
    }

    private static String normalizeText(String text) {
        String time = text.replaceFirst("(:\\d\\d\\.\\d*?[1-9])0+\\b|(:\\d\\d)\\.0+\\b", "$1$2")
                .replaceFirst("^([\\d:.]+[-+]\\d\\d):00$", "$1");
        Matcher date = DATE.matcher(time);
        if (!date.matches()) {
            return time;
        }
        int year = Integer.parseInt(date.group(1));
        return (date.group(3) == null ? year : 1 - year) + date.group(2) + date.group(4);
    }

    private static boolean acceptsToken(ServerProcess node, Token token) {
        try (VarveClient probe = VarveClient.builder()
                .endpoints(node.getAddress())
                .credentials(cluster.getCredentials().withToken(token))
                .build()) {
            probe.getClusterStatus();
            return true;
        } catch (RejectedException e) {
            return false;
        }
    }
}
