package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Adapters with one deliberate defect each. */
final class BrokenStores {
    private BrokenStores() {}

    private static CompletableFuture<WriteResult> delayWrite(Supplier<CompletableFuture<WriteResult>> write) {
        return CompletableFuture.supplyAsync(
                () -> write.get().join(), CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
    }

    static final class IgnoresIfAbsent extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return overwriteObject(key, bytes);
        }
    }

    static final class WritesFirstPartOnly extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body) {
            return memory.putIfAbsent(key, body.getParts().get(0));
        }
    }

    static final class IgnoresToken extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return overwriteObject(key, bytes);
        }
    }

    static final class SwapCreatesAbsentKey extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return findToken(key).isEmpty() ? memory.putIfAbsent(key, bytes) : memory.compareAndSwap(key, token, bytes);
        }
    }

    static final class NonAtomicPut extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return findToken(key).isEmpty()
                    ? delayWrite(() -> overwriteObject(key, bytes))
                    : memory.putIfAbsent(key, bytes);
        }
    }

    static final class NonAtomicSwap extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return findToken(key).equals(Optional.of(token))
                    ? delayWrite(() -> overwriteObject(key, bytes))
                    : memory.compareAndSwap(key, token, bytes);
        }
    }

    static final class ExposesPartialWrite extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            overwriteObject(key, bytes.slice(0, bytes.remaining() / 2));
            return delayWrite(() -> overwriteObject(key, bytes));
        }
    }

    static final class RetriesAppliedWrite extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return memory.putIfAbsent(key, bytes).thenCompose(lostResult -> memory.putIfAbsent(key, bytes));
        }
    }

    static final class ConsumesBuffer extends DefectiveStore {
        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            return memory.putIfAbsent(
                    key, ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
        }
    }

    static final class IgnoresRange extends DefectiveStore {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return memory.get(key, ByteRange.all());
        }
    }

    static final class ReportsEmptyRangeAsAbsent extends DefectiveStore {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return memory.get(key, range)
                    .thenApply(result -> result.filter(object -> object.bytes().hasRemaining()));
        }
    }

    static final class CachesReads extends DefectiveStore {
        private final Map<String, CompletableFuture<Optional<StoredObject>>> cache = new HashMap<>();

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return cache.computeIfAbsent(key + range, cacheKey -> memory.get(key, range));
        }
    }

    static final class AcceptsInvalidKeys extends DefectiveStore {
        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return memory.get(key.replace('.', '_'), range);
        }
    }

    static final class ListsOnePage extends DefectiveStore {
        @Override
        public CompletableFuture<ListPage> list(String prefix, String continuation) {
            return memory.list(prefix, continuation).thenApply(page -> new ListPage(page.entries(), null));
        }
    }

    static final class ListsOneLevel extends DefectiveStore {
        @Override
        public CompletableFuture<ListPage> list(String prefix, String continuation) {
            return memory.list(prefix, continuation)
                    .thenApply(page -> new ListPage(
                            page.entries().stream()
                                    .filter(entry -> entry.key().indexOf('/', prefix.length()) < 0)
                                    .toList(),
                            page.continuation()));
        }
    }

    static final class ContinuesByOffset extends DefectiveStore {
        @Override
        public CompletableFuture<ListPage> list(String prefix, String continuation) {
            return memory.list(prefix, null).thenApply(firstPage -> {
                if (continuation == null) {
                    return firstPage;
                }
                return firstPage.continuation() == null
                        ? new ListPage(List.of(), null)
                        : memory.list(prefix, firstPage.continuation()).join();
            });
        }
    }

    static final class DeletesFirstKeyOnly extends DefectiveStore {
        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            return memory.delete(keys.stream().limit(1).toList());
        }
    }
}
