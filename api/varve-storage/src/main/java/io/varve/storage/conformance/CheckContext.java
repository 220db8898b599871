package io.varve.storage.conformance;

import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A blocking view of the store for one check. Names are keys relative to the check's prefix. */
final class CheckContext implements AutoCloseable {
    private static final int TIMEOUT_SECONDS = 120;
    private static final int MAX_CONFLICT_ATTEMPTS = 100;
    private static final int MAX_LIST_PAGES = 10_000;
    private static final int CREATE_BATCH_SIZE = 64;

    final ObjectStore store;
    final String prefix = "conformance-" + UUID.randomUUID() + "/";
    private final Set<String> writtenNames = ConcurrentHashMap.newKeySet();

    CheckContext(ObjectStore store) {
        this.store = store;
    }

    static ByteBuffer generateBytes(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    static <T> T awaitResult(CompletableFuture<T> future) {
        return future.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    static void assertTrue(boolean condition, String failureMessage) {
        if (!condition) {
            throw new AssertionError(failureMessage);
        }
    }

    static void assertEquals(String subject, Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError(subject + ": expected " + expected + ", actual " + actual);
        }
    }

    static void assertBytes(String subject, ByteBuffer expected, ByteBuffer actual) {
        int offset = expected.mismatch(actual);
        assertTrue(
                offset < 0,
                subject + ": expected " + expected.remaining() + " bytes, actual " + actual.remaining()
                        + ", first difference at offset " + offset);
    }

    static void assertConditionFailed(String subject, WriteResult result) {
        assertEquals(subject, new WriteResult.ConditionFailed(), result);
    }

    /** Returns the token of an applied write. */
    static String assertApplied(String subject, WriteResult result) {
        if (result instanceof WriteResult.Applied applied) {
            return applied.token();
        }
        throw new AssertionError(subject + ": expected Applied, actual " + result);
    }

    void assertObject(String name, ByteBuffer expectedBytes, String expectedToken) {
        StoredObject object = readObject(name, ByteRange.all());
        assertBytes("Content of " + name, expectedBytes, object.bytes());
        assertEquals("Token of " + name, expectedToken, object.token());
        assertEquals("Size of " + name, (long) expectedBytes.remaining(), object.objectSize());
    }

    void assertAbsent(String name) {
        assertEquals("Read of " + name, Optional.empty(), findObject(name, ByteRange.all()));
    }

    Optional<StoredObject> findObject(String name, ByteRange range) {
        return awaitResult(store.get(prefix + name, range));
    }

    StoredObject readObject(String name, ByteRange range) {
        return findObject(name, range)
                .orElseThrow(() ->
                        new AssertionError("Read of " + range + " reported the existing key " + name + " as absent"));
    }

    String createObject(String name, ByteBuffer bytes) {
        return assertApplied("putIfAbsent of the new key " + name, putIfAbsent(name, bytes));
    }

    String createObject(String name, ObjectBody body) {
        writtenNames.add(name);
        return assertApplied(
                "putIfAbsent of the new key " + name, retryConflicts(() -> store.putIfAbsent(prefix + name, body)));
    }

    void createObjects(List<String> names) {
        for (int start = 0; start < names.size(); start += CREATE_BATCH_SIZE) {
            List<String> batch = names.subList(start, Math.min(names.size(), start + CREATE_BATCH_SIZE));
            List<CompletableFuture<WriteResult>> writes =
                    batch.stream().map(name -> startPut(name, generateBytes(1))).toList();
            awaitResult(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)));
            for (int index = 0; index < batch.size(); index++) {
                WriteResult result = writes.get(index).join();
                if (result instanceof WriteResult.Unknown) {
                    // A healthy cloud store fails a few of this many writes. Either answer means that the key exists.
                    putIfAbsent(batch.get(index), generateBytes(1));
                } else {
                    assertApplied("putIfAbsent of a new key", result);
                }
            }
        }
    }

    WriteResult putIfAbsent(String name, ByteBuffer bytes) {
        return retryConflicts(() -> startPut(name, bytes));
    }

    private CompletableFuture<WriteResult> startPut(String name, ByteBuffer bytes) {
        writtenNames.add(name);
        return store.putIfAbsent(prefix + name, bytes);
    }

    WriteResult compareAndSwap(String name, String token, ByteBuffer bytes) {
        writtenNames.add(name);
        return retryConflicts(() -> store.compareAndSwap(prefix + name, token, bytes));
    }

    // A healthy store may answer overlapping writes with a conflict.
    private static WriteResult retryConflicts(Supplier<CompletableFuture<WriteResult>> write) {
        for (int attempt = 1; ; attempt++) {
            WriteResult result = awaitResult(write.get());
            if (!(result instanceof WriteResult.Unknown unknown)) {
                return result;
            }
            if (unknown.reason() != WriteResult.Reason.CONFLICT || attempt == MAX_CONFLICT_ATTEMPTS) {
                throw unknown.toException();
            }
        }
    }

    /** Returns the size of each object under {@code namePrefix}, by name. */
    Map<String, Long> listObjects(String namePrefix) {
        Map<String, Long> sizes = new TreeMap<>();
        String continuation = null;
        for (int pageCount = 0; pageCount < MAX_LIST_PAGES; pageCount++) {
            ListPage page = awaitResult(store.list(prefix + namePrefix, continuation));
            for (ListPage.Entry entry : page.entries()) {
                assertTrue(sizes.put(getName(entry), entry.size()) == null, "The listing repeats " + entry.key());
            }
            continuation = page.continuation();
            if (continuation == null) {
                return sizes;
            }
        }
        throw new AssertionError("The listing did not end within " + MAX_LIST_PAGES + " pages");
    }

    String getName(ListPage.Entry entry) {
        assertTrue(entry.key().startsWith(prefix), "The listing of " + prefix + " contains " + entry.key());
        return entry.key().substring(prefix.length());
    }

    void deleteObjects(Collection<String> names) {
        List<String> keys = names.stream().map(name -> prefix + name).toList();
        for (int start = 0; start < keys.size(); start += ObjectStore.MAX_DELETE_KEYS) {
            List<String> batch = keys.subList(start, Math.min(keys.size(), start + ObjectStore.MAX_DELETE_KEYS));
            awaitResult(store.delete(batch)).checkConfirmed();
        }
    }

    @Override
    public void close() {
        deleteObjects(writtenNames);
    }
}
