package io.varve.bench.isolation;

import static java.util.Objects.requireNonNull;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.summary.Latencies;
import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockCodec;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Alternates between one plain commit that adds many blocks and one that removes them. */
final class LargeCommitFlooder implements Flooder {
    /** An estimate of the log records, index entries and data of one block, in all commits of a run. */
    private static final long STORED_BYTES_PER_BLOCK = 4000;

    private final String name;
    private final int blockCount;
    private final Window window;
    private @Nullable Database database;
    private long lastVersion;

    LargeCommitFlooder(String name, int blockCount, Window window) {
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
    }

    @Override
    public Report runFlood() {
        RunClock clock = new RunClock(Instant.now());
        Latencies additions = new Latencies();
        Latencies removals = new Latencies();
        do {
            CommitBuilder addition = requireNonNull(database).newCommit();
            IntStream.range(0, blockCount)
                    .forEach(index -> addition.addBlock(LoadSpec.TABLE, createBlock(lastVersion + 1, index)));
            long firstBlockId = timeCommit(addition, clock, additions).firstBlockId();
            CommitBuilder removal = requireNonNull(database).newCommit();
            IntStream.range(0, blockCount).forEach(index -> removal.removeBlock(LoadSpec.TABLE, firstBlockId + index));
            timeCommit(removal, clock, removals);
        } while (clock.getMicros() < window.endMicros());
        return new Report()
                .put("block_count", blockCount)
                .put("addition_p50_ms", additions.getMillis(50))
                .put("removal_p50_ms", removals.getMillis(50));
    }

    @Override
    public Report verifyDatabase(VarveClient reader, PrintWriter progress) {
        Database stored = reader.getDatabase(name);
        long headVersion = stored.getSnapshot().getVersion();
        List<Long> invalidVersions = LongStream.rangeClosed(1, Math.max(headVersion, lastVersion))
                .parallel()
                .filter(version ->
                        version > Math.min(headVersion, lastVersion) || !hasExpectedBlocks(stored.getSnapshot(version)))
                .boxed()
                .toList();
        invalidVersions.forEach(
                version -> progress.println("Database " + name + ": version " + version + " differs from its commit"));
        return new Report().put("violation_count", invalidVersions.size()).put("verified_version_count", headVersion);
    }

    private CommitResult timeCommit(CommitBuilder commit, RunClock clock, Latencies latencies) {
        long startMicros = clock.getMicros();
        CommitResult result = commit.commit();
        latencies.recordMicros(clock.getMicros() - startMicros);
        lastVersion++;
        return result;
    }

    /** An odd version holds the blocks of its commit, and an even version holds none. */
    private boolean hasExpectedBlocks(Snapshot snapshot) {
        int count = 0;
        for (BlockInfo block : snapshot.listBlocks(LoadSpec.TABLE)) {
            byte[] expectedHash = BlockCodec.hashContent(createBlock(snapshot.getVersion(), count++))
                    .toByteArray();
            if (!block.getContentHash().equals(HexFormat.of().formatHex(expectedHash))) {
                return false;
            }
        }
        return count == (snapshot.getVersion() % 2 == 1 ? blockCount : 0);
    }

    private static byte[] createBlock(long version, int index) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(version)
                .putInt(index)
                .array();
    }
}
