package io.varve.engine.store;

/** A stored object is damaged, missing although referenced, or not readable by this release. */
public class CorruptObjectException extends RuntimeException {
    private final String key;

    public CorruptObjectException(String key, String problem) {
        super("Object '" + key + "' " + problem);
        this.key = key;
    }

    public String getKey() {
        return key;
    }
}
