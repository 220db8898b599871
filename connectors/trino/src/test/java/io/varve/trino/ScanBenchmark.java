package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.SimulatedStore;
import io.varve.simulator.LatencyProfile;
import io.varve.sql.ProgressListener;
import io.varve.sql.VarveSql;
import io.varve.sql.file.ImportOptions;
import io.varve.storage.ObjectStore;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times one Trino on the same rows in Varve, in Parquet files in the same simulated S3, and in Parquet files on local disk. It runs only
 * by hand, as dev/benchmarks.md describes, and fails if two sources give different results.
 */
class ScanBenchmark {
    /** A directory of Parquet files in place of the generated orders. They need the same column names. */
    private static final @Nullable String ORDERS_DIRECTORY = System.getProperty("benchmark.orders");

    private static final int ORDER_COUNT = Integer.getInteger("benchmark.rows", 20_000_000);
    private static final int WARMUP_COUNT = Integer.getInteger("benchmark.warmups", 3);
    private static final int RUN_COUNT = Integer.getInteger("benchmark.runs", 5);
    private static final String TRINO_OPTIONS = System.getProperty("benchmark.trino.options", "-Xms8g -Xmx8g");
    private static final int DAY_COUNT = 90;
    private static final List<String> CATALOGS = List.of("varve", "s3", "disk");

    private static final String ORDER_COLUMNS = """
            (hash(id) % 200000)::BIGINT AS customer_id, 'country-' || hash(id) % 16 AS country, 'status-' || hash(id, 1) % 4 AS status,
            'SKU-' || hash(id, 2) % 50000 AS sku, (hash(id, 3) % 9)::INTEGER AS quantity,
            (hash(id, 4) % 50000 / 100)::DECIMAL(12, 2) AS total, 'user' || hash(id) % 200000 || '@example.com' AS email""";

    /** Ten times these columns, of about 160 bytes together: text with skewed words, a label, and numbers with nulls. */
    private static final String TICKET_COLUMNS = """
            array_to_string(list_transform(range(8 + (hash(id, %1$d) %% 24)::BIGINT), lambda word:
                'w' || (pow(hash(id, %1$d, word) %% 1000 / 1000, 3) * 30000)::INTEGER), ' ') AS text%1$d,
            'étiquette-' || hash(id, %1$d) %% (5 << %1$d) AS label%1$d,
            if(hash(id, %1$d) %% 5 = 0, NULL, (hash(%1$d, id) %% 100000)::BIGINT) AS count%1$d,
            (hash(%1$d, id) %% 1000000 / 7)::DOUBLE AS score%1$d""";

    @TempDir
    Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private VarveClient client;

    @AutoClose
    private TrinoServer trino;

    @AutoClose
    private Connection connection;

    private record Run(double millis, double trinoCpuMillis, double storageCpuMillis, TrinoServer.Result result) {}

    @Test
    void compareWithParquet() throws IOException, SQLException {
        startServers();
        String ticketColumns =
                IntStream.range(0, 10).mapToObj(TICKET_COLUMNS::formatted).collect(Collectors.joining(", "));
        loadTable(
                "orders",
                ORDERS_DIRECTORY == null
                        ? generateFiles("orders", ORDER_COUNT, ORDER_COLUMNS)
                        : Path.of(ORDERS_DIRECTORY));
        loadTable("tickets", generateFiles("tickets", ORDER_COUNT / 20, ticketColumns));
        Map<String, String> queries = new LinkedHashMap<>();
        for (String table : List.of("orders", "tickets")) {
            queries.put(table + " count", aggregateColumns("count", table));
            queries.put(table + " max", aggregateColumns("max", table));
            queries.put(
                    table + " one day",
                    aggregateColumns("max", table) + " WHERE ts >= DATE '2026-11-15' AND ts < DATE '2026-11-16'");
        }
        queries.put("orders group", "SELECT country, status, sum(total) FROM orders GROUP BY 1, 2 ORDER BY 1, 2");
        queries.put(
                "tickets like", "SELECT count(*) FROM tickets WHERE text3 LIKE '%w777 %' AND label1 <> 'étiquette-1'");

        System.out.println("RESULT profile | query | source: median ms (range), CPU ms of Trino + storage, MB");
        for (String profile :
                System.getProperty("benchmark.profiles", "none,s3").split(",", -1)) {
            cluster.getSimulatorControl().setProfile(LatencyProfile.parseName(profile));
            for (Map.Entry<String, String> query : queries.entrySet()) {
                if (query.getKey().matches(System.getProperty("benchmark.queries", ".*"))) {
                    System.out.printf("RESULT %s | %s | %s%n", profile, query.getKey(), timeQuery(query.getValue()));
                }
            }
        }
    }

