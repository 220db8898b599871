package io.varve.engine.stream;

import io.varve.storage.StorageException;

/** Only one zone shows a slot's segment, and another may have confirmed it. Only a published end decides it (S10). */
public final class UndecidedSlotException extends StorageException {
    UndecidedSlotException(String key) {
        super("The available log stores disagree on '" + key + "'; a running node must seal its stream", null);
    }
}
