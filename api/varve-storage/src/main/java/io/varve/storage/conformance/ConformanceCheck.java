package io.varve.storage.conformance;

import io.varve.storage.ObjectStore;
import java.util.function.Consumer;

/** One named requirement of the adapter contract. */
public final class ConformanceCheck {
    private final String name;
    private final Consumer<CheckContext> body;
    private final boolean isRequiredForSafety;

    ConformanceCheck(String name, Consumer<CheckContext> body) {
        this(name, body, true);
    }

    private ConformanceCheck(String name, Consumer<CheckContext> body, boolean isRequiredForSafety) {
        this.isRequiredForSafety = isRequiredForSafety;
        this.name = name;
        this.body = body;
    }

    /** Returns a check of swaps on deleted keys. Of the objects that Varve swaps, it deletes only node records, which affect only timing. */
    static ConformanceCheck createAdvisory(String name, Consumer<CheckContext> body) {
        return new ConformanceCheck(name, body, false);
    }

    /** Returns whether Varve's guarantees depend on this requirement. */
    public boolean isRequiredForSafety() {
        return isRequiredForSafety;
    }

    public String getName() {
        return name;
    }

    /** Throws {@link AssertionError} if {@code store} violates the requirement or fails an operation. Only the latter has a cause. */
    public void verifyStore(ObjectStore store) {
        try (CheckContext context = new CheckContext(store)) {
            body.accept(context);
        } catch (RuntimeException e) {
            throw new AssertionError("An operation failed: " + e, e);
        }
    }
}
