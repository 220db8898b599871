package io.varve.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.varve.client.Database;
import io.varve.client.TableInfo;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardStatus;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.table.RewriteResult;
import io.varve.table.Table;
import io.varve.table.TableException;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the typed tables of the databases that a node leads and whose policy asks for it. It is an ordinary client on
 * one thread, so a run that overlaps with another node's, after a change of leader, is only a conflict.
 */
final class AutoCompactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AutoCompactor.class);
    private static final long PASS_DELAY_SECONDS = 2;

    /** A pass ends after this time, so that the next one starts with the databases that have grown most since. */
    private static final long MAX_PASS_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MIN_NEW_BLOCK_COUNT = 32;

    /** A shard's databases with automatic compaction, as of a log position. */
    private record ShardListing(long logPosition, List<DatabaseDescriptor> databases) {}

    private final Node node;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("varve-compactor")
                    .setDaemon(true)
                    .build());
    private final Map<Integer, ShardListing> listings = new HashMap<>();

    /** For each database, the first block id that its last compaction may not have seen. */
    private final Map<String, Long> firstNewBlockIds = new HashMap<>();

    private @Nullable VarveClient client;

    AutoCompactor(Node node) {
        this.node = node;
        executor.scheduleWithFixedDelay(this::runPass, PASS_DELAY_SECONDS, PASS_DELAY_SECONDS, TimeUnit.SECONDS);
    }

    private void runPass() {
        long startNanos = System.nanoTime();
        List<Shard> shards = node.getShards();
        for (int index = 0; index < shards.size(); index++) {
            updateListing(index, shards.get(index));
        }
        List<DatabaseDescriptor> candidates = listings.values().stream()
                .flatMap(listing -> listing.databases().stream())
                .filter(database -> countNewBlocks(database) >= MIN_NEW_BLOCK_COUNT)
                .sorted(Comparator.comparingLong(this::countNewBlocks).reversed())
                .toList();
        for (DatabaseDescriptor database : candidates) {
            if (executor.isShutdown()
                    || System.nanoTime() - startNanos > MAX_PASS_NANOS
                    || !tryCompactDatabase(database)) {
                return;
            }
            firstNewBlockIds.put(database.getName(), database.getUsage().getNextBlockId());
        }
    }

    private long countNewBlocks(DatabaseDescriptor database) {
        return database.getUsage().getNextBlockId() - firstNewBlockIds.getOrDefault(database.getName(), 1L);
    }

    private void updateListing(int index, Shard shard) {
        ShardStatus status = shard.getStatus();
        ShardListing previous = listings.remove(index);
        if (!status.isLeader()) {
            return;
        }
        if (previous != null && previous.logPosition() == status.durablePosition()) {
            listings.put(index, previous);
            return;
        }
        List<DatabaseDescriptor> databases = new ArrayList<>();
        ListDatabases.Builder query =
                ListDatabases.newBuilder().setShard(index).setWithUsage(true).setOnlyAutoCompacted(true);
        Response response;
        do {
            response = shard.executeAsLeader(
                            Request.newBuilder().setListDatabases(query).build())
                    .join();
            for (DatabaseDescriptor database : response.getDatabasePage().getDatabasesList()) {
                databases.add(database);
                query.setAfterDatabase(database.getName());
            }
        } while (response.getDatabasePage().getHasMore());
        if (!response.hasFailure()) {
            listings.put(index, new ShardListing(status.durablePosition(), databases));
        }
    }

    /** Returns false after a transient failure. After any other, the database waits for more new blocks. */
    private boolean tryCompactDatabase(DatabaseDescriptor descriptor) {
        try {
            Database database = getClient().getDatabase(descriptor.getName());
            for (TableInfo table : database.getSnapshot().listTables()) {
                compactTable(database, table);
            }
        } catch (UnavailableException | UncertainOutcomeException | VersionConflictException e) {
            // A compaction changes no row, so the next pass is right whether or not this one committed.
            return false;
        } catch (RuntimeException | OutOfMemoryError e) {
            if (!executor.isShutdown()) {
                LOGGER.warn("Cannot compact database '{}': {}", descriptor.getName(), e.toString());
            }
        }
        return true;
    }

    private static void compactTable(Database database, TableInfo table) {
        try {
            boolean hasMore = TableSchema.fromTable(table).isPresent();
            while (hasMore) {
                RewriteResult result = Table.compactTables(
                        database, List.of(table.getName()), WriteOptions.DEFAULT.withMessage("Compact by policy"));
                hasMore = result.removedBlockCount() > Table.MAX_MERGED_BLOCKS / 2;
            }
        } catch (TableException e) {
            LOGGER.warn(
                    "Cannot compact table '{}' of database '{}': {}",
                    table.getName(),
                    database.getName(),
                    e.getMessage());
        }
    }

    private synchronized VarveClient getClient() {
        checkState(!executor.isShutdown(), "The compactor is closed");
        if (client == null) {
            client = VarveClient.connect(node);
        }
        return client;
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();

        Optional.ofNullable(client).ifPresent(VarveClient::close);
    }
}
