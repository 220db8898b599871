import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.sql.SqlFilter;
import io.varve.sql.VarveSql;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.TableTransaction;
import io.varve.table.WriteOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs statements for test_differential.py with the Java library. Each line of stdin is a JSON object with a "query", or with the
 * "table" and the "predicate" of a delete. Each line of stdout has the "rows" or the "error". The arguments are the endpoints and
 * the database.
 */
public final class SqlDriver {
    public static void main(String[] arguments) throws IOException {
        ObjectMapper json = new ObjectMapper();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (VarveClient client = VarveClient.connect(arguments[0])) {
            Database database = client.getDatabase(arguments[1]);
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                Map<String, Object> reply;
                try {
                    reply = Map.of("rows", runStatement(database, json.readTree(line)));
                } catch (TableException e) {
                    reply = Map.of("error", e.getMessage());
                }
                System.out.println(json.writeValueAsString(reply));
            }
        }
    }

    private static List<List<Object>> runStatement(Database database, JsonNode statement) {
        List<List<Object>> result = new ArrayList<>();
        if (statement.has("query")) {
            VarveSql.runQuery(
                    database.getSnapshot(), statement.get("query").asText(), (columns, rows) -> rows.forEach(result::add));
            return result;
        }
        String table = statement.get("table").asText();
        TableSchema schema = TableSnapshot.open(database.getSnapshot(), table).getSchema();
        try (SqlFilter filter = SqlFilter.compile(table, schema, statement.get("predicate").asText());
                TableTransaction transaction = TableTransaction.begin(database, null)) {
            transaction.deleteRows(table, filter.getRowFilter());
            transaction.commit(WriteOptions.DEFAULT);
        }
        return result;
    }
}
