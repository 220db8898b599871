package io.varve.server.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order of the requests that wait in a {@link CreditGate}. The shard that holds the fewest credited bytes goes first, and within a shard
 * databases take turns. The largest holder does not count against the others, because it may be blocked. Not thread-safe.
 */
final class CreditQueue<T> {
    /** Shards and databases are in the order of their next turns. No map or queue is empty. */
    private final Map<Integer, Map<String, Queue<T>>> queuesByShard = new LinkedHashMap<>();

    private final Map<Integer, Long> creditedBytesByShard = new HashMap<>();
    private long creditedBytes;

    boolean isEmpty() {
        return queuesByShard.isEmpty();
    }

    void addCreditedBytes(int shard, long change) {
        creditedBytes += change;
        creditedBytesByShard.merge(shard, change, Long::sum);
    }

    void addEntry(int shard, String database, T entry) {
        queuesByShard
                .computeIfAbsent(shard, ignored -> new LinkedHashMap<>())
                .computeIfAbsent(database, ignored -> new ArrayDeque<>())
                .add(entry);
    }

    /** Removes the next entry, unless there is none or the credits have reached {@code limitBytes}. */
    @Nullable
    T pollNext(long limitBytes) {
        Map.Entry<Integer, Map<String, Queue<T>>> shard = queuesByShard.entrySet().stream()
                .min(Comparator.comparingLong(entry -> creditedBytesByShard.getOrDefault(entry.getKey(), 0L)))
                .orElse(null);
        if (shard == null || creditedBytes - findLargestOtherShare(shard.getKey()) >= limitBytes) {
            return null;
        }
        Map<String, Queue<T>> queues = shard.getValue();
        Map.Entry<String, Queue<T>> database = queues.entrySet().iterator().next();
        T entry = database.getValue().remove();
        endTurn(queues, database, !database.getValue().isEmpty());
        endTurn(queuesByShard, shard, !queues.isEmpty());
        return entry;
    }

    /** Removes and returns the entries at the front of each database's queue that match {@code isExpired}. */
    List<T> removeExpired(Predicate<T> isExpired) {
        List<T> expired = new ArrayList<>();
        for (Map<String, Queue<T>> queues : queuesByShard.values()) {
            for (Iterator<Queue<T>> iterator = queues.values().iterator(); iterator.hasNext(); ) {
                Queue<T> queue = iterator.next();
                while (!queue.isEmpty() && isExpired.test(queue.element())) {
                    expired.add(queue.remove());
                }
                if (queue.isEmpty()) {
                    iterator.remove();
                }
            }
        }
        queuesByShard.values().removeIf(Map::isEmpty);
        return expired;
    }

    private long findLargestOtherShare(int shard) {
        return creditedBytesByShard.entrySet().stream()
                .filter(entry -> entry.getKey() != shard)
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    private static <K, V> void endTurn(Map<K, V> map, Map.Entry<K, V> entry, boolean hasMore) {
        K key = entry.getKey();
        V value = entry.getValue();
        map.remove(key);
        if (hasMore) {
            map.put(key, value);
        }
    }
}
