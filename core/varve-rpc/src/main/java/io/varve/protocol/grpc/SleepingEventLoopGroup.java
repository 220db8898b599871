package io.varve.protocol.grpc;

import com.google.common.math.LongMath;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadIoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Event loops that sleep until a scheduled task is due, which then runs up to a millisecond late. Netty rounds the selector's timeout
 * to the nearest millisecond, and so polls in a busy loop for the last half millisecond before each task (journal/real-size-cpu.md).
 */
final class SleepingEventLoopGroup extends MultiThreadIoEventLoopGroup {
    private static final long ROUNDING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    SleepingEventLoopGroup(int threadCount, ThreadFactory threadFactory) {
        super(threadCount, threadFactory, NioIoHandler.newFactory());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlerFactory) {
            @Override
            protected long delayNanos(long currentTimeNanos) {
                long delayNanos = super.delayNanos(currentTimeNanos);
                return delayNanos <= 0 ? delayNanos : LongMath.saturatedAdd(delayNanos, ROUNDING_NANOS);
            }
        };
    }
}
