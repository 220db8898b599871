package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.table.ChangeSplitPlanner;
import io.varve.table.Column;
import io.varve.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * The version of a table that a DataFrame reads.
 *
 * @param snapshot only for its version and schema, because its client may have been closed
 */
record SourceTable(SourceOptions options, TableSnapshot snapshot) {
    static SourceTable open(SourceOptions options) {
        try (ClientLease lease = ClientLease.acquire(options.connection())) {
            Snapshot version = findVersion(lease.getDatabase(options), options);
            Long fromVersion = options.fromVersion();
            checkArgument(
                    fromVersion == null || fromVersion <= version.getVersion(),
                    "The option 'fromVersion' is %s; expected at most the version %s",
                    fromVersion,
                    version.getVersion());
            return new SourceTable(options, TableSnapshot.open(version, options.table()));
        }
    }

    StructType describeSchema() {
        List<StructField> fields = new ArrayList<>();
        if (options.readsChanges()) {
            for (ChangeColumn column : ChangeColumn.values()) {
                checkArgument(
                        snapshot.getSchema().findColumn(column.getName()).isEmpty(),
                        "Table '%s' has a column '%s', which the option 'changes' adds. Rename that column",
                        options.table(),
                        column.getName());
                fields.add(DataTypes.createStructField(column.getName(), column.getType(), true));
            }
        }
        fields.addAll(ReadTypes.mapColumns(snapshot.getSchema().columns()));
        return DataTypes.createStructType(fields);
    }

    /** Returns how tasks read {@code schema}, or throws {@link IllegalArgumentException} if a column cannot have its type there. */
    ScanReaderFactory createReaderFactory(StructType schema) {
        List<ScanReaderFactory.ReadColumn> columns = new ArrayList<>();
        for (StructField field : schema.fields()) {
            ChangeColumn change = options.readsChanges() ? ChangeColumn.findColumn(field) : null;
            if (change != null) {
                columns.add(change);
            } else {
                Column column = snapshot.getSchema().getColumn(field.name());
                ReadTypes.checkReadable(column, field);
                columns.add(new ScanReaderFactory.TableColumn(
                        column.name(), column.type().name(), field.dataType()));
            }
        }
        return new ScanReaderFactory(options.connection(), columns);
    }

    ChangeSplitPlanner createChangePlanner(Database database) {
        return new ChangeSplitPlanner(database, snapshot, SplitSizes.getWorkerCount(), SplitSizes.MAX_BYTES);
    }

    private static Snapshot findVersion(Database database, SourceOptions options) {
        String version = options.version();
        if (version == null) {
            return database.getSnapshot();
        }
        Long number = Longs.tryParse(version);
        return number == null ? database.getSnapshot(version) : database.getSnapshot(number);
    }
}
