import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.duckdb.DuckDBDriver;

/** Runs the SQL of its argument in DuckDB alone, and prints the first column of the result. */
public final class DuckDbBaseline {
    private DuckDbBaseline() {}

    public static void main(String[] arguments) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("autoinstall_known_extensions", "false");
        try (Connection connection = new DuckDBDriver().connect("jdbc:duckdb:", settings);
                Statement statement = connection.createStatement()) {
            if (statement.execute(arguments[0])) {
                ResultSet result = statement.getResultSet();
                while (result.next()) {
                    System.out.println(result.getString(1));
                }
            }
        }
    }
}