    private void startServers() throws IOException, SQLException {
        cluster = LocalCluster.start(
                new ClusterConfig(directory).profile(LatencyProfile.NONE).nodeJvmOptions(List.of("-Xmx1500m")));
        client = VarveClient.connect(cluster.getConnectionString());
        client.createDatabase("benchmark");
        String hive = """
                connector.name=hive
                hive.metastore=file
                hive.metastore.catalog.dir=local:///metastore-%s
                hive.timestamp-precision=MICROSECONDS
                hive.parquet.time-zone=UTC
                fs.local.enabled=true
                local.location=%s
                """;
        String s3 = """
                fs.s3.enabled=true
                s3.endpoint=http://%s
                s3.region=us-east-1
                s3.path-style-access=true
                s3.aws-access-key=trino
                s3.aws-secret-key=%s
                """.formatted(cluster.getSimulator().getAddress(), SimulatedStore.SECRET_ACCESS_KEY);
        installHivePlugin();
        trino = new TrinoServer(
                directory,
                Map.of(
                        "varve", "connector.name=varve\nvarve.endpoints=" + cluster.getConnectionString(),
                        "s3", hive.formatted("s3", directory) + s3,
                        "disk", hive.formatted("disk", directory)),
                List.of(TRINO_OPTIONS.split(" ")));
        trino.waitUntilStarted();
        connection = trino.connect("varve", "benchmark", null);
    }

    /** The plugin's own jar lacks the service file that Trino's release archive adds. */
    private void installHivePlugin() throws IOException {
        Path plugin = directory.resolve("plugin/hive");
        Path services = Files.createDirectories(plugin.resolve("services/META-INF/services"));
        Files.writeString(services.resolve("io.trino.spi.Plugin"), "io.trino.plugin.hive.HivePlugin");
        Process download = new ProcessBuilder(
                        TrinoServer.EXAMPLE_DIRECTORY.resolve("download-trino").toString(), "trino-hive")
                .start();
        for (Path jar : MoreFiles.listFiles(Path.of(download.inputReader().readLine()))) {
            Files.copy(jar, plugin.resolve(jar.getFileName()));
        }
    }

