package io.varve.storage;

import java.util.Collections;
import java.util.Map;

/**
 * The result of a bulk delete.
 *
 * @param failures the error message for each key whose deletion is unconfirmed; every other key is deleted
 */
public record DeleteResult(Map<String, String> failures) {
    /** Throws {@link StorageException}, with the cause for one key, unless every deletion is confirmed. */
    public void checkConfirmed() {
        if (!failures.isEmpty()) {
            throw new StorageException(describeFailures(), null);
        }
    }

    /** Returns the number of failures and the cause for one key. There must be a failure. */
    public String describeFailures() {
        String key = Collections.min(failures.keySet());
        return "Deletion failed for " + failures.size() + " keys, including '" + key + "': " + failures.get(key);
    }
}
