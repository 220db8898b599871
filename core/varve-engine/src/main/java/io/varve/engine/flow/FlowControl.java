package io.varve.engine.flow;

import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.Request;

/** The limits that all listeners and shards of one node share. */
public record FlowControl(
        MemoryPool memoryPool, WorkerQueue workerQueue, TaskQueue taskQueue, ThreadPressure threadPressure) {
    public FlowControl(Environment environment, long memoryPoolBytes) {
        this(environment, new MemoryPool(memoryPoolBytes));
    }

    private FlowControl(Environment environment, MemoryPool memoryPool) {
        this(
                memoryPool,
                new WorkerQueue(environment),
                new TaskQueue(memoryPool, environment),
                environment.getThreadPressure());
    }

    /** Returns a task that charges its turns and its memory to {@code owner}. */
    public TenantTask newTask(String owner, QueuedWork.Lane lane, long timeoutNanos) {
        return new TenantTask(this, owner, lane, timeoutNanos, 0);
    }

    /** Returns a task for {@code request}, whose own memory is already reserved. */
    public TenantTask newTask(Request request, QueuedWork.Lane lane) {
        return new TenantTask(
                this,
                Requests.getOwner(request),
                lane,
                Requests.getTimeoutNanos(request),
                RequestMemory.estimateBytes(request));
    }
}
