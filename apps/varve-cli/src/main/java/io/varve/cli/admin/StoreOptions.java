package io.varve.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.Plugins;
import io.varve.client.VarveClient;
import io.varve.client.internal.routing.StoreVerifier;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Response;
import io.varve.server.StoreReader;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that read a cluster's store themselves. */
public final class StoreOptions {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--store",
            paramLabel = "URI",
            description =
                    "The cluster's object store, which is read without any node. Default: the store that the cluster reports.")
    private @Nullable URI storeUri;

    public URI findStoreUri() {
        if (storeUri != null) {
            cluster.checkClusterId(() -> openStore(Objects.requireNonNull(storeUri)));
            return storeUri;
        }
        try (VarveClient client = cluster.openClient()) {
            String uri = client.getClusterStatus().storeUri();
            checkArgument(!uri.isEmpty(), "The cluster reports no store URI; pass --store");
            verifyStore(URI.create(uri));
            return URI.create(uri);
        }
    }

    /** A {@code file} or loopback URI names another store on each host. */
    private void verifyStore(URI uri) {
        Response status = cluster.sendRead(StoreVerifier.requireRecordWrite(Requests.newProbe(List.of())));
        checkState(
                status.hasCluster(),
                "The cluster did not confirm its store; pass --store. %s",
                status.getFailure().getMessage());
        try (ObjectStore store = openStore(uri);
                StoreReader reader = StoreReader.open(store, cluster.getTimeout())) {
            Response result =
                    StoreVerifier.verifyStore(reader, status.getCluster()).join();
            checkState(
                    !result.hasFailure(),
                    "Cannot confirm that '%s' is the cluster's store on this host. %s",
                    uri,
                    result.getFailure().getMessage());
        }
    }

    public static ObjectStore openStore(URI uri) {
        Plugins.prepareStore(uri.toString());
        return ObjectStores.open(uri);
    }
}
