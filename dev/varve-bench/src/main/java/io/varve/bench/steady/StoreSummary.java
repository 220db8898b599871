package io.varve.bench.steady;

import io.varve.bench.report.Report;
import io.varve.simulator.Counters;
import io.varve.simulator.KeyClass;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Divides the simulator's bytes and requests by the kind of object, without the benchmark's own reference requests. */
final class StoreSummary {
    private StoreSummary() {}

    static long sumClusterBytes(Counters counters) {
        return counters.storedBytes() - sumBytes(counters, KeyClass.REFERENCE);
    }

    static Report describeSizes(Counters counters) {
        return new Report()
                .put("store_mib", sumClusterBytes(counters) / 0x1p20)
                .put("block_mib", sumBytes(counters, KeyClass.PACK, KeyClass.DATA) / 0x1p20)
                .put("log_mib", sumBytes(counters, KeyClass.LOG) / 0x1p20)
                .put("index_mib", sumBytes(counters, KeyClass.INDEX) / 0x1p20);
    }

    /** The counters were reset at the start of the window. */
    static List<Report> describeRequests(Counters counters) {
        return counters.requests().stream()
                .filter(row -> row.keyClass() != KeyClass.REFERENCE)
                .map(row -> new Report()
                        .put("request", (row.operation() + " " + row.keyClass()).toLowerCase(Locale.ROOT))
                        .put("per_second", row.requestCount() / counters.elapsedSeconds())
                        .put("mib_per_second", row.byteCount() / 0x1p20 / counters.elapsedSeconds()))
                .toList();
    }

    private static long sumBytes(Counters counters, KeyClass... classes) {
        return Stream.of(classes)
                .mapToLong(keyClass -> counters.storedBytesByClass().getOrDefault(keyClass, 0L))
                .sum();
    }
}
