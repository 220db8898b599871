package io.varve.storage.conformance;

import io.varve.storage.ObjectStore;
import java.util.function.Consumer;

/** One named requirement of the adapter contract. */
public final class ConformanceCheck {
    private final String name;
    private final Consumer<CheckContext> body;

    ConformanceCheck(String name, Consumer<CheckContext> body) {
        this.name = name;
        this.body = body;
    }

    public String getName() {
        return name;
    }

    /** Throws {@link AssertionError} if {@code store} violates the requirement or fails an operation. */
    public void verifyStore(ObjectStore store) {
        try (CheckContext context = new CheckContext(store)) {
            body.accept(context);
        } catch (RuntimeException e) {
            throw new AssertionError("An operation failed: " + e, e);
        }
    }
}
