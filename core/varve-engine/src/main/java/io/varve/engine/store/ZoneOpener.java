package io.varve.engine.store;

import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.ReplaceableStore;
import java.net.URI;

/** Opens the zonal stores that log streams name. A main store implements it to replace the adapters, as in a simulation. */
public interface ZoneOpener {
    /** Names the part of the main store that replaces a failed zone. It is never passed to {@link #openZone}. */
    String SUBSTITUTE_URI = "main";

    /** The keys of that part, which are apart from the copies of S9. */
    String SUBSTITUTE_PREFIX = "zone/";

    /** Returns a store that the caller closes. */
    ObjectStore openZone(String uri);

    default StoreLocation getMainLocation() {
        return StoreLocation.UNKNOWN;
    }

    /** Like {@link #forStore(ObjectStore)}, for a process that knows the store's identity. */
    static ZoneOpener forStore(ObjectStore mainStore, StoreLocation location) {
        ZoneOpener opener = forStore(mainStore);
        return new ZoneOpener() {
            @Override
            public ObjectStore openZone(String uri) {
                return opener.openZone(uri);
            }

            @Override
            public StoreLocation getMainLocation() {
                return location;
            }
        };
    }

    static ZoneOpener forStore(ObjectStore mainStore) {
        return mainStore instanceof ZoneOpener opener ? opener : ZoneOpener::openAdapter;
    }

    private static ObjectStore openAdapter(String uri) {
        ObjectStore store = ObjectStores.open(URI.create(uri));
        if (store instanceof ReplaceableStore replaceable) {
            replaceable.allowReplacement();
        }
        return store;
    }
}
