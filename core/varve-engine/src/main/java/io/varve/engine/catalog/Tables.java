package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.format.TableHead;
import io.varve.engine.format.TableHeadOrBuilder;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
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

    /** Every read of a table loads its definition, so larger metadata has an entry of its own. */
    private static final int MAX_INLINE_METADATA_BYTES = 4 << 10;

    private Tables() {}

    public static Response listTables(Query query, Request request) {
        IndexView view = query.getView();
        ListTables list = request.getListTables();
        Versions.getHeader(query, request.getDatabase(), list.getVersion());
        Lineage lineage = Lineage.load(view, request.getDatabase(), list.getVersion());
        byte[] databaseKey = Keys.encode(request.getDatabase());
        byte[] afterKey = Keys.append(databaseKey, list.getAfterTable());
        PageScan scan = new PageScan(
                query,
                Family.TABLE_DEFINITIONS,
                Keys.getPrefixEnd(afterKey),
                Keys.getPrefixEnd(databaseKey),
                list.getLimit());
        TablePage.Builder page = TablePage.newBuilder();
        VersionedEntries.scanEntries(scan, DEFINITIONS, databaseKey, lineage, (table, definition) -> {
            if (!definition.getDropped()) {
                if (definition.getMetadataVersion() != 0) {
                    scan.recordSeek();
                }
                scan.addEntry(
                        describeTable(view, table, Keys.append(databaseKey, table), definition, lineage),
                        page::addTables);
            }
        });
        return Response.newBuilder()
                .setTablePage(page.setHasMore(scan.finishPage()))
                .build();
    }

    /** Returns the definition of a table in the version of {@code lineage}, or null if the table does not exist there. */
    static @Nullable TableDefinition findDefinition(IndexView view, byte[] tableKey, Lineage lineage) {
        TableDefinition definition = findLastDefinition(view, tableKey, lineage);
        return definition == null || definition.getDropped() ? null : definition;
    }

    /** Returns the last definition or drop of a table that a member of {@code lineage} wrote. */
    static @Nullable TableDefinition findLastDefinition(IndexView view, byte[] tableKey, Lineage lineage) {
        return VersionedEntries.findEntry(view, DEFINITIONS, tableKey, lineage.forTable(tableKey));
    }

    /** Returns the latest state of a table, or null if the table does not exist in the latest version. */
    static @Nullable TableHead findHead(IndexView view, String name, DatabaseEntry database, byte[] tableKey) {
        TableHead stored = HEADS.get(view, tableKey);
        boolean isUnchanged = stored == null || stored.getChangedVersion() < database.getFirstVersion();
        if (isUnchanged && !database.hasFork()) {
            return null;
        }
        if (stored != null && !isUnchanged && stored.getChangedVersion() > database.getRestoreVersion()) {
            return stored.getDropped() ? null : stored;
        }
        TableDefinition definition =
                findDefinition(view, tableKey, new Lineage(view, name, database, database.getVersion()));
        return definition == null
                ? null
                : newHead(definition)
                        .setChangedVersion(Math.max(database.getRestoreVersion(), database.getFirstVersion()))
                        .build();
    }

    /** Returns the last version that changed the table of {@code head} by more than a rewrite of its blocks. */
    static long getRowsChangedVersion(TableHeadOrBuilder head) {
        return head.getRewrittenVersion() == head.getChangedVersion()
                ? head.getRowsChangedVersion()
                : head.getChangedVersion();
    }

    static TableHead.Builder newHead(TableDefinition definition) {
        return TableHead.newBuilder()
                .setDefinitionVersion(definition.getVersion())
                .setCreatedVersion(definition.getCreatedVersion())
                .setTruncatedVersion(definition.getTruncatedVersion())
                .setClearedVersion(definition.getClearedVersion())
                .setFirstBlockId(definition.getFirstBlockId())
                .setMetadataVersion(definition.getMetadataVersion())
                .setMetadataHash(
                        definition.getMetadataVersion() == 0
                                ? hashMetadata(definition.getMetadata())
                                : definition.getMetadataHash())
                .setMetadataRequired(definition.getMetadataRequired());
    }

    static ByteString hashMetadata(ByteString metadata) {
        return metadata.isEmpty() ? metadata : BlockCodec.hashContent(metadata.toByteArray());
    }

    /**
     * Writes the definition that {@code head} describes, and makes it the head's. With null {@code metadata}, it refers to
     * the head's metadata, which it neither reads nor copies.
     */
    static void putDefinition(
            WriteBatch batch, byte[] tableKey, TableHead.Builder head, long version, @Nullable ByteString metadata) {
        byte[] key = VersionedEntries.encodeKey(tableKey, version);
        TableDefinition.Builder definition = TableDefinition.newBuilder()
                .setVersion(version)
                .setCreatedVersion(head.getCreatedVersion())
                .setTruncatedVersion(head.getTruncatedVersion())
                .setClearedVersion(head.getClearedVersion())
                .setFirstBlockId(head.getFirstBlockId())
                .setMetadataRequired(head.getMetadataRequired())
                .setDropped(head.getDropped());
        if (metadata != null && metadata.size() > MAX_INLINE_METADATA_BYTES) {
            batch.put(Family.TABLE_METADATA, key, metadata.toByteArray());
            head.setMetadataHash(hashMetadata(metadata)).setMetadataVersion(version);
        } else if (metadata != null) {
            definition.setMetadata(metadata);
            head.setMetadataHash(hashMetadata(metadata)).clearMetadataVersion();
        } else if (head.getMetadataVersion() == 0 && !head.getMetadataHash().isEmpty()) {
            head.setMetadataVersion(head.getDefinitionVersion());
        }
        if (head.getMetadataVersion() != 0) {
            definition.setMetadataVersion(head.getMetadataVersion()).setMetadataHash(head.getMetadataHash());
        }
        head.setDefinitionVersion(version);
        DEFINITIONS.put(batch, key, definition.build());
    }

    static ByteString readMetadata(IndexView view, byte[] tableKey, TableDefinition definition, Lineage lineage) {
        if (definition.getMetadataVersion() == 0) {
            return definition.getMetadata();
        }
        byte[] key = Inheritance.encodeKey(lineage, tableKey, definition.getMetadataVersion());
        ByteString large = view.get(Family.TABLE_METADATA, key);
        return large != null
                ? large
                : requireNonNull(DEFINITIONS.get(view, key)).getMetadata();
    }

    static TableDescriptor describeTable(
            IndexView view, String table, byte[] tableKey, TableDefinition definition, Lineage lineage) {
        return TableDescriptor.newBuilder()
                .setName(table)
                .setMetadata(readMetadata(view, tableKey, definition, lineage))
                .build();
    }

    static byte[] encodeTableKey(String database, String table) {
        return Keys.append(Keys.encode(database), table);
    }
}
