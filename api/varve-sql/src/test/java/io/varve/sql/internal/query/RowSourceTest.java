package io.varve.sql.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RowSourceTest {
    @AutoClose
    private final EmbeddedVarve varve = EmbeddedVarve.open(
            new MemoryObjectStore(), NodeOptions.builder().shardCount(1).build());

    @AutoClose
    private final BufferAllocator allocator = new RootAllocator();

    @Test
    void absentColumnTakesNoMemory() {
        varve.getClient().createDatabase("acme");
        Database database = varve.getClient().getDatabase("acme");
        Table table = new Table(database, "t");
        try (VectorSchemaRoot rows = VectorSchemaRoot.create(
                TableSchema.of(new Column("id", ColumnType.BIGINT)).toArrowSchema(), allocator)) {
            rows.setRowCount(1000);
            table.append(rows, WriteOptions.DEFAULT);
        }
        Column added = new Column("added", ColumnType.DOUBLE);
        table.addColumn(added, WriteOptions.DEFAULT);
        RowSource source = RowSource.ofBlocks(
                TableSnapshot.open(database.getSnapshot(), "t").scanBlocks(List.of()));
        try (VectorSchemaRoot rows = source.scanColumns(List.of(added)).next().readRows(allocator)) {
            assertThat(rows.getVector(0).getNullCount()).isEqualTo(1000);
            assertThat(allocator.getAllocatedMemory()).isZero();
        }
    }
}
