package io.varve.server;

import com.google.protobuf.ByteString;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.client.internal.routing.InProcessTransport;
import io.varve.engine.flow.FlowControl;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.PlanUpsert;
import io.varve.protocol.v1.PublishBranch;
import io.varve.protocol.v1.Request;
import io.varve.storage.ObjectStore;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.WriteOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** A node with one database. The columns of its tables are named {@code c0}, {@code c1} and so on, and have one value in each row. */
final class PlanningFixture implements AutoCloseable {
    final SystemEnvironment environment = new SystemEnvironment("planning-test", 1, 2);
    final FlowControl flowControl;
    final Node node;
    final Database database;

    private final BufferAllocator allocator = new RootAllocator();
    private final VarveClient client;

    PlanningFixture(ObjectStore store, NodeOptions options) {
        flowControl = new FlowControl(environment, options.getMemoryPoolBytes());
        CompletableFuture<Node> opened = new CompletableFuture<>();
        InProcessTransport transport =
                new InProcessTransport(request -> opened.join().handle(request));
        node = Node.open(new NodeRuntime(environment, store, transport, "node"), options, flowControl)
                .join();
        opened.complete(node);
        node.joinCluster().join();
        client = VarveClient.connect(node);
        client.createDatabase("tenant");
        database = client.getDatabase("tenant");
    }

    /** Returns the new version. */
    long appendRows(String table, int columnCount, int rowCount, IntToLongFunction values) {
        try (VectorSchemaRoot rows = createRows(columnCount, rowCount, values)) {
            return new Table(database, table).append(rows, WriteOptions.DEFAULT).version();
        }
    }

    Request.Builder newRequest() {
        return Request.newBuilder().setDatabase(database.getName());
    }

    Request.Builder newPublication(String branch) {
        return newRequest()
                .setRequestId(client.generateRequestId().toString())
                .setPublishBranch(PublishBranch.newBuilder().setBranch(branch));
    }

    /** Plans an upsert into the latest version by the key {@code c0}, from 0 to before {@code keyCount}. With two columns, {@code c1} orders it. */
    Request.Builder newUpsert(String table, int keyColumnCount, int keyCount) {
        byte[] metadata = database.getSnapshot().getTable(table).getMetadata();
        PlanUpsert.Builder upsert = PlanUpsert.newBuilder()
                .setVersion(database.getSnapshot().getVersion())
                .setTable(table)
                .setTableMetadata(ByteString.copyFrom(metadata))
                .addAllColumns(listNames(keyColumnCount));
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (VectorSchemaRoot rows = createRows(keyColumnCount, keyCount, row -> row);
                ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, content)) {
            writer.writeBatch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        upsert.addKeyRows(ByteString.copyFrom(content.toByteArray()));
        return newRequest().setPlanUpsert(keyColumnCount == 2 ? upsert.setOrderColumn("c1") : upsert);
    }

    private VectorSchemaRoot createRows(int columnCount, int rowCount, IntToLongFunction values) {
        TableSchema schema = new TableSchema(listNames(columnCount).stream()
                .map(name -> new Column(name, ColumnType.BIGINT))
                .toList());
        VectorSchemaRoot rows = VectorSchemaRoot.create(schema.toArrowSchema(), allocator);
        rows.getFieldVectors()
                .forEach(vector -> IntStream.range(0, rowCount)
                        .forEach(row -> ((BigIntVector) vector).setSafe(row, values.applyAsLong(row))));
        rows.setRowCount(rowCount);
        return rows;
    }

    private static List<String> listNames(int columnCount) {
        return IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
    }

    @Override
    public void close() {
        client.close();
        node.shutDown().join();
        environment.close();
        allocator.close();
    }
}
