package io.varve.storage;

import org.jspecify.annotations.Nullable;

/** A read, listing or delete failed. The message names the operation and the key. The caller may retry. */
public class StorageException extends RuntimeException {
    public StorageException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
