package io.varve.cli.command;

import java.util.List;

/** Adds commands to {@code varve} through {@link java.util.ServiceLoader}, so that it needs no development tool. */
public interface Plugin {
    /** Returns classes with picocli's {@code Command} annotation. */
    List<Class<?>> getSubcommands();

    /** Runs before a command opens {@code storeUri}, so that a plugin can supply the credentials of its own stores. */
    void prepareStore(String storeUri);
}
