package io.varve.bench.policy;

import io.varve.simulator.LatencyModel;
import io.varve.simulator.Operation;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A store in virtual time that only delays and counts conditional writes. */
final class ModelledStore implements ObjectStore {
    private static final long SLOW_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SLOW_CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(4200);
    private static final int SLOW_MULTIPLIER = 3;

    enum Condition {
        INDEPENDENT,
        SLOW_PERIODS,
        OVERLAP_CONFLICTS,
        /** HEAD reports no checksum, so read-backs use GET. */
        NO_CHECKSUMS,
        /** A write takes effect in the last tenth of its latency, not at a uniformly distributed instant. */
        LATE_EFFECT
    }

    private final VirtualEnvironment environment;
    private final LatencyModel latency;
    private final Condition condition;
    private final Map<String, KeyState> keys = new HashMap<>();
    long writeCount;
    long readCount;
    long byteCount;

    ModelledStore(VirtualEnvironment environment, LatencyModel latency, Condition condition) {
        this.environment = environment;
        this.latency = latency;
        this.condition = condition;
    }

    long sampleNanos(Operation operation, long size) {
        return sampleNanos(operation, size, environment.getRandom());
    }

    private long sampleNanos(Operation operation, long size, RandomGenerator random) {
        boolean isSlow =
                condition == Condition.SLOW_PERIODS && environment.nanoTime() % SLOW_CYCLE_NANOS < SLOW_PERIOD_NANOS;
        return latency.sampleNanos(operation, size, 0, random) * (isSlow ? SLOW_MULTIPLIER : 1);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        writeCount++;
        byteCount += bytes.remaining();
        KeyState state = keys.computeIfAbsent(key, ignored -> new KeyState());
        boolean isConflict = state.attemptCount++ > 0 && condition == Condition.OVERLAP_CONFLICTS;
        long latencyNanos = sampleNanos(Operation.PUT, bytes.remaining());
        long minEffectNanos = condition == Condition.LATE_EFFECT ? latencyNanos * 9 / 10 : 0;
        long effectNanos = environment.getRandom().nextLong(minEffectNanos, latencyNanos + 1);
        CompletableFuture<WriteResult> reply = new CompletableFuture<>();
        environment.schedule(effectNanos, () -> {
            WriteResult result =
                    isConflict ? new WriteResult.Unknown(WriteResult.Reason.CONFLICT, key) : state.applyWrite(bytes);
            environment.schedule(latencyNanos - effectNanos, () -> {
                state.attemptCount--;
                reply.complete(result);
            });
        });
        environment.schedule(latencyNanos + TimeUnit.SECONDS.toNanos(1), () -> keys.remove(key));
        return reply;
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return readObject(Operation.HEAD, key, ByteRange.all())
                .thenApply(stored -> stored.map(object -> new ObjectSummary(
                        key,
                        object.objectSize(),
                        condition == Condition.NO_CHECKSUMS
                                ? OptionalInt.empty()
                                : OptionalInt.of(ObjectBody.of(object.bytes()).getChecksum()))));
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return readObject(Operation.GET, key, range);
    }

    private CompletableFuture<Optional<StoredObject>> readObject(Operation operation, String key, ByteRange range) {
        readCount++;
        // Like the simulator, it derives both latencies from the same draws and reads within the shorter one.
        long seed = environment.getRandom().nextLong();
        long absentNanos = sampleNanos(Operation.HEAD, 0, new SplittableRandom(seed));
        long presentNanos = sampleNanos(operation, 0, new SplittableRandom(seed));
        long effectNanos = environment.getRandom().nextLong(absentNanos + 1);
        CompletableFuture<Optional<StoredObject>> reply = new CompletableFuture<>();
        environment.schedule(effectNanos, () -> {
            Optional<StoredObject> object = Optional.ofNullable(keys.get(key))
                    .map(state -> state.bytes)
                    .map(bytes -> {
                        int start = (int) range.getStart(bytes.remaining());
                        return new StoredObject(bytes.slice(start, bytes.remaining() - start), key, bytes.remaining());
                    });
            environment.schedule(
                    (object.isPresent() ? presentNanos : absentNanos) - effectNanos, () -> reply.complete(object));
        });
        return reply;
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        throw new UnsupportedOperationException("A log writer does not swap");
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, String continuation) {
        throw new UnsupportedOperationException("A log writer does not list");
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> deletedKeys) {
        throw new UnsupportedOperationException("A log writer does not delete");
    }

    @Override
    public void close() {}

    private static final class KeyState {
        int attemptCount;
        ByteBuffer bytes;

        WriteResult applyWrite(ByteBuffer written) {
            if (bytes != null) {
                return new WriteResult.ConditionFailed();
            }
            bytes = written;
            return new WriteResult.Applied("token");
        }
    }
}
