package io.varve.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Plugins;
import io.varve.client.VarveClient;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that read a cluster's store themselves. */
final class StoreOptions {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--store",
            paramLabel = "URI",
            description =
                    "The cluster's object store, which is read without any node. Default: the store that the cluster reports.")
    private @Nullable URI storeUri;

    URI findStoreUri() {
        if (storeUri != null) {
            return storeUri;
        }
        try (VarveClient client = cluster.openClient()) {
            String uri = client.getClusterStatus().storeUri();
            checkArgument(!uri.isEmpty(), "The cluster reports no store URI; pass --store");
            return URI.create(uri);
        }
    }

    static ObjectStore openStore(URI uri) {
        Plugins.prepareStore(uri.toString());
        return ObjectStores.open(uri);
    }
}
