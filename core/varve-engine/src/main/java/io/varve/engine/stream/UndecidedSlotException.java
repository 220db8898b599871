package io.varve.engine.stream;

import io.varve.storage.StorageException;

/** One zone has a slot's segment, one lacks it, and the third gives no valid reply. Only a published end decides it (S10). */
final class UndecidedSlotException extends StorageException {
    UndecidedSlotException(String key) {
        super("The available log stores disagree on '" + key + "'; a running node must seal its stream", null);
    }
}
