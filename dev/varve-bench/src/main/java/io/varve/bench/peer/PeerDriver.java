package io.varve.bench.peer;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.bench.load.Driver;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a peer the same compressed blocks that Varve stores, and afterwards checks a sample of them. */
public abstract class PeerDriver implements Driver {
    /** A system property with this prefix overrides a tuned setting. */
    static final String SETTING_PREFIX = "varve.peer.";

    private static final int SAMPLE_COUNT = 256;
    private static final int CONCURRENT_READ_COUNT = 64;

    private final String version;
    private final Map<String, String> settings;

    protected PeerDriver(String version, Map<String, String> tunedSettings) {
        this.version = version;
        this.settings = new TreeMap<>(tunedSettings);
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.startsWith(SETTING_PREFIX)) {
                settings.put(name.substring(SETTING_PREFIX.length()), System.getProperty(name));
            }
        }
    }

    /** Completes once {@code block} is durable. */
    protected abstract CompletableFuture<?> writeBlock(LoggedOperation commit, ByteString block);

    /** Makes {@link #readBlock} answer from the store and not from the writer's memory. */
    protected abstract void reopenFromStore();

    protected abstract CompletableFuture<Optional<ByteString>> readBlock(LoggedOperation commit);

    /** Returns any figures about the driver's own overhead. */
    protected Report describeDriver() {
        return new Report();
    }

    protected final Map<String, String> getSettings() {
        return settings;
    }

    @Override
    public final CompletableFuture<Result> sendCommit(LoggedOperation commit, byte[] content) {
        return writeBlock(commit, BlockCodec.compressBlock(content).getData()).thenApply(unused -> Result.SUCCEEDED);
    }

    @Override
    public final CompletableFuture<Result> sendRead(LoggedOperation read, @Nullable LoggedOperation lastCommit) {
        throw new UnsupportedOperationException("A peer's traffic has no reads");
    }

    @Override
    public final Report finishRun(OperationLog log) {
        reopenFromStore();
        List<LoggedOperation> acknowledged =
                log.stream().filter(LoggedOperation::isAcknowledgedCommit).toList();
        List<LoggedOperation> sample =
                Lists.partition(Lists.reverse(acknowledged), 1 + acknowledged.size() / SAMPLE_COUNT).stream()
                        .map(commits -> commits.get(0))
                        .toList();
        long violationCount = 0;
        for (List<LoggedOperation> batch : Lists.partition(sample, CONCURRENT_READ_COUNT)) {
            violationCount += Collections.frequency(
                    Futures.collectResults(batch.stream().map(this::verifyBlock).toList())
                            .join(),
                    false);
        }
        Report settingsReport = new Report();
        settings.forEach(settingsReport::put);
        return describeDriver()
                .put("violation_count", violationCount)
                .put("sampled_block_count", sample.size())
                .put("version", version)
                .put("settings", settingsReport);
    }

    private CompletableFuture<Boolean> verifyBlock(LoggedOperation commit) {
        return readBlock(commit)
                .thenApply(block -> block.isPresent()
                        && commit.hasContent(Zstd.decompress(block.get().toByteArray())));
    }
}
