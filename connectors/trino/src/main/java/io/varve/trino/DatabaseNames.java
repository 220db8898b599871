package io.varve.trino;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.varve.client.DatabaseInfo;
import io.varve.client.VarveClient;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The databases that one client may see. Only a listing shows the case of a name, and whether it is ambiguous. That takes a request
 * to each shard, so queries share its result for a short time. It opens no database. Thread-safe.
 */
final class DatabaseNames {
    /** A query can overlook for this long that a new database has made a name ambiguous. */
    private static final Duration MAX_AGE = Duration.ofSeconds(10);

    private final VarveClient client;
    private volatile @Nullable CachedNames cached;

    private record CachedNames(LowerCaseIndex<String> names, Stopwatch age) {}

    DatabaseNames(VarveClient client) {
        this.client = client;
    }

    LowerCaseIndex<String> listDatabases() {
        Stopwatch age = Stopwatch.createStarted();
        LowerCaseIndex<String> names =
                new LowerCaseIndex<>(Lists.transform(client.listDatabases(), DatabaseInfo::name), name -> name);
        cached = new CachedNames(names, age);
        return names;
    }

    /** Returns the database of {@code schema}. Only a fresh listing reports that it is absent or ambiguous. */
    Optional<String> findDatabase(String schema) {
        return Optional.ofNullable(cached)
                .filter(listing -> listing.age().elapsed().compareTo(MAX_AGE) < 0)
                .flatMap(listing -> listing.names().findUniqueValue(schema))
                .or(() -> listDatabases().findValue(schema));
    }
}
