package io.varve.storage;

import java.util.ArrayList;
import java.util.List;

/** Reads whole listings in tests. */
public final class Listings {
    private Listings() {}

    public static List<String> listKeys(ObjectStore store) {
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
