package io.varve.bench.run;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.verify.BlockSource;
import io.varve.bench.verify.SampledStore;
import io.varve.bench.verify.Verification;
import io.varve.client.VarveClient;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.security.Credentials;
import io.varve.server.StoreReader;
import io.varve.simulator.LatencyProfile;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster under test: one that this process starts and stops, or the one at {@code --endpoints}. */
public final class Deployment implements AutoCloseable {
    private static final int CONCURRENT_CREATE_COUNT = 4096;

    private final @Nullable LocalCluster cluster;
    private final String endpoints;
    private final List<URI> simulators;
    private final Credentials credentials;
    private final VarveClient client;

    Deployment(BenchOptions options, LoadSpec spec, Scenario scenario, Path directory) {
        if (options.endpoints == null) {
            cluster = LocalCluster.start(options.cluster.createConfig(directory, spec, scenario, options.peer != null));
            endpoints = cluster.getConnectionString();
            simulators = List.of(URI.create("http://" + cluster.getSimulator().getAddress()));
            options.cluster.injectFaults(cluster.getSimulatorControl());
        } else {
            cluster = null;
            endpoints = options.endpoints;
            simulators = options.simulators;
        }
        credentials = cluster == null ? options.credentials.getCredentials() : cluster.getCredentials();
        client = VarveClient.builder()
                .endpoints(endpoints)
                .credentials(credentials)
                .build();
    }

    public VarveClient getClient() {
        return client;
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public String getEndpoints() {
        return endpoints;
    }

    public Optional<LocalCluster> findLocalCluster() {
        return Optional.ofNullable(cluster);
    }

    /** Is empty if the store is unknown. */
    List<URI> getSimulators() {
        return simulators;
    }

    String getSimulatorEndpoints() {
        return simulators.stream().map(URI::toString).collect(Collectors.joining(","));
    }

    /** Fails if a database exists, so a run never writes to one that it did not create. */
    public void createDatabases(Stream<String> names) {
        createDatabases(client, names);
    }

    public static void createDatabases(VarveClient client, Stream<String> names) {
        Deque<CompletableFuture<?>> creations = new ArrayDeque<>();
        names.forEachOrdered(name -> {
            creations.add(client.createDatabaseAsync(name));
            if (creations.size() == CONCURRENT_CREATE_COUNT) {
                waitForCreation(creations.remove());
            }
        });
        creations.forEach(Deployment::waitForCreation);
    }

    private static void waitForCreation(CompletableFuture<?> creation) {
        try {
            creation.join();
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "Cannot create the databases: " + Futures.unwrapCause(e).getMessage(), e);
        }
    }

    void killLocalNodes() {
        findLocalCluster()
                .ifPresent(local ->
                        local.getNodes().forEach(node -> node.getProcess().kill()));
    }

    /** Reads a local cluster's store directly and without latency, and any other through its nodes. */
    Verification verifyStore(LoadSpec spec, List<OperationLog> logs, Scenario scenario) {
        if (cluster == null) {
            // A node would repeat the read of a discarded body until the call's timeout.
            return scenario.verifyDatabases(
                    client, spec, logs, spec.traffic().payload().discardsBodies() ? BlockSource.NONE : BlockSource.ALL);
        }
        cluster.getSimulatorControl().setProfile(LatencyProfile.NONE);
        try (SampledStore store = new SampledStore(cluster.openStore());
                StoreReader reader = StoreReader.open(store);
                VarveClient storeClient = VarveClient.connect(reader)) {
            return scenario.verifyDatabases(storeClient, spec, logs, store);
        }
    }

    @Override
    public void close() {
        client.close();
        findLocalCluster().ifPresent(LocalCluster::close);
    }
}
