package io.varve.storage;

/** The store applied a write whose condition was false, ignored a deletion or omitted a key from a listing. Varve is unsafe on such a store, and a retry cannot help. */
public final class ConditionNotEnforcedException extends RuntimeException {
    public ConditionNotEnforcedException(String message) {
        super(message);
    }
}
