package io.varve.cli;

import com.google.errorprone.annotations.FormatMethod;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** A plain DuckDB table {@code t}, and a copy {@code vN} of it for each version N. It knows nothing of blocks or marks. */
final class TableModel implements AutoCloseable {
    private final Connection connection;

    TableModel() throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false;threads=1");
    }

    @FormatMethod
    void execute(String format, Object... arguments) {
        try (Statement statement = connection.createStatement()) {
            statement.execute(format.formatted(arguments));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns each row as its values, separated by commas. */
    @FormatMethod
    List<String> queryRows(String format, Object... arguments) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(format.formatted(arguments))) {
            int columnCount = result.getMetaData().getColumnCount();
            List<String> rows = new ArrayList<>();
            while (result.next()) {
                StringJoiner row = new StringJoiner(",");
                for (int column = 1; column <= columnCount; column++) {
                    row.add(String.valueOf(result.getObject(column)));
                }
                rows.add(row.toString());
            }
            return rows;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    List<String> listColumnNames(String table) {
        return queryRows("SELECT column_name FROM (DESCRIBE %s)", table);
    }

    long countRows(String condition) {
        return Long.parseLong(
                queryRows("SELECT count(*) FROM t WHERE %s", condition).get(0));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
