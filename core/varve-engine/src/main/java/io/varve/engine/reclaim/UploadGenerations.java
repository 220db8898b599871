package io.varve.engine.reclaim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.state.Decision;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.state.StateMachine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Hands out upload generations during one epoch, and retires them. The key of each uploaded object contains its
 * generation. Confined to the shard's event loop.
 *
 * <p>The current generation is handed out for new uploads. An earlier one still accepts commits until the upload
 * horizon passes it. It is then retired, and its directory is queued for a sweep. A rotation raises the horizon to the
 * current generation, and starts the next generation if that one was used.
 *
 * <p>Invariant: only a durable generation is handed out, and no object below the horizon can be registered. That proves
 * that an unregistered object there is garbage (R14). Time decides only when to rotate.
 *
 * <p>For example, a node uploads an object in generation 5, and pauses before it submits the commit. One rotation
 * starts generation 6, and the next raises the horizon to 6, so a sweep deletes the object. When the node resumes, the
 * leader does not accept that upload, and the blocks must be uploaded again.
 */
public final class UploadGenerations {
    private static final long UNKNOWN = -1;
    private static final long MIN_ROTATION_MILLIS = 2000;

    /** Exceeds the timeout of an upload. */
    private static final long SLOW_UPLOAD_ROTATION_MILLIS = 30_000;

    private static final int ROTATION_GROWTH_FACTOR = 4;

    private final StateMachine stateMachine;

    /** The least time that an upload has between getting its generation and being registered. */
    private long rotationMillis;

    private final Multiset<Long> pinnedGenerations = HashMultiset.create();

    private long retiredGeneration = UNKNOWN;

    private long durableGeneration = UNKNOWN;
    private long usedGeneration = UNKNOWN;

    /** The horizon that {@link #retirement} waits for. */
    private long requestedHorizon;

    private CompletableFuture<Void> retirement = CompletableFuture.completedFuture(null);

    public UploadGenerations(StateMachine stateMachine, Duration sweepInterval) {
        this.stateMachine = stateMachine;
        this.rotationMillis = Math.max(MIN_ROTATION_MILLIS, 2 * sweepInterval.toMillis());
    }

    /** Returns a generation to upload under. It is durable, so every later leader knows that it needs a sweep. */
    public long acquireGeneration(IndexView view) {
        loadGeneration(view);
        usedGeneration = durableGeneration;
        return durableGeneration;
    }

    /**
     * Defers the retirement of {@code generation} while a request with its uploads is being decided, and returns the
     * action that ends that. An upload that arrives too late gives the next ones more time.
     */
    public Runnable pinGeneration(long generation) {
        if (generation <= retiredGeneration && rotationMillis < SLOW_UPLOAD_ROTATION_MILLIS) {
            rotationMillis = Math.min(SLOW_UPLOAD_ROTATION_MILLIS, ROTATION_GROWTH_FACTOR * rotationMillis);
            retiredGeneration = UNKNOWN;
        }
        pinnedGenerations.add(generation);
        return () -> pinnedGenerations.remove(generation);
    }

    /** Retires the previous generation, and ends the current one if it was used. Calls must not overlap. */
    public CompletableFuture<Void> rotateIfDue() {
        return stateMachine
                .runDecision(this::decideRotation)
                .thenAccept(generation -> durableGeneration = generation)
                .thenCompose(ignored -> retirement.isDone() ? retirement : checkRetirement());
    }

    /** Returns a future that completes when rotations have durably retired {@code generation}, even if it was never current. */
    CompletableFuture<Void> retireThrough(long generation) {
        requestedHorizon = generation + 1;
        retirement = new CompletableFuture<>();
        return retirement;
    }

    private CompletableFuture<Void> checkRetirement() {
        return stateMachine
                .runDecision(decision -> ShardCounter.UPLOAD_HORIZON.get(decision.getView()))
                .thenAccept(horizon -> {
                    if (horizon >= requestedHorizon) {
                        retirement.complete(null);
                    }
                });
    }

    /** Returns whether {@code name} is a block object that is not referenced and never can be. */
    public static boolean isGarbage(IndexView view, String name) {
        return ShardLayout.parseGeneration(name)
                        .filter(generation -> generation < ShardCounter.UPLOAD_HORIZON.get(view))
                        .isPresent()
                && !BlockRegistry.isRegistered(view, name);
    }

    private long decideRotation(Decision decision) {
        IndexView view = decision.getView();
        loadGeneration(view);
        long generation = ShardCounter.UPLOAD_GENERATION.get(view);
        long horizon = ShardCounter.UPLOAD_HORIZON.get(view);
        long nowMillis = decision.getLeaseTimeMillis();
        long nextGeneration = Math.max(requestedHorizon, usedGeneration == generation ? generation + 1 : generation);
        if (horizon == nextGeneration || nowMillis - ShardCounter.UPLOAD_ROTATION_TIME.get(view) < rotationMillis) {
            return generation;
        }
        if (pinnedGenerations.elementSet().stream().anyMatch(pinned -> pinned >= horizon && pinned < generation)) {
            return generation;
        }
        retiredGeneration = generation - 1;
        WriteBatch batch = decision.getBatch();
        for (long retired = horizon; retired < generation; retired++) {
            SweepSchedule.addSweep(batch, ShardLayout.getDataDirectory(retired), nowMillis);
        }
        ShardCounter.UPLOAD_HORIZON.set(batch, generation);
        ShardCounter.UPLOAD_GENERATION.set(batch, nextGeneration);
        ShardCounter.UPLOAD_ROTATION_TIME.set(batch, nowMillis);
        return nextGeneration;
    }

    private void loadGeneration(IndexView view) {
        if (durableGeneration == UNKNOWN) {
            durableGeneration = ShardCounter.UPLOAD_GENERATION.get(view);
            // The previous leader may have handed it out.
            usedGeneration = durableGeneration;
        }
    }
}
