package io.varve.testkit;

import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import java.nio.ByteBuffer;

/**
 * One call of the storage adapter.
 *
 * @param key the key, the prefix of a listing or the first key of a deletion
 * @param isCreation whether this is a write that requires an absent key
 * @param isOverlapping whether this is a write, and another write of the key is unanswered
 */
public record StoreRequest(
        SimulatedProcess sender,
        Operation operation,
        String key,
        KeyClass keyClass,
        ByteBuffer body,
        boolean isCreation,
        boolean isOverlapping) {
    public boolean isWriteOf(KeyClass expectedClass) {
        return operation == Operation.PUT && keyClass == expectedClass;
    }

    @Override
    public String toString() {
        return sender + " " + operation + " " + key;
    }
}
