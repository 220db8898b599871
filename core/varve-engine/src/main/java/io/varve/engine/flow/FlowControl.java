package io.varve.engine.flow;

import io.varve.protocol.runtime.Environment;

/** The limits that all listeners and shards of one node share. */
public record FlowControl(MemoryPool memoryPool, WorkerQueue workerQueue) {
    public FlowControl(Environment environment, long memoryPoolBytes) {
        this(new MemoryPool(memoryPoolBytes), new WorkerQueue(environment));
    }
}
