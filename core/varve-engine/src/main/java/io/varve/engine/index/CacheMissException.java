package io.varve.engine.index;

/** Aborts a reader that needs an extent that is not in memory. */
final class CacheMissException extends RuntimeException {
    CacheMissException() {
        super("An index page is being loaded", null, false, false);
    }
}
