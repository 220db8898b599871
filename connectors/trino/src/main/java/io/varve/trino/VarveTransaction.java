package io.varve.trino;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.TableNotFoundException;
import io.varve.client.DatabaseInfo;
import io.varve.client.NotFoundException;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.client.VarveClient;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.protocol.v1.FailureCode;
import io.varve.table.TableSnapshot;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What one Trino transaction, which is usually one query, has read on the coordinator. It resolves each database and each version
 * selector once, so a join sees one version of a database. Every entry belongs to one client, because the statements of a
 * transaction can pass different tokens. Thread-safe.
 */
final class VarveTransaction implements AutoCloseable {
    private final UUID id;
    private final CatalogConfig config;
    private final ClientPool clients;
    private final Executor executor;
    private final CountDownLatch end = new CountDownLatch(1);
    private final Map<Optional<String>, ClientPool.Lease> leasesByToken = new ConcurrentHashMap<>();
    private final Map<Query, LowerCaseIndex<String>> databases = new ConcurrentHashMap<>();
    private final Map<Selection, Snapshot> snapshots = new ConcurrentHashMap<>();
    private final Map<Selection, LowerCaseIndex<TableInfo>> tables = new ConcurrentHashMap<>();
    private final Set<Selection> heldVersions = ConcurrentHashMap.newKeySet();

    private record Query(VarveClient client, String id) {}

    private record Selection(VarveClient client, String database, VersionSelector selector) {}

    VarveTransaction(UUID id, CatalogConfig config, ClientPool clients, Executor executor) {
        this.id = id;
        this.config = config;
        this.clients = clients;
        this.executor = executor;
    }

    /** Only a listing shows the case of a name, and whether it is ambiguous. One from before the query could miss a new database. */
    LowerCaseIndex<String> listDatabases(ConnectorSession session) {
        VarveClient client = getLease(session).getClient();
        return loadOnce(
                databases,
                new Query(client, session.getQueryId()),
                () -> new LowerCaseIndex<>(Lists.transform(client.listDatabases(), DatabaseInfo::name), name -> name));
    }

    /** Returns empty if {@code database} has been dropped since it was listed. */
    Optional<Snapshot> findSnapshot(ConnectorSession session, String database, VersionSelector selector) {
        VarveClient client = getLease(session).getClient();
        try {
            Snapshot snapshot = loadOnce(
                    snapshots,
                    new Selection(client, database, selector),
                    () -> selector.fetchSnapshot(client.getDatabase(database)));
            snapshots.putIfAbsent(selectVersion(session, database, snapshot.getVersion()), snapshot);
            return Optional.of(snapshot);
        } catch (NotFoundException e) {
            if (e.getCode() != FailureCode.DATABASE_NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    LowerCaseIndex<TableInfo> listTables(ConnectorSession session, Snapshot snapshot) {
        return loadOnce(
                tables,
                selectVersion(session, snapshot.getDatabaseName(), snapshot.getVersion()),
                () -> new LowerCaseIndex<>(snapshot.listTables(), TableInfo::getName));
    }

    /** Sends requests only if another token resolved {@code handle}, as that of the catalog does within a view of another user. */
    TableSnapshot getTable(ConnectorSession session, VarveTableHandle handle) {
        return VarveErrorCode.convertErrors(() -> findSnapshot(
                        session, handle.database(), new VersionSelector.ByNumber(handle.version()))
                .flatMap(snapshot -> listTables(session, snapshot)
                        .findValue(handle.table().toLowerCase(Locale.ENGLISH))
                        .map(table -> new TableSnapshot(snapshot, table)))
                .orElseThrow(() -> new TableNotFoundException(new SchemaTableName(handle.database(), handle.table()))));
    }

    void holdVersion(ConnectorSession session, VarveTableHandle table) {
        if (heldVersions.add(selectVersion(session, table.database(), table.version()))) {
            executor.execute(new VersionHold(
                    config.listHoldCredentials(session).stream()
                            .map(clients::acquireClient)
                            .toList(),
                    table.database(),
                    table.version(),
                    "trino-%s-%d".formatted(id, table.version()),
                    end));
        }
    }

    @Override
    public synchronized void close() {
        end.countDown();
        leasesByToken.values().forEach(ClientPool.Lease::close);
    }

    private Selection selectVersion(ConnectorSession session, String database, long version) {
        return new Selection(getLease(session).getClient(), database, new VersionSelector.ByNumber(version));
    }

    /** Planning continues for a moment after a query was canceled, and must not take a lease that nothing would close. */
    private synchronized ClientPool.Lease getLease(ConnectorSession session) {
        checkState(end.getCount() > 0, "The transaction has ended");
        Credentials credentials = config.selectCredentials(session);
        return leasesByToken.computeIfAbsent(
                Optional.ofNullable(credentials.token()).map(Token::computeHash),
                _ -> clients.acquireClient(credentials));
    }

    /** Unlike {@code computeIfAbsent}, it holds no lock during a request. Concurrent callers get the same value. */
    private static <K, T> T loadOnce(Map<K, T> values, K key, Supplier<T> loader) {
        if (!values.containsKey(key)) {
            values.putIfAbsent(key, loader.get());
        }
        return requireNonNull(values.get(key));
    }
}
