package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Family;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.RestoreTimes;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RestorePage;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Builds a database from the pages of a {@link DatabaseExport}. Until the last page, its entry is that of a dropped one. */
public final class DatabaseImport {
    private DatabaseImport() {}

    public static Response restorePage(Decision decision, Request request) {
        String name = request.getDatabase();
        RestorePage page = request.getRestorePage();
        DatabaseEntry stored = Databases.findEntry(decision.getView(), name);
        if (stored != null
                && !(stored.hasPendingImport() && stored.getPendingImport().getBackupId() == page.getBackupId())) {
            // The versions and block ids of a name never repeat, even after a drop.
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "The name '" + name
                            + "' has been used by a database or by a restore of another backup; restore under a new name");
        }
        int nextIndex = stored == null ? 0 : stored.getPendingImport().getNextPageIndex();
        checkPage(page, Integer.compareUnsigned(page.getIndex(), nextIndex) <= 0, "is ahead of page " + nextIndex);
        if (page.getIndex() == nextIndex) {
            DatabaseEntry.Builder database = writeEntries(decision, request, stored).toBuilder();
            database.setDropped(true)
                    .getPendingImportBuilder()
                    .setBackupId(page.getBackupId())
                    .setNextPageIndex(++nextIndex);
            if (page.getIsLast()) {
                finishImport(decision, name, database);
            }
            Databases.putDatabase(decision, name, database);
        }
        return Response.newBuilder()
                .setReceipt(Databases.newReceipt(
                        request, nextIndex, decision.getWallTime().millis()))
                .build();
    }

    private static void finishImport(Decision decision, String name, DatabaseEntry.Builder database) {
        database.setDropped(false).clearPendingImport().setImportPosition(decision.getLogPosition());
        RestoreTimes.recordRestore(
                decision.getView(),
                decision.getBatch(),
                name,
                decision.getWallTime().millis());
        if (Retention.getHorizon(database.build()) > 0) {
            // The source may not have released its expired versions yet.
            ReleaseQueue.addDatabase(decision, name);
        }
    }

    /** Returns the database's entry: {@code stored}, or the one that begins the first page. */
    private static DatabaseEntry writeEntries(Decision decision, Request request, @Nullable DatabaseEntry stored) {
        RestorePage page = request.getRestorePage();
        checkPage(
                page,
                ObjectFormat.computeChecksum(page.getEntries()) == page.getEntriesChecksum(),
                "has a checksum mismatch");
        Iterator<BlockLocation> locations = BlockRegistry.registerBlocks(decision, request);
        DatabaseEntry database = stored;
        try {
            for (BackupPage.Entry entry :
                    BackupPage.parseFrom(page.getEntries()).getEntriesList()) {
                Family family = DatabaseExport.FAMILIES.get(entry.getFamilyIndex());
                checkPage(
                        page,
                        (family == Family.DATABASES) == (database == null),
                        "has a misplaced " + family + " entry");
                if (family == Family.DATABASES) {
                    database = DatabaseEntry.parseFrom(entry.getValue());
                } else {
                    decision.getBatch()
                            .put(
                                    family,
                                    DatabaseExport.encodeKey(request.getDatabase(), entry),
                                    importValue(decision, page, family, entry.getValue(), locations)
                                            .toByteArray());
                }
            }
        } catch (InvalidProtocolBufferException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | IllegalStateException e) {
            throw newRefusal(page, "is malformed, or is from a later release: " + e.getMessage());
        }
        checkPage(page, !locations.hasNext(), "has more blocks than block entries");
        checkPage(page, database != null, "has no database entry");
        return requireNonNull(database);
    }

    private static ByteString importValue(
            Decision decision, RestorePage page, Family family, ByteString value, Iterator<BlockLocation> locations) {
        if (family == Family.MANIFESTS) {
            Manifest manifest = Versions.MANIFESTS.parseValue(value);
            return manifest.getLogPosition() == 0
                    ? value
                    : Versions.MANIFESTS.encodeValue(manifest.toBuilder()
                            .setLogPosition(decision.getLogPosition())
                            .build());
        }
        if (!GarbageScan.BLOCK_FAMILIES.contains(family)) {
            return value;
        }
        checkPage(page, locations.hasNext(), "has fewer blocks than block entries");
        BlockLocation expected = Blocks.decodeBlock(family, value).getLocation();
        BlockLocation location = locations.next();
        checkPage(
                page,
                location.getSize() == expected.getSize() && location.getChecksum() == expected.getChecksum(),
                "has a block whose checksum differs from its entry's");
        return Blocks.replaceLocation(family, value, location);
    }

    private static void checkPage(RestorePage page, boolean isValid, String detail) {
        if (!isValid) {
            throw newRefusal(page, detail);
        }
    }

    private static FailureException newRefusal(RestorePage page, String detail) {
        return new FailureException(FailureCode.INVALID_BACKUP, "Page " + page.getIndex() + " of the backup " + detail);
    }
}
