package io.varve.simulator;

import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The objects of all buckets, sorted by path ({@code bucket/key}). Subclasses decide where the bodies are kept. */
abstract class ObjectTable implements AutoCloseable {
    private final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>();
    private final Map<KeyClass, LongAdder> storedBytes = new ConcurrentHashMap<>();

    /** Executes a request, atomically for each key. The future completes when all state that it saw is durable. */
    abstract CompletableFuture<Response> executeRequest(S3Request request, FaultPlan plan);

    /** Stores an object. The caller keeps its own reference to {@code body}. */
    abstract void putObject(String path, SlabBody body, long contentHash, @Nullable String checksum);

    abstract void deleteObject(String path);

    @Override
    public abstract void close();

    final @Nullable StoredObject getObject(String path) {
        return objects.get(path);
    }

    /** Iterates in path order from {@code firstPath} inclusive. The iterator is not a snapshot. */
    final Iterator<Map.Entry<String, StoredObject>> iterateFrom(String firstPath) {
        return objects.tailMap(firstPath, true).entrySet().iterator();
    }

    final long getObjectCount() {
        return objects.size();
    }

    final long getStoredBytes() {
        return storedBytes.values().stream().mapToLong(LongAdder::sum).sum();
    }

    final Map<KeyClass, Long> getStoredBytesByClass() {
        Map<KeyClass, Long> sums = new EnumMap<>(KeyClass.class);
        storedBytes.forEach((keyClass, bytes) -> sums.put(keyClass, bytes.sum()));
        return sums;
    }

    /** Replaces the entry of {@code path}, or removes it if {@code object} is null, and releases the previous body. */
    final void setEntry(String path, @Nullable StoredObject object) {
        StoredObject previous = object == null ? objects.remove(path) : objects.put(path, object);
        LongAdder classBytes = storedBytes.computeIfAbsent(KeyClass.classifyKey(path), unused -> new LongAdder());
        if (object != null) {
            classBytes.add(object.body().getSize());
        }
        if (previous != null) {
            classBytes.add(-previous.body().getSize());
            previous.body().release();
        }
    }
}
