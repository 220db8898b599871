package io.varve.bench.imports;

import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import java.util.function.ToLongFunction;

/**
 * Measures the store writes of the imports: those from their start on, less what the other load would have written at its rate of
 * the first half of the window.
 */
final class ImportWrites {
    private final SimulatorControl simulator;
    private final Window loadWindow;

    /** The counters were reset at the start of the window. */
    private final Counters beforeImports;

    ImportWrites(SimulatorControl simulator, Window loadWindow) {
        this.simulator = simulator;
        this.loadWindow = loadWindow;
        this.beforeImports = simulator.getCounters();
    }

    /** Call it after the load has ended. Every byte beyond one copy of each block counts as overhead. */
    Report createReport(ImportSpec spec) {
        Counters afterImports = simulator.getCounters();
        double batchCount = (double) spec.importCount() * spec.batchCount();
        double overheadBytes = sumImportWrites(afterImports, Counters.Row::byteCount) - batchCount * spec.batchBytes();
        return new Report()
                .put("import_overhead_bytes_per_block", overheadBytes / batchCount / spec.blocksPerBatch())
                .put(
                        "import_store_writes_per_batch",
                        sumImportWrites(afterImports, Counters.Row::requestCount) / batchCount);
    }

    private double sumImportWrites(Counters afterImports, ToLongFunction<Counters.Row> value) {
        return sumWrites(afterImports, value)
                - sumWrites(beforeImports, value) * loadWindow.getSeconds() / beforeImports.elapsedSeconds();
    }

    private static double sumWrites(Counters counters, ToLongFunction<Counters.Row> value) {
        return (double) counters.requests().stream()
                .filter(row -> row.operation() == Operation.PUT && row.keyClass() != KeyClass.REFERENCE)
                .mapToLong(value)
                .sum();
    }
}
