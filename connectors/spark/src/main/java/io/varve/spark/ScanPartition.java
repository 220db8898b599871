package io.varve.spark;

import com.google.common.collect.Iterators;
import io.varve.client.VarveClient;
import io.varve.table.ChangeSplit;
import io.varve.table.ChangedRows;
import io.varve.table.Column;
import io.varve.table.ScanSplit;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.spark.sql.connector.read.InputPartition;

/** The blocks that one task reads. */
sealed interface ScanPartition extends InputPartition {
    Iterator<ChangedRows> readBlocks(VarveClient client, List<Column> columns, LongAdder fetchedBytes);

    static ScanPartition ofRows(ScanSplit split) {
        return new Rows(split.toBytes());
    }

    static InputPartition[] ofChanges(List<ChangeSplit> splits) {
        return splits.stream().map(Changes::new).toArray(InputPartition[]::new);
    }

    /** A scan of rows has no {@link ChangeColumn}, so the version and the kind of its results are unused. */
    @SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares the bytes.
    record Rows(byte[] split) implements ScanPartition {
        @Override
        public Iterator<ChangedRows> readBlocks(VarveClient client, List<Column> columns, LongAdder fetchedBytes) {
            return Iterators.transform(
                    ScanSplit.fromBytes(split)
                            .readBlocks(client, columns, fetchedBytes)
                            .iterator(),
                    block -> new ChangedRows(0, ChangedRows.Kind.INSERT, block));
        }
    }

    record Changes(ChangeSplit split) implements ScanPartition {
        @Override
        public Iterator<ChangedRows> readBlocks(VarveClient client, List<Column> columns, LongAdder fetchedBytes) {
            return split.readChanges(client, columns, fetchedBytes);
        }
    }
}
