package io.varve.bench.isolation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.scale.Calls;
import io.varve.bench.summary.Latencies;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces all blocks of a table in each commit, and measures the appends that its own database gets meanwhile. */
final class CompactionFlooder implements Flooder {
    private static final double APPENDS_PER_SECOND = 100;
    private static final long STORED_BYTES_PER_BLOCK = 20_000;

    private final String name;
    private final int blockCount;
    private final Window window;
    private @Nullable Database database;
    private long firstBlockId;

    CompactionFlooder(String name, int blockCount, Window window) {
        this.name = name;
        this.blockCount = blockCount;
        this.window = window;
    }

    @Override
    public long getStoredBytes() {
        return STORED_BYTES_PER_BLOCK * blockCount;
    }

    @Override
    public void prepareFlood(Deployment deployment, Path filePrefix) {
        deployment.createDatabases(Stream.of(name));
        database = deployment.getClient().getDatabase(name);
        replaceBlocks();
    }

    @Override
    public Report runFlood() {
        RunClock clock = new RunClock(Instant.now());
        CompletableFuture<Latencies> appends = LoadRun.runInThread(() -> Calls.runOpenLoop(
                clock,
                new Window(0, window.endMicros()),
                APPENDS_PER_SECOND,
                () -> requireNonNull(database)
                        .newCommit()
                        .addBlock("appended", new byte[100])
                        .commitAsync()));
        Latencies replacements = new Latencies();
        while (clock.getMicros() < window.endMicros()) {
            long startMicros = clock.getMicros();
            replaceBlocks();
            replacements.recordMicros(clock.getMicros() - startMicros);
        }
        return new Report()
                .put("replacement_p50_ms", replacements.getMillis(50))
                .put("append_p50_ms", appends.join().getMillis(50))
                .put("append_max_ms", appends.join().getMillis(100));
    }

    @Override
    public Report verifyDatabase(VarveClient reader, PrintWriter progress) {
        List<Long> blockIds = Lists.transform(
                reader.getDatabase(name)
                        .getSnapshot()
                        .listBlocks(LoadSpec.TABLE)
                        .toList(),
                BlockInfo::getId);
        boolean isRight = blockIds.equals(LongStream.range(firstBlockId, firstBlockId + blockCount)
                .boxed()
                .toList());
        return new Report().put("violation_count", isRight ? 0 : 1);
    }

    private void replaceBlocks() {
        CommitBuilder commit = requireNonNull(database).newCommit();
        for (int index = 0; index < blockCount; index++) {
            commit.addBlock(LoadSpec.TABLE, Longs.toByteArray(firstBlockId + index));
            if (firstBlockId > 0) {
                commit.removeBlock(LoadSpec.TABLE, firstBlockId + index);
            }
        }
        firstBlockId = commit.commit().firstBlockId();
    }
}
