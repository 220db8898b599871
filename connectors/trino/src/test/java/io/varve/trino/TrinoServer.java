package io.varve.trino;

import static com.google.common.base.Preconditions.checkState;

import io.trino.jdbc.QueryStats;
import io.trino.jdbc.TrinoResultSet;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A Trino server in its own process, as examples/trino starts it. It loads the packaged plugin with its own class loader. */
final class TrinoServer implements AutoCloseable {
    static final Path EXAMPLE_DIRECTORY = Path.of("../../examples/trino").toAbsolutePath();

    private final int port = Ports.allocatePorts(1);
    private final Process process;
    private final Path logFile;

    record Result(List<List<Object>> rows, QueryStats stats) {}

    /** Starts the server without waiting for it. {@code catalogs} has the properties of each catalog. */
    TrinoServer(Path directory, Map<String, String> catalogs, List<String> jvmOptions) throws IOException {
        Path pluginDirectory = Files.createDirectories(directory.resolve("plugin"));
        Files.createSymbolicLink(
                pluginDirectory.resolve("varve"), Path.of("target/plugin/varve").toAbsolutePath());
        Path catalogDirectory = Files.createDirectories(directory.resolve("etc/catalog"));
        for (Map.Entry<String, String> catalog : catalogs.entrySet()) {
            Files.writeString(catalogDirectory.resolve(catalog.getKey() + ".properties"), catalog.getValue());
        }
        List<String> command =
                new ArrayList<>(List.of(EXAMPLE_DIRECTORY.resolve("start-trino").toString(), Integer.toString(port)));
        command.addAll(jvmOptions);
        logFile = directory.resolve("trino.log");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    void waitUntilStarted() {
        Polling.waitUntil("Trino has started; see " + logFile, Duration.ofMinutes(5), () -> {
            String log = readLog();
            checkState(process.isAlive(), "Trino exited: %s", log.replaceAll(".*INFO.*\n", ""));
            return log.contains("SERVER STARTED");
        });
    }

    String readLog() {
        try {
            return Files.readString(logFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ProcessHandle getProcess() {
        return process.toHandle();
    }

    /** {@code token} is the user's token, or null. */
    Connection connect(String catalog, String schema, @Nullable String token) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", "test");
        properties.setProperty("timezone", "UTC");
        if (token != null) {
            properties.setProperty("extraCredentials", "varve_token:" + token);
        }
        return DriverManager.getConnection(
                "jdbc:trino://127.0.0.1:%d/%s/%s".formatted(port, catalog, schema), properties);
    }

    static Result runQuery(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<List<Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(convertValue(result.getObject(column)));
                }
                rows.add(row);
            }
            return new Result(rows, result.unwrap(TrinoResultSet.class).getStats());
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static Object convertValue(Object value) throws SQLException {
        return value instanceof Array array ? Arrays.asList((Object[]) array.getArray()) : value;
    }
}
