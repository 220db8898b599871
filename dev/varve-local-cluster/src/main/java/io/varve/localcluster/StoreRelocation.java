package io.varve.localcluster;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreAdoption;
import io.varve.engine.store.StoreLocation;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.server.Startup;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A simulator's URI has its port, so nodes would refuse the store of a directory that restarts with another base port (R42). */
final class StoreRelocation {
    private static final String FILE_NAME = "store-location";

    private StoreRelocation() {}

    /** If the store of {@code directory} last had another address, adopts it or, in a copy of that directory, forks it. */
    static void declareLocation(Path directory, URI storeUri) {
        Path file = directory.resolve(FILE_NAME);
        List<String> location = List.of(directory.toString(), storeUri.toString());
        try {
            List<String> previous = Files.exists(file) ? Files.readAllLines(file) : location;
            if (!StoreLocation.containsLocation(previous, storeUri.toString())) {
                changeIdentity(storeUri, /* isCopy= */ !previous.contains(directory.toString()));
            }
            Files.write(file, location);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot update " + file, e);
        }
    }

    private static void changeIdentity(URI uri, boolean isCopy) {
        SimulatedStore.registerCredentials(uri.toString());
        try (ObjectStore store = ObjectStores.open(uri);
                SystemEnvironment environment = new SystemEnvironment("varve-store", 1, 1)) {
            if (Startup.awaitResult(ClusterIdentity.read(store, environment)).isPresent()) {
                Startup.awaitResult(
                        isCopy
                                ? StoreAdoption.forkStore(store, uri.toString(), environment, () -> {})
                                : StoreAdoption.adoptStore(
                                        store,
                                        uri.toString(),
                                        new StoreAdoption.Options(
                                                /* allowsRollback= */ false, /* ignoresUnreachable= */ true),
                                        environment,
                                        () -> {}));
            }
        }
    }
}
