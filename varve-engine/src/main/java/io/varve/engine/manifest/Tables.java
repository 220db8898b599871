package io.varve.engine.manifest;

import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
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
        Versions.getManifest(query, request.getDatabase(), list.getVersion());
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
            TableDefinition definition = findDefinition(view, request.getDatabase(), table, list.getVersion());
            if (definition != null && budget.tryAdd(definition)) {
                page.addTables(describeTable(table, definition));
            }
        }
        return Response.newBuilder()
                .setTablePage(page.setHasMore(budget.isExceeded()))
                .build();
    }

    /** Returns the definition of a table at {@code version}, or null if the table does not exist at that version. */
    static @Nullable TableDefinition findDefinition(IndexView view, String database, String table, long version) {
        byte[] tableKey = encodeTableKey(database, table);
        TableDefinition definition =
                DEFINITIONS.getFirst(view, encodeDefinitionKey(tableKey, version), Keys.getPrefixEnd(tableKey));
        boolean exists = definition != null
                && !definition.getDropped()
                && !Databases.isDroppedSince(view, database, definition.getVersion());
        return exists ? definition : null;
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
