package io.varve.bench.imports;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.varve.bench.load.BlockGenerator;
import io.varve.bench.run.LoadRun;
import io.varve.client.RejectedException;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.security.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A process that owns imports. It reads an {@link ImportSpec}, warms up, begins its transactions and prints a line.
 * After the next input line it runs them, one thread each, and prints their results. The worker that is to be killed
 * first prints a line when a fifth of its batches are durable.
 */
public final class ImportWorker {
    static final ObjectMapper JSON = new ObjectMapper();
    static final int DECILE_COUNT = 10;

    /**
     * One import. {@code error} is empty if it committed.
     *
     * @param decileSeconds the intervals after which each further tenth of the batches was durable
     */
    record Result(
            int importIndex,
            List<Double> decileSeconds,
            double commitSeconds,
            double totalSeconds,
            String error,
            boolean uncertain) {}

    private record OpenImport(int index, Transaction transaction, long beginNanos) {}

    private final VarveClient client;
    private final ImportSpec spec;
    private final BlockGenerator generator;
    private final boolean isKilled;

    /** The tenths of imports that must yet become durable before the kill. */
    private final AtomicInteger decilesUntilKill = new AtomicInteger();

    private ImportWorker(VarveClient client, ImportSpec spec, int workerIndex) {
        this.client = client;
        this.spec = spec;
        this.generator = spec.newGenerator();
        this.isKilled = spec.isKilledWorker(workerIndex);
    }

    /** The arguments are the endpoints and the worker's index. */
    public static void main(String[] arguments) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        ImportSpec spec = JSON.readValue(input.readLine(), ImportSpec.class);
        int workerIndex = Integer.parseInt(arguments[1]);
        VarveClient client = VarveClient.builder()
                .endpoints(arguments[0])
                .credentials(Credentials.fromEnvironment())
                .build();
        ImportWorker worker = new ImportWorker(client, spec, workerIndex);
        worker.warmUp(workerIndex);
        List<OpenImport> imports = mapConcurrently(
                IntStream.iterate(
                                workerIndex,
                                index -> index < spec.importCount(),
                                index -> index + spec.getWorkerCount())
                        .boxed()
                        .toList(),
                worker::beginImport);
        worker.decilesUntilKill.set(imports.size() * DECILE_COUNT / 5);
        System.out.println(imports.size());
        if (input.readLine() != null) {
            System.out.println(JSON.writeValueAsString(mapConcurrently(imports, worker::runImport)));
            // The worker that is to be killed must renew its leases until then.
            input.transferTo(Writer.nullWriter());
        }
    }

    private void warmUp(int importIndex) {
        OpenImport open = beginImport(importIndex);
        stageBatches(open, 0, spec.getWarmUpBatchCount());
        open.transaction().createSavepoint();
        open.transaction().abort();
    }

    private OpenImport beginImport(int importIndex) {
        long startNanos = System.nanoTime();
        Transaction transaction = client.getDatabase(spec.getDatabaseName(importIndex))
                .beginTransaction(TransactionOptions.DEFAULT
                        .withLease(Duration.ofMillis(spec.leaseMillis()))
                        .withIdempotencyKey("job-" + importIndex));
        return new OpenImport(importIndex, transaction, System.nanoTime() - startNanos);
    }

    private Result runImport(OpenImport open) {
        long startNanos = System.nanoTime();
        try {
            List<CompletableFuture<Long>> decileEnds = stageDeciles(open);
            if (isKilled) {
                return new Result(open.index(), List.of(), 0, 0, "The owner awaits SIGKILL", false);
            }
            open.transaction().commit();
            long endNanos = System.nanoTime();
            List<Double> decileSeconds = new ArrayList<>();
            long previousNanos = startNanos;
            // Callbacks run on several threads, so their times can be slightly out of order.
            for (long durableNanos :
                    decileEnds.stream().map(CompletableFuture::join).sorted().toList()) {
                decileSeconds.add((durableNanos - previousNanos) / 1e9);
                previousNanos = durableNanos;
            }
            return new Result(
                    open.index(),
                    decileSeconds,
                    (endNanos - previousNanos) / 1e9,
                    (open.beginNanos() + endNanos - startNanos) / 1e9,
                    "",
                    false);
        } catch (VarveException e) {
            open.transaction().close();
            return new Result(open.index(), List.of(), 0, 0, e.toString(), !(e instanceof RejectedException));
        }
    }

    private List<CompletableFuture<Long>> stageDeciles(OpenImport open) {
        List<CompletableFuture<Long>> decileEnds = new ArrayList<>();
        for (int decile = 0; decile < DECILE_COUNT; decile++) {
            if (spec.hasFaults() && decile == DECILE_COUNT / 2) {
                Savepoint savepoint = open.transaction().createSavepoint();
                stageBatches(open, 0, 1);
                open.transaction().createSavepoint();
                stageBatches(open, 1, 2);
                open.transaction().rollbackTo(savepoint);
            }
            stageBatches(
                    open, decile * spec.batchCount() / DECILE_COUNT, (decile + 1) * spec.batchCount() / DECILE_COUNT);
            decileEnds.add(open.transaction().createSavepointAsync().thenApply(savepoint -> recordDecile()));
        }
        return decileEnds;
    }

    private long recordDecile() {
        if (isKilled && decilesUntilKill.decrementAndGet() == 0) {
            System.out.println("Ready for SIGKILL");
        }
        return System.nanoTime();
    }

    private void stageBatches(OpenImport open, int fromIndex, int toIndex) {
        for (int batch = fromIndex; batch < toIndex; batch++) {
            for (int block = 0; block < spec.blocksPerBatch(); block++) {
                open.transaction()
                        .stageBlock(
                                ImportSpec.getTableName(open.index()),
                                spec.createBlock(generator, open.index(), batch * spec.blocksPerBatch() + block));
            }
            open.transaction().endBatch();
        }
    }

    private static <A, B> List<B> mapConcurrently(List<A> inputs, Function<A, B> function) {
        return Futures.collectResults(inputs.stream()
                        .map(input -> LoadRun.runInThread(() -> function.apply(input)))
                        .toList())
                .join();
    }
}