    /** Writes a file for each day. */
    private Path generateFiles(String table, int rowCount, String columns) throws IOException, SQLException {
        Path files = Files.createDirectories(directory.resolve("generated").resolve(table));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                Statement statement = duckDb.createStatement()) {
            for (int day = 0; day < DAY_COUNT; day++) {
                statement.execute("""
                        COPY (SELECT id, TIMESTAMP '2026-10-01' + to_microseconds(id * %d) AS ts, %s FROM range(%d, %d) AS ids(id))
                        TO '%s/day-%02d.parquet' (COMPRESSION zstd)""".formatted(
                                Duration.ofDays(DAY_COUNT).toNanos() / 1000 / rowCount,
                                columns,
                                (long) day * rowCount / DAY_COUNT,
                                (day + 1L) * rowCount / DAY_COUNT,
                                files,
                                day));
            }
        }
        return files;
    }

    private void loadTable(String table, Path source) throws IOException, SQLException {
        List<Path> files = MoreFiles.listFiles(source).stream().sorted().toList();
        Database database = client.getDatabase("benchmark");
        VarveSql.importFiles(database, table, files, new ImportOptions(), WriteOptions.DEFAULT, ProgressListener.NONE);
        Path copies = Files.createDirectory(directory.resolve(table));
        try (ObjectStore store = cluster.openStore();
                Statement statement = connection.createStatement()) {
            for (Path file : files) {
                Files.copy(file, copies.resolve(file.getFileName()));
                store.putIfAbsent(
                                "parquet/" + table + "/" + MoreFiles.getNameWithoutExtension(file),
                                ByteBuffer.wrap(Files.readAllBytes(file)))
                        .join();
            }
            for (String catalog : List.of("s3", "disk")) {
                statement.execute("CREATE SCHEMA IF NOT EXISTS " + catalog + ".benchmark");
                statement.execute(
                        "CREATE TABLE %1$s.benchmark.%2$s (LIKE varve.benchmark.%2$s) WITH (format = 'PARQUET', external_location = '%3$s/%2$s')"
                                .formatted(
                                        catalog,
                                        table,
                                        catalog.equals("s3")
                                                ? "s3://"
                                                        + cluster.getStoreUri().getHost() + "/parquet"
                                                : "local://"));
            }
        }
        System.out.println("RESULT " + table + " "
                + TableSnapshot.open(database.getSnapshot(), table).computeSize());
    }

    private String aggregateColumns(String function, String table) {
        return TableSnapshot.open(client.getDatabase("benchmark").getSnapshot(), table).getSchema().columns().stream()
                .map(column -> function + "(" + column.name() + ")")
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + table));
    }

    /** The sources alternate, so that a change of the machine's speed affects each. */
    private String timeQuery(String sql) throws SQLException {
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        for (int round = -WARMUP_COUNT; round < RUN_COUNT; round++) {
            List<Run> results = new ArrayList<>();
            for (String catalog : CATALOGS) {
                results.add(runQuery(catalog, sql));
                assertThat(results.getLast().result().rows())
                        .isEqualTo(results.getFirst().result().rows());
                if (round >= 0) {
                    runs.computeIfAbsent(catalog, _ -> new ArrayList<>()).add(results.getLast());
                }
            }
        }
        return runs.entrySet().stream()
                .map(entry -> entry.getKey() + " " + describeRuns(entry.getValue()))
                .collect(Collectors.joining(" | "));
    }

    private Run runQuery(String catalog, String sql) throws SQLException {
        connection.setCatalog(catalog);
        long trinoCpuMillis = getTrinoCpuMillis();
        long storageCpuMillis = getStorageCpuMillis();
        Stopwatch stopwatch = Stopwatch.createStarted();
        TrinoServer.Result result = TrinoServer.runQuery(connection, sql);
        return new Run(
                stopwatch.elapsed().toNanos() / 1e6,
                getTrinoCpuMillis() - trinoCpuMillis,
                getStorageCpuMillis() - storageCpuMillis,
                result);
    }

    private long getTrinoCpuMillis() {
        return trino.getProcess().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private long getStorageCpuMillis() {
        return Stream.concat(cluster.getNodes().stream(), Stream.of(cluster.getSimulator()))
                .mapToLong(process -> process.getCpuTime().toMillis())
                .sum();
    }

    private static String describeRuns(List<Run> runs) {
        double[] millis = runs.stream().mapToDouble(Run::millis).sorted().toArray();
        return "%.0f (%.0f-%.0f) %.0f+%.0f %.1f"
                .formatted(
                        Quantiles.median().compute(millis),
                        millis[0],
                        millis[millis.length - 1],
                        Quantiles.median().compute(Lists.transform(runs, Run::trinoCpuMillis)),
                        Quantiles.median().compute(Lists.transform(runs, Run::storageCpuMillis)),
                        runs.getFirst().result().stats().getPhysicalInputBytes() / 1e6);
    }
}
