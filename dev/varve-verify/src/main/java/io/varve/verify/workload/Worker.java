package io.varve.verify.workload;

import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.verify.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The state that the actions of one {@link Workload} share. Only its event loop uses it. */
final class Worker {
    static final Duration MAX_RACE_DELAY = Duration.ofMillis(50);

    final WorkloadOptions options;
    final VarveClient client;
    final Environment environment;
    final EventLoop loop;
    final Recorder recorder;
    final RandomGenerator random;
    // Entry i is replaced by every 2^(i+1)-th saved request, so the ages of the entries span all magnitudes.
    private final List<Supplier<CompletableFuture<?>>> savedRequests = new ArrayList<>();
    private long savedCount;
    private long labelCount;

    Worker(WorkloadOptions options, VarveClient client, Environment environment, Recorder recorder, long seed) {
        this.options = options;
        this.client = client;
        this.environment = environment;
        loop = environment.newEventLoop();
        this.recorder = recorder.bindToWorker(loop, environment::currentTimeMillis);
        random = new SplittableRandom(seed);
    }

    String generateLabel() {
        return recorder.getProcess() + "/" + labelCount++;
    }

    RequestId generateRequestId() {
        return RequestId.generate(environment.currentTimeMillis(), environment.getRandom());
    }

    /** Returns a future that completes after a uniform delay of up to {@code maxDelay}. */
    CompletableFuture<Void> delayRandomly(Duration maxDelay) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        loop.schedule(random.nextLong(maxDelay.toNanos() + 1), () -> timer.complete(null));
        return timer;
    }

    /** Starts both actions in random order, up to about one store write apart. */
    CompletableFuture<Void> runRace(Supplier<CompletableFuture<?>> first, Supplier<CompletableFuture<?>> second) {
        return CompletableFuture.allOf(
                delayRandomly(MAX_RACE_DELAY).thenCompose(unused -> first.get()),
                delayRandomly(MAX_RACE_DELAY).thenCompose(unused -> second.get()));
    }

    /** Returns {@code call}, and cancels it within about one store write. */
    <T> CompletableFuture<T> cancelSoon(CompletableFuture<T> call) {
        loop.schedule(random.nextLong(MAX_RACE_DELAY.toNanos() >> random.nextInt(8)), () -> call.cancel(true));
        return call;
    }

    void saveRequest(Supplier<CompletableFuture<?>> resend) {
        int index = Long.numberOfTrailingZeros(++savedCount);
        if (index == savedRequests.size()) {
            savedRequests.add(resend);
        } else {
            savedRequests.set(index, resend);
        }
    }

    CompletableFuture<?> resendSavedRequest() {
        return savedRequests.isEmpty()
                ? CompletableFuture.allOf()
                : selectFrom(savedRequests).get();
    }

    <T> T selectFrom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
