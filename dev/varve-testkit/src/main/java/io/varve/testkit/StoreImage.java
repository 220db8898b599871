package io.varve.testkit;

import com.google.common.collect.Lists;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The objects of a store without latency at one instant, to which a test can roll that store back. */
public record StoreImage(ObjectStore store, Map<String, ByteBuffer> objects) {
    private static final int KEYS_PER_DELETION = 100;

    public static StoreImage capture(ObjectStore store) {
        Map<String, ByteBuffer> objects = new TreeMap<>();
        for (String key : listKeys(store)) {
            objects.put(
                    key, store.get(key, ByteRange.all()).join().orElseThrow().bytes());
        }
        return new StoreImage(store, objects);
    }

    /** Replaces all objects of the store with those of the image. */
    public void restoreObjects() {
        Lists.partition(listKeys(store), KEYS_PER_DELETION)
                .forEach(keys -> store.delete(keys).join());
        objects.forEach(
                (key, bytes) -> store.putIfAbsent(key, bytes.duplicate()).join());
    }

    private static List<String> listKeys(ObjectStore store) {
        List<String> keys = new ArrayList<>();
        String continuation = null;
        do {
            ListPage page = store.list("", continuation).join();
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }
}
