package io.varve.spark;

import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.security.Credentials;
import io.varve.sql.ExportTarget;
import io.varve.sql.ProgressListener;
import io.varve.sql.VarveSql;
import io.varve.sql.file.FileFormat;
import io.varve.sql.file.ImportOptions;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** A new database, with the library behind {@code varve sql} and {@code varve import}. */
final class TestDatabase implements AutoCloseable {
    final Database database;
    private final LocalCluster cluster;
    private final Path directory;
    private final VarveClient client;

    TestDatabase(LocalCluster cluster, Path directory) {
        this.cluster = cluster;
        this.directory = directory;
        client = VarveClient.builder()
                .endpoints(cluster.getConnectionString())
                .credentials(cluster.getCredentials())
                .build();
        database = client.getDatabase("db-" + UUID.randomUUID());
        client.createDatabase(database.getName());
    }

    /** Returns Spark's options for {@code table}, with further {@code namesAndValues}. */
    Map<String, String> getOptions(String table, String... namesAndValues) {
        Map<String, String> options = new HashMap<>(
                Map.of("endpoints", cluster.getConnectionString(), "database", database.getName(), "table", table));
        Credentials credentials = cluster.getCredentials();
        if (credentials.hasToken()) {
            options.put("caFile", credentials.caFile().toString());
            options.put("tokenFile", credentials.tokenFile().toString());
        }
        for (int index = 0; index < namesAndValues.length; index += 2) {
            options.put(namesAndValues[index], namesAndValues[index + 1]);
        }
        return options;
    }

    void recreateDatabase() {
        client.dropDatabase(database.getName());
        client.createDatabase(database.getName());
    }

    long getVersion() {
        return database.getSnapshot().getVersion();
    }

    List<List<String>> runQuery(String sql) {
        List<List<String>> result = new ArrayList<>();
        VarveSql.runQuery(
                database.getSnapshot(),
                sql,
                (columns, rows) -> rows.forEach(row -> result.add(
                        row.stream().map(value -> Objects.toString(value, null)).toList())));
        return result;
    }

    void appendRows(String table, String sql) {
        importRows(table, sql, new ImportOptions());
    }

    /** The key is the column {@code id}. */
    void upsertRows(String table, String sql) {
        importRows(table, sql, new ImportOptions().upsertKey(List.of("id")));
    }

    @Override
    public void close() {
        client.close();
    }

    private void importRows(String table, String sql, ImportOptions options) {
        Path file = directory.resolve(UUID.randomUUID() + ".arrow");
        try {
            VarveSql.exportQuery(database.getSnapshot(), sql, new ExportTarget(file, FileFormat.ARROW));
            VarveSql.importFiles(database, table, List.of(file), options, WriteOptions.DEFAULT, ProgressListener.NONE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
