package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.sql.VarveSql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "queries", description = "Times SQL queries from one running process, on a database at --endpoints.")
final class QueriesCommand extends ReportCommand {
    @Parameters(index = "0", paramLabel = "DB", description = "The database.")
    String databaseName = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "QUERY", description = "A query in DuckDB's dialect.")
    List<String> queries = new ArrayList<>();

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "The timed runs of each query, after as many untimed ones. Default: 5.")
    int roundCount = 5;

    @Override
    Report createReport(BenchOptions options) {
        checkArgument(roundCount > 0, "--rounds is %s; expected at least 1", roundCount);
        try (VarveClient client = options.connectToEndpoints()) {
            Database database = client.getDatabase(databaseName);
            queries.forEach(query -> timeQuery(database, query));
            return new Report()
                    .put(
                            "queries",
                            queries.stream()
                                    .map(query -> timeQuery(database, query))
                                    .toList());
        }
    }

    private Report timeQuery(Database database, String query) {
        AtomicLong rowCount = new AtomicLong();
        AtomicLong scannedBytes = new AtomicLong();
        double[] millis = new double[roundCount];
        for (int round = 0; round < roundCount; round++) {
            long startNanos = System.nanoTime();
            VarveSql.runQuery(
                    database.getSnapshot(),
                    query,
                    /* parsesNested= */ true,
                    (columns, rows) -> rowCount.set(Iterables.size(rows)),
                    scannedBytes::set);
            millis[round] = (System.nanoTime() - startNanos) / 1e6;
        }
        return new Report()
                .put("median_ms", Quantiles.median().compute(millis))
                .put("row_count", rowCount.get())
                .put("scanned_bytes", scannedBytes.get());
    }
}
