package io.varve.engine.index;

/** Aborts a reader that needs an extent that is not in memory. A reader that catches it must throw it again. */
public final class CacheMissException extends RuntimeException {
    CacheMissException() {
        super("An index page is being loaded", null, false, false);
    }
}
