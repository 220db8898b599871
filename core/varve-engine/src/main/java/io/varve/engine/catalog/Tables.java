package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.ListTables;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableDescriptor;
import io.varve.protocol.v1.TablePage;
import org.jspecify.annotations.Nullable;

/** The definitions of a database's tables at each version. */
public final class Tables {
    static final StateFamily<TableHead> HEADS = new StateFamily<>(Family.TABLE_HEADS, TableHead.parser());
    static final StateFamily<TableDefinition> DEFINITIONS =
            new StateFamily<>(Family.TABLE_DEFINITIONS, TableDefinition.parser());

    private Tables() {}

    public static Response listTables(Query query, Request request) {
        IndexView view = query.getView();
        ListTables list = request.getListTables();
        Versions.getHeader(query, request.getDatabase(), list.getVersion());
        Lineage lineage = Lineage.load(view, request.getDatabase(), list.getVersion());
        byte[] databaseKey = Keys.encode(request.getDatabase());
        PageBudget budget = new PageBudget(list.getLimit());
        TablePage.Builder page = TablePage.newBuilder();
        String table = list.getAfterTable();
        while (!budget.isExceeded()) {
            Cursor nextTable = view.scan(
                    Family.TABLE_DEFINITIONS,
                    Keys.getPrefixEnd(Keys.append(databaseKey, table)),
                    Keys.getPrefixEnd(databaseKey));
            if (!nextTable.next()) {
                break;
            }
            table = Keys.decodeName(nextTable.getKey(), databaseKey.length);
            TableDefinition definition = findDefinition(view, Keys.append(databaseKey, table), lineage);
            if (definition != null && budget.tryAdd(definition)) {
                page.addTables(describeTable(table, definition));
            }
        }
        return Response.newBuilder()
                .setTablePage(page.setHasMore(budget.isExceeded()))
                .build();
    }

    /** Returns the definition of a table in the version of {@code lineage}, or null if the table does not exist there. */
    static @Nullable TableDefinition findDefinition(IndexView view, byte[] tableKey, Lineage lineage) {
        TableDefinition definition = findLastDefinition(view, tableKey, lineage);
        return definition == null || definition.getDropped() ? null : definition;
    }

    /** Returns the last definition or drop of a table that a member of {@code lineage} wrote. */
    static @Nullable TableDefinition findLastDefinition(IndexView view, byte[] tableKey, Lineage lineage) {
        long version = lineage.getVersion();
        while (version >= 0) {
            TableDefinition definition =
                    DEFINITIONS.getFirst(view, encodeDefinitionKey(tableKey, version), Keys.getPrefixEnd(tableKey));
            if (definition == null || lineage.containsVersion(definition.getVersion())) {
                return definition;
            }
            version = lineage.findFloor(definition.getVersion());
        }
        return null;
    }

    /** Returns the latest state of a table, or null if the table does not exist in the latest version. */
    static @Nullable TableHead findHead(IndexView view, String name, DatabaseEntry database, byte[] tableKey) {
        TableHead stored = HEADS.get(view, tableKey);
        if (stored == null || stored.getChangedVersion() < database.getFirstVersion()) {
            return null;
        }
        if (stored.getChangedVersion() > database.getRestoreVersion()) {
            return stored.getDropped() ? null : stored;
        }
        TableDefinition definition =
                findDefinition(view, tableKey, new Lineage(view, name, database, database.getVersion()));
        return definition == null
                ? null
                : TableHead.newBuilder()
                        .setChangedVersion(database.getRestoreVersion())
                        .setDefinitionVersion(definition.getVersion())
                        .setFirstBlockId(definition.getFirstBlockId())
                        .setMetadataHash(hashMetadata(definition.getMetadata()))
                        .setMetadataRequired(definition.getMetadataRequired())
                        .build();
    }

    static ByteString hashMetadata(ByteString metadata) {
        return metadata.isEmpty() ? metadata : BlockCodec.hashContent(metadata.toByteArray());
    }

    static TableDescriptor describeTable(String table, TableDefinition definition) {
        return TableDescriptor.newBuilder()
                .setName(table)
                .setMetadata(definition.getMetadata())
                .build();
    }

    static byte[] encodeTableKey(String database, String table) {
        return Keys.append(Keys.encode(database), table);
    }

    static byte[] encodeDefinitionKey(byte[] tableKey, long version) {
        return Keys.append(tableKey, Keys.invertOrder(version));
    }
}
