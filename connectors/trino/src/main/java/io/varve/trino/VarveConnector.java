package io.varve.trino;

import static java.util.Objects.requireNonNull;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.FixedPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.transaction.IsolationLevel;
import io.varve.client.VarveClient;
import io.varve.table.ScanSplit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** One catalog on one Trino node. Thread-safe. */
final class VarveConnector implements Connector, ConnectorSplitManager, ConnectorPageSourceProvider {
    private final CatalogConfig config;
    private final TypeMapper types;
    private final ClientPool clients;
    private final Map<ConnectorTransactionHandle, VarveTransaction> transactions = new ConcurrentHashMap<>();

    /** Runs the listings of splits and the holds, which mostly wait. */
    private final Executor executor =
            task -> Thread.ofVirtual().name("varve-trino").start(task);

    VarveConnector(CatalogConfig config, TypeMapper types) {
        this.config = config;
        this.types = types;
        clients = new ClientPool(credentials -> VarveClient.builder()
                .endpoints(config.endpoints())
                .credentials(credentials)
                .build());
        // Reports invalid endpoints and files now. It contacts no node, so Trino starts while Varve is down.
        clients.acquireClient(config.credentials()).close();
    }

    /** A transaction reads one version of each database, but the versions of two databases are unrelated. */
    @Override
    public ConnectorTransactionHandle beginTransaction(
            IsolationLevel isolationLevel, boolean readOnly, boolean autoCommit) {
        IsolationLevel.checkConnectorSupports(IsolationLevel.REPEATABLE_READ, isolationLevel);
        VarveTransactionHandle handle = new VarveTransactionHandle(UUID.randomUUID());
        transactions.put(handle, new VarveTransaction(handle.id(), config, clients, executor));
        return handle;
    }

    @Override
    public void commit(ConnectorTransactionHandle transaction) {
        Optional.ofNullable(transactions.remove(transaction)).ifPresent(VarveTransaction::close);
    }

    @Override
    public void rollback(ConnectorTransactionHandle transaction) {
        commit(transaction);
    }

    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        return new VarveMetadata(getTransaction(transaction), types);
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return this;
    }

    @Override
    public ConnectorSplitSource getSplits(
            ConnectorTransactionHandle transactionHandle,
            ConnectorSession session,
            ConnectorTableHandle tableHandle,
            Set<ColumnHandle> dynamicFilterColumns,
            Constraint constraint) {
        VarveTransaction transaction = getTransaction(transactionHandle);
        VarveTableHandle table = (VarveTableHandle) tableHandle;
        transaction.holdVersion(session, table);
        return new VarveSplitSource(transaction.getTable(session, table), table, dynamicFilterColumns, executor);
    }

    @Override
    public ConnectorPageSourceProvider getPageSourceProvider() {
        return this;
    }

    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> tableCredentials,
            List<ColumnHandle> columns,
            DynamicFilter dynamicFilter,
            MemoryContext memory) {
        if (split instanceof RowCountSplit count) {
            return new FixedPageSource(List.of(count.toPage(columns.size())));
        }
        PageConverter converter = new PageConverter(
                (VarveTableHandle) table,
                columns.stream()
                        .map(column -> ((VarveColumnHandle) column).toColumn())
                        .toList(),
                types);
        return new VarvePageSource(
                ScanSplit.fromBytes(((VarveSplit) split).bytes()),
                converter,
                clients.acquireClient(config.selectCredentials(session)),
                memory);
    }

    @Override
    public void shutdown() {
        transactions.values().forEach(VarveTransaction::close);
        clients.close();
    }

    private VarveTransaction getTransaction(ConnectorTransactionHandle handle) {
        return requireNonNull(transactions.get(handle), "The transaction has ended");
    }
}
