package io.varve.bench.policy;

import com.google.protobuf.ByteString;
import io.varve.engine.format.LogSection;
import io.varve.engine.log.LogWriter;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamChannel;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.StreamWriter;
import io.varve.engine.stream.WritePolicy;
import io.varve.protocol.Requests;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.Operation;
import io.varve.storage.ObjectBody;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Runs the real log writer and hedge policy in virtual time, which isolates the policy from CPU time and noise.
 *
 * <p>Arguments: POLICY PROFILE MULTIPLIER CONDITION RATE DATABASES SHARDS BLOCK_BYTES [SECONDS [SEGMENT_BYTES]]
 */
public final class WritePolicyModel implements LogWriter.Listener {
    private static final ByteString RECORDS = ByteString.copyFrom(new byte[450]);
    private static final double ZIPF_EXPONENT = 0.86;
    private static final int NODE_COUNT = 3;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final Histogram commitNanos = new Histogram(3);
    private final Histogram referenceNanos = new Histogram(3);
    private final ModelledStore store;
    private final ByteString block;

    private WritePolicyModel(LatencyModel latency, ModelledStore.Condition condition, int blockBytes) {
        store = new ModelledStore(environment, latency, condition);
        block = ByteString.copyFrom(new byte[blockBytes]);
    }

    public static void main(String[] arguments) {
        WritePolicyModel model = new WritePolicyModel(
                new LatencyModel(LatencyProfile.parseName(arguments[1]), Double.parseDouble(arguments[2])),
                ModelledStore.Condition.valueOf(arguments[3]),
                Integer.parseInt(arguments[7]));
        model.startLogs(
                new StreamOptions(
                        WritePolicy.valueOf(arguments[0]),
                        arguments.length > 9 ? Integer.parseInt(arguments[9]) : StreamOptions.DEFAULT_SEGMENT_BYTES,
                        Long.MAX_VALUE,
                        Duration.ZERO,
                        Duration.ZERO,
                        List.of(),
                        0,
                        false),
                Double.parseDouble(arguments[4]),
                Integer.parseInt(arguments[5]),
                Integer.parseInt(arguments[6]));
        model.printFigures(Duration.ofSeconds(arguments.length > 8 ? Long.parseLong(arguments[8]) : 21));
    }

    private void startLogs(StreamOptions options, double rate, int databaseCount, int shardCount) {
        double[] weights = new double[shardCount];
        for (int rank = 0; rank < databaseCount; rank++) {
            weights[shardCount >= databaseCount ? rank : Requests.getShard("tenant-" + rank, shardCount)] +=
                    Math.pow(rank + 1, -ZIPF_EXPONENT);
        }
        double totalWeight = Arrays.stream(weights).sum();
        List<StreamWriter> streams = IntStream.range(0, NODE_COUNT)
                .mapToObj(index ->
                        new StreamWriter(new StoreClient(store, new ObjectFormat(1), environment), index, options))
                .toList();
        for (int index = 0; index < shardCount; index++) {
            LogWriter writer = new LogWriter(streams.get(index % NODE_COUNT), index, 1, 0, environment, this);
            if (weights[index] > 0) {
                scheduleCommit(writer, 1e9 * totalWeight / (rate * weights[index]));
            }
        }
    }

    private void scheduleCommit(LogWriter writer, double meanGapNanos) {
        environment.schedule((long) (meanGapNanos * environment.getRandom().nextExponential()), () -> {
            long startNanos = environment.nanoTime();
            referenceNanos.recordValue(store.sampleNanos(Operation.PUT, 4096));
            writer.appendDecision(
                    RECORDS,
                    new StreamChannel.InlineBlocks(List.of(ObjectBody.of(block.asReadOnlyByteBuffer())), 0, 1, 0));
            writer.awaitDurable(writer.getAppendedPosition())
                    .thenRun(() -> commitNanos.recordValue(environment.nanoTime() - startNanos));
            scheduleCommit(writer, meanGapNanos);
        });
    }

    private void printFigures(Duration duration) {
        environment.runFor(Duration.ofSeconds(5));
        commitNanos.reset();
        referenceNanos.reset();
        store.writeCount = 0;
        store.readCount = 0;
        store.byteCount = 0;
        environment.runFor(duration);
        double commitCount = (double) commitNanos.getTotalCount();
        System.out.printf(
                "p50 %.1f  p99 %.1f  p99.9 %.1f  put_p99 %.1f  writes/commit %.3f  reads/commit %.3f  bytes/payload %.2f%n",
                commitNanos.getValueAtPercentile(50) / 1e6,
                commitNanos.getValueAtPercentile(99) / 1e6,
                commitNanos.getValueAtPercentile(99.9) / 1e6,
                referenceNanos.getValueAtPercentile(99) / 1e6,
                store.writeCount / commitCount,
                store.readCount / commitCount,
                store.byteCount / commitCount / block.size());
    }

    @Override
    public void onDurable(LogSection section) {}

    @Override
    public void onWriteFailed(String reason) {
        throw new IllegalStateException(reason);
    }
}
