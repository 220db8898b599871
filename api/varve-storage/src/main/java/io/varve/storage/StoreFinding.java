package io.varve.storage;

/** The result of checking one property of a store. {@code detail} tells an operator what was found and what to change. */
public record StoreFinding(String name, Verdict verdict, String detail) {
    /** What a finding means for running Varve on the store. */
    public enum Verdict {
        PASSED,
        /** The property could not be read, so the operator must verify it. */
        UNCHECKED,
        /** Varve is safe, at a cost that the detail names. */
        WARNING,
        /** Varve would lose data or could not run. */
        FAILED
    }
}
