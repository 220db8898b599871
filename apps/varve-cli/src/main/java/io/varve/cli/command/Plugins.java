package io.varve.cli.command;

import com.google.common.collect.FluentIterable;
import java.util.ServiceLoader;

/** Calls every {@link Plugin} on the class path. */
public final class Plugins {
    private Plugins() {}

    /** The classes load during the iteration, so that a built-in command does not pay for them. */
    public static Iterable<Class<?>> getSubcommands() {
        return FluentIterable.from(ServiceLoader.load(Plugin.class)).transformAndConcat(Plugin::getSubcommands);
    }

    public static void prepareStore(String storeUri) {
        ServiceLoader.load(Plugin.class).forEach(plugin -> plugin.prepareStore(storeUri));
    }
}
