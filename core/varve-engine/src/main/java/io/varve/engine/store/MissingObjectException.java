package io.varve.engine.store;

/** A referenced object is absent. A reader with outdated state catches up and resolves the reference again. */
public final class MissingObjectException extends CorruptObjectException {
    public MissingObjectException(String key) {
        super(key, "is referenced but does not exist");
    }

    public MissingObjectException(String key, String advice) {
        super(key, "does not exist; " + advice);
    }
}
