package io.varve.cli.command;

import io.varve.client.VarveClient;
import io.varve.server.StoreReader;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of commands that read from a cluster or directly from its store. */
public abstract class ReadCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--store", paramLabel = "URI", description = "Reads this object store directly, and needs no node.")
    private @Nullable URI storeUri;

    protected abstract void runRead(VarveClient client) throws IOException;

    @Override
    protected final void runCommand() throws IOException {
        if (storeUri == null) {
            try (VarveClient client = cluster.openClient()) {
                runRead(client);
            }
            return;
        }
        cluster.checkClusterId(() -> ObjectStores.open(Objects.requireNonNull(storeUri)));
        try (ObjectStore store = ObjectStores.open(storeUri);
                StoreReader reader = StoreReader.open(store, cluster.getTimeout());
                VarveClient client = cluster.newClientBuilder().handler(reader).build()) {
            runRead(client);
        }
    }
}
