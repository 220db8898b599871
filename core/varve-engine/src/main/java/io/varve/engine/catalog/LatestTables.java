package io.varve.engine.catalog;

import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.LocatedBlock;
import org.jspecify.annotations.Nullable;

/** Looks up, by an index key that starts with a database and a table, what the database's latest version holds. */
public final class LatestTables {
    private LatestTables() {}

    /** Returns {@code DATABASE/TABLE}. */
    public static String describeTable(byte[] key) {
        return Keys.decodeName(key, 0) + "/" + decodeTable(key);
    }

    /** Returns the table's metadata, which is empty if the version lacks the table or the non-null {@code block}. */
    public static ByteString findMetadata(IndexView view, byte[] key, @Nullable LocatedBlock block) {
        String name = Keys.decodeName(key, 0);
        DatabaseEntry database = Databases.DATABASES.get(view, Keys.encode(name));
        if (database == null || database.getDropped()) {
            return ByteString.EMPTY;
        }
        byte[] tableKey = Tables.encodeTableKey(name, decodeTable(key));
        Lineage lineage = Lineage.load(view, name, database.getVersion()).forTable(tableKey);
        TableDefinition definition = Tables.findDefinition(view, tableKey, lineage);
        return definition != null
                        && (block == null
                                || (block.getBlock().getId() >= definition.getFirstBlockId()
                                        && lineage.containsBlock(block)))
                ? definition.getMetadata()
                : ByteString.EMPTY;
    }

    private static String decodeTable(byte[] key) {
        return Keys.decodeName(key, Keys.encode(Keys.decodeName(key, 0)).length);
    }
}
