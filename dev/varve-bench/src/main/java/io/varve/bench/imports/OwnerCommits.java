package io.varve.bench.imports;

import io.varve.bench.load.BlockGenerator;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.summary.Latencies;
import io.varve.client.VarveClient;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Offers small commits to the databases that import, in an open loop. */
final class OwnerCommits {
    private static final String TABLE = "commits";
    private static final int BLOCK_BYTES = 2048;

    private record Sample(long scheduledMicros, CompletableFuture<Long> latencyMicros) {}

    private final List<Sample> samples = new ArrayList<>();

    /** Blocks until {@code endMicros}. */
    OwnerCommits(VarveClient client, ImportSpec spec, double commitsPerSecond, RunClock clock, long endMicros) {
        // Another seed than that of the imports, so that BlockCensus does not count these blocks.
        SplittableRandom random = new SplittableRandom(~spec.seed());
        BlockGenerator generator = new BlockGenerator(BLOCK_BYTES, random);
        for (long micros = clock.getMicros();
                micros < endMicros;
                micros += (long) (random.nextExponential() * 1e6 / commitsPerSecond)) {
            long scheduledMicros = micros;
            clock.waitUntil(scheduledMicros);
            samples.add(new Sample(
                    scheduledMicros,
                    client.getDatabase(spec.getDatabaseName(random.nextInt(spec.importCount())))
                            .newCommit()
                            .addBlock(TABLE, generator.createBlock(samples.size(), BLOCK_BYTES))
                            .commitAsync()
                            .handle((result, error) ->
                                    error == null ? clock.getMicros() - scheduledMicros : Latencies.INFINITE_MICROS)));
        }
    }

    Latencies summarizeWindow(Window window) {
        Latencies latencies = new Latencies();
        samples.stream()
                .filter(sample -> window.contains(sample.scheduledMicros()))
                .forEach(sample -> latencies.recordMicros(sample.latencyMicros().join()));
        return latencies;
    }

    long countFailures() {
        return samples.stream()
                .filter(sample -> sample.latencyMicros().join() == Latencies.INFINITE_MICROS)
                .count();
    }
}
