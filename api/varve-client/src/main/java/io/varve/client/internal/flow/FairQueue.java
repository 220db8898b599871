package io.varve.client.internal.flow;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A queue that serves databases in round robin order, and the entries of each by deadline. Not thread-safe. */
final class FairQueue<T extends FairQueue.Entry> {
    /** One call's position in a queue. {@code sequence} is unique in that queue. */
    abstract static class Entry {
        static final Comparator<Entry> BY_DEADLINE = Comparator.<Entry>comparingLong(entry -> entry.deadlineNanos)
                .thenComparingLong(entry -> entry.sequence);

        final String database;
        final long deadlineNanos;
        final long sequence;

        Entry(String database, long deadlineNanos, long sequence) {
            this.database = database;
            this.deadlineNanos = deadlineNanos;
            this.sequence = sequence;
        }
    }

    /** In the order of the databases' next turns. No value is empty. */
    private final Map<String, NavigableSet<T>> entriesByDatabase = new LinkedHashMap<>();

    boolean isEmpty() {
        return entriesByDatabase.isEmpty();
    }

    boolean containsDatabase(String database) {
        return entriesByDatabase.containsKey(database);
    }

    void add(T entry) {
        entriesByDatabase
                .computeIfAbsent(entry.database, ignored -> new TreeSet<>(Entry.BY_DEADLINE))
                .add(entry);
    }

    void remove(T entry) {
        NavigableSet<T> entries = entriesByDatabase.get(entry.database);
        if (entries != null && entries.remove(entry) && entries.isEmpty()) {
            entriesByDatabase.remove(entry.database);
        }
    }

    /** Removes the oldest entry of the next database. The queue must not be empty. */
    T removeNext() {
        return removeEntry(NavigableSet::pollFirst);
    }

    T removeNewest() {
        return removeEntry(NavigableSet::pollLast);
    }

    private T removeEntry(Function<NavigableSet<T>, @Nullable T> remover) {
        NavigableSet<T> entries = entriesByDatabase.values().iterator().next();
        T entry = requireNonNull(remover.apply(entries));
        entriesByDatabase.remove(entry.database);
        if (!entries.isEmpty()) {
            entriesByDatabase.put(entry.database, entries);
        }
        return entry;
    }
}
