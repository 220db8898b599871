package io.varve.engine.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.OffsetEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListOffsets;
import io.varve.protocol.v1.OffsetChange;
import io.varve.protocol.v1.OffsetDescriptor;
import io.varve.protocol.v1.OffsetPage;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Arrays;
import java.util.List;

/** The consumer offsets of a database at each version. */
public final class Offsets {
    static final StateFamily<OffsetEntry> HEADS = new StateFamily<>(Family.OFFSET_HEADS, OffsetEntry.parser());
    static final StateFamily<OffsetEntry> VALUES = new StateFamily<>(Family.OFFSETS, OffsetEntry.parser());

    private Offsets() {}

    /** Records {@code changes} with the next version of {@code database}, or fails with {@code OFFSET_CONFLICT}. */
    static void changeOffsets(Decision decision, String name, DatabaseEntry database, List<OffsetChange> changes) {
        IndexView view = decision.getView();
        if (changes.size() > 1) {
            view.prefetch(changes.stream()
                    .<Runnable>map(change -> () -> readLatestValue(view, name, database, change.getName()))
                    .toList());
        }
        for (OffsetChange change : changes) {
            long value = readLatestValue(view, name, database, change.getName());
            if (value != change.getExpectedValue()) {
                throw Databases.newConflict(
                        FailureCode.OFFSET_CONFLICT,
                        name,
                        database,
                        "offset '" + change.getName() + "' is " + value + "; expected " + change.getExpectedValue());
            }
            byte[] key = encodeOffsetKey(name, change.getName());
            OffsetEntry entry = OffsetEntry.newBuilder()
                    .setVersion(database.getVersion() + 1)
                    .setValue(change.getValue())
                    .build();
            HEADS.put(decision.getBatch(), key, entry);
            VALUES.put(decision.getBatch(), VersionedEntries.encodeKey(key, entry.getVersion()), entry);
        }
    }

    public static Response listOffsets(Query query, Request request) {
        String name = request.getDatabase();
        ListOffsets list = request.getListOffsets();
        long version = list.hasVersion()
                ? Versions.getHeader(query, name, list.getVersion()).getVersion()
                : Versions.getHead(query, name).getVersion();
        byte[] databaseKey = Keys.encode(name);
        byte[] prefixKey = Bytes.concat(databaseKey, list.getPrefix().getBytes(UTF_8));
        byte[] afterKey = Keys.getPrefixEnd(Keys.append(databaseKey, list.getAfterName()));
        PageScan scan = new PageScan(
                query,
                Family.OFFSETS,
                Arrays.compareUnsigned(prefixKey, afterKey) > 0 ? prefixKey : afterKey,
                encodePrefixEnd(name, list.getPrefix()),
                list.getLimit());
        OffsetPage.Builder page = OffsetPage.newBuilder().setVersion(version);
        Lineage lineage = Lineage.load(query.getView(), name, version);
        VersionedEntries.scanEntries(scan, VALUES, databaseKey, lineage, (offset, entry) -> {
            if (entry.getValue() != 0) {
                OffsetDescriptor.Builder descriptor = OffsetDescriptor.newBuilder()
                        .setName(offset)
                        .setValue(entry.getValue())
                        .setChangedVersion(entry.getVersion());
                scan.addEntry(descriptor.build(), page::addOffsets);
            }
        });
        return Response.newBuilder()
                .setOffsetPage(page.setHasMore(scan.finishPage()))
                .build();
    }

    /** Returns the version of the commit that set the value of {@code offset} in {@code lineage}, or -1. */
    static long findChangedVersion(IndexView view, String name, String offset, Lineage lineage) {
        OffsetEntry entry = VersionedEntries.findEntry(view, VALUES, encodeOffsetKey(name, offset), lineage);
        return entry == null ? -1 : entry.getVersion();
    }

    static long readValue(IndexView view, String name, String offset, Lineage lineage) {
        OffsetEntry entry = VersionedEntries.findEntry(view, VALUES, encodeOffsetKey(name, offset), lineage);
        return entry == null ? 0 : entry.getValue();
    }

    /** Returns a key above those of all offsets whose names start with {@code prefix}. */
    static byte[] encodePrefixEnd(String name, String prefix) {
        return Bytes.concat(Keys.encode(name), prefix.getBytes(UTF_8), Keys.getNamesEnd());
    }

    private static long readLatestValue(IndexView view, String name, DatabaseEntry database, String offset) {
        byte[] key = encodeOffsetKey(name, offset);
        OffsetEntry entry = HEADS.get(view, key);
        // A restore, or a new database of the same name, outdates every head. Expiry deletes an outdated head.
        if (entry == null
                ? database.getRestoreVersion() != 0 || database.hasFork()
                : entry.getVersion() < Math.max(database.getRestoreVersion(), database.getFirstVersion())) {
            entry = VersionedEntries.findEntry(
                    view, VALUES, key, new Lineage(view, name, database, database.getVersion()));
        }
        return entry == null ? 0 : entry.getValue();
    }

    private static byte[] encodeOffsetKey(String database, String offset) {
        return Keys.append(Keys.encode(database), offset);
    }
}
