package io.varve.engine.state;

/** Ends one step of a large commit. The decision's records are kept, and the request is decided again. */
public final class IncompleteCommitException extends RuntimeException {
    public IncompleteCommitException() {
        super("The commit needs another step", null, false, false);
    }
}
