package io.varve.verify.simulation;

import com.google.common.collect.ImmutableList;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamZones;
import io.varve.simulator.FaultKind;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.Sampler;
import io.varve.testkit.Trace;
import io.varve.testkit.VirtualEnvironment;
import io.varve.testkit.VirtualStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three zonal stores and a spare. Any of the three may lose its data, once the cluster has recovered from the loss of another. */
final class SimulatedZones {
    static final ImmutableList<String> URIS = ImmutableList.of("zone:0", "zone:1", "zone:2", "zone:3");

    private final Trace trace;
    private final Sampler sampler;
    private final List<VirtualStore> stores = new ArrayList<>();
    private final StreamInvariants invariants;
    private int fragileIndex;
    private boolean hasLostData;
    private boolean requiresRegularZones;
    private boolean isDestroyed;

    SimulatedZones(
            VirtualEnvironment environment,
            Trace trace,
            StreamInvariants invariants,
            Supplier<LatencyProfile> profiles) {
        this.trace = trace;
        sampler = new Sampler(environment.getRandom());
        this.invariants = invariants;
        for (String uri : URIS) {
            LatencyModel latency = new LatencyModel(profiles.get());
            VirtualStore store = new VirtualStore(
                    environment,
                    trace,
                    request -> latency.sampleNanos(request.operation(), 0, 1, environment.getRandom()));
            store.setObserver(new VirtualStore.Observer() {
                @Override
                public void checkWrite(String key, StoredObject object) {
                    invariants.checkZoneWrite(uri, store.getObjects(), key, object);
                }

                @Override
                public void checkDeletion(String key) {
                    invariants.checkDeletion(store.getObjects(), key);
                }
            });
            stores.add(store);
        }
    }

    boolean isDestroyed() {
        return isDestroyed;
    }

    List<VirtualStore> getStores() {
        return stores;
    }

    /** Gives each node that starts later the three regular zones. */
    void requireRegularZones() {
        requiresRegularZones = true;
    }

    /** Returns the log stores of a starting node. Some nodes have none or the spare, as during a rolling restart. */
    List<String> drawLogStores() {
        if (requiresRegularZones) {
            return URIS.subList(0, StreamZones.ZONE_COUNT);
        }
        List<String> uris = new ArrayList<>(URIS);
        uris.remove(sampler.drawBoolean(isDestroyed ? 0.5 : 0.1) ? fragileIndex : StreamZones.ZONE_COUNT);
        return sampler.drawBoolean(0.1) ? List.of() : uris;
    }

    /** Deletes all objects of a zone, which keeps answering. */
    void emptyZone() {
        if (!isDestroyed && !hasDegradedStream(/* mustBeNamed= */ false)) {
            int index = sampler.random().nextInt(StreamZones.ZONE_COUNT);
            trace.addCount("zone_fault.successive_losses", hasLostData && index != fragileIndex ? 1 : 0);
            fragileIndex = index;
        }
        hasLostData = true;
        emptyZone(fragileIndex);
    }

    boolean hasDegradedStream(boolean mustBeNamed) {
        return IntStream.range(0, URIS.size())
                .anyMatch(index -> invariants.hasDegradedStream(
                        URIS.get(index), stores.get(index).getObjects(), mustBeNamed));
    }

    void emptyZone(int index) {
        trace.addCount("zone_fault.emptied", 1);
        MemoryObjectStore objects = stores.get(index).getObjects();
        ListPage page;
        do {
            page = objects.list("", null).join();
            page.entries().forEach(entry -> objects.delete(List.of(entry.key())).join());
        } while (page.continuation() != null);
    }

    /** Makes the fragile zone fail for the rest of the run. */
    void destroyZone() {
        trace.addCount("zone_fault.destroyed", 1);
        emptyZone();
        isDestroyed = true;
        startOutage();
    }

    /** Ends all faults except the destruction of a zone. */
    void clearFaults() {
        stores.forEach(store -> store.getFaults().clear());
        if (isDestroyed) {
            startOutage();
        }
    }

    private void startOutage() {
        // Also removes the writes that were in flight at the destruction.
        emptyZone();
        Duration delay = sampler.chooseValue(Duration.ZERO, Duration.ofSeconds(3));
        stores.get(fragileIndex).getFaults().addRule(FaultKind.OUTAGE, () -> delay, request -> true);
    }

    /** Returns {@code mainStore} with access to the zones, for each of which {@code connector} returns a connection. */
    ObjectStore attachZones(ObjectStore mainStore, Function<VirtualStore, ObjectStore> connector) {
        return new MainStore(mainStore, uri -> connector.apply(stores.get(URIS.indexOf(uri))));
    }

    private record MainStore(ObjectStore store, ZoneOpener opener) implements ObjectStore, ZoneOpener {
        @Override
        public ObjectStore openZone(String uri) {
            return opener.openZone(uri);
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return store.get(key, range);
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return store.putIfAbsent(key, bytes);
        }

        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return store.compareAndSwap(key, token, bytes);
        }

        @Override
        public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
            return store.list(prefix, continuation);
        }

        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            return store.delete(keys);
        }

        @Override
        public void close() {}
    }
}
