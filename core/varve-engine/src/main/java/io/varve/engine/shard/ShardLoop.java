package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's event loop. It knows whether the caller runs on it, and reports each exception that escapes a task. */
final class ShardLoop implements EventLoop {
    private final EventLoop delegate;
    private final Consumer<RuntimeException> errorHandler;

    // Not volatile: a thread can find itself here only while it runs a task.
    private @Nullable Thread owner;

    ShardLoop(EventLoop delegate, Consumer<RuntimeException> errorHandler) {
        this.delegate = delegate;
        this.errorHandler = errorHandler;
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(() -> runTask(task));
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return delegate.schedule(delayNanos, () -> runTask(task));
    }

    /** Throws {@link IllegalStateException} unless the caller is a task of this loop. */
    void checkOwnership() {
        checkState(owner == Thread.currentThread(), "The state of a shard was used outside its event loop");
    }

    private void runTask(Runnable task) {
        owner = Thread.currentThread();
        try {
            task.run();
        } catch (RuntimeException e) {
            errorHandler.accept(e);
        } finally {
            owner = null;
        }
    }
}
