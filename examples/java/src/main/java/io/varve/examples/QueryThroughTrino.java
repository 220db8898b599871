package io.varve.examples;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;

/**
 * Prints the results of queries through Trino's JDBC driver, with no Varve library. Arguments: JDBC_URL QUERY... The variable VARVE_TOKEN
 * has the user's token, if the cluster needs one. examples/trino/run starts the servers and runs this.
 */
public final class QueryThroughTrino {
    private QueryThroughTrino() {}

    public static void main(String[] arguments) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", System.getProperty("user.name"));
        String token = System.getenv("VARVE_TOKEN");
        if (token != null && !token.isEmpty()) {
            properties.setProperty("extraCredentials", "varve_token:" + token);
        }
        try (Connection connection = DriverManager.getConnection(arguments[0], properties)) {
            for (String query : List.of(arguments).subList(1, arguments.length)) {
                System.out.println("> " + query);
                printRows(connection, query);
            }
        }
    }

    private static void printRows(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            ResultSetMetaData columns = rows.getMetaData();
            while (rows.next()) {
                StringJoiner line = new StringJoiner(" ");
                for (int column = 1; column <= columns.getColumnCount(); column++) {
                    line.add(columns.getColumnLabel(column) + "=" + rows.getObject(column));
                }
                System.out.println(line);
            }
        }
    }
}
