package io.varve.engine.catalog;

import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Tells a database from its namesake in a copy of the store, which has the same cluster id and its own later versions. */
public final class DatabaseLineage {
    private static final int PAGE_DATABASE_COUNT = 100;

    /** A database at the time of a backup. {@code requestId} made its version, and may be empty. */
    public record Head(String name, DatabaseEntry entry, String requestId) {}

    private DatabaseLineage() {}

    /** Returns the heads that follow {@code afterName}, which is empty for the first page. */
    public static List<Head> listHeads(IndexView view, String afterName) {
        Cursor cursor = view.scan(Family.DATABASES, Keys.getPrefixEnd(Keys.encode(afterName)), Keys.getNamesEnd());
        List<Head> heads = new ArrayList<>();
        while (heads.size() < PAGE_DATABASE_COUNT && cursor.next()) {
            String name = Keys.decodeName(cursor.getKey(), 0);
            heads.add(new Head(name, Databases.DATABASES.parseValue(cursor.getValue()), findLastRequestId(view, name)));
        }
        return heads;
    }

    /** Returns the head of the database whose export begins with {@code firstPage}. */
    public static Head decodeHead(BackupFooter backup, BackupPage firstPage) {
        return new Head(
                backup.getDatabase(),
                Databases.DATABASES.parseValue(firstPage.getEntries(0).getValue()),
                backup.getLastRequestId());
    }

    public static String findLastRequestId(IndexView view, String name) {
        DatabaseEntry database = Databases.findEntry(view, name);
        return database == null || database.getDropped()
                ? ""
                : Versions.readHeader(view, name, database.getVersion())
                        .getRequestId()
                        .toStringUtf8();
    }

    /** Returns whether {@code view} proves that it never had the version of {@code earlier}. For an expired version, {@code isDenied} decides. */
    public static boolean hasDiverged(IndexView view, Head earlier, BooleanSupplier isDenied) {
        DatabaseEntry current = Databases.findEntry(view, earlier.name);
        if (earlier.entry.getDropped() || (current != null && current.hasPendingImport())) {
            return false;
        }
        if (current == null || !mayContinue(earlier.entry, current)) {
            return true;
        }
        long version = earlier.entry.getVersion();
        boolean isExpired =
                current.getDropped() || version < Math.max(Retention.getHorizon(current), current.getFirstVersion());
        return isExpired
                ? isDenied.getAsBoolean()
                : Versions.readHeader(view, earlier.name, version).getCommitTimeMs() != earlier.entry.getCommitTimeMs();
    }

    static boolean mayContinue(DatabaseEntry earlier, DatabaseEntry current) {
        return current.getVersion() == earlier.getVersion()
                ? current.getCommitTimeMs() == earlier.getCommitTimeMs()
                : current.getVersion() > earlier.getVersion();
    }

    /** Returns the shard time at which {@code name} was last created or restored, or 0 if that is unknown. */
    public static long getCreationTimeMicros(IndexView view, String name) {
        DatabaseEntry database = findLocalEntry(view, name);
        return database == null ? 0 : database.getCreationTimeUs();
    }

    /** The entry of an unfinished import describes its source, so this returns the one that it replaced. */
    private static @Nullable DatabaseEntry findLocalEntry(IndexView view, String name) {
        DatabaseEntry stored = Databases.findEntry(view, name);
        return stored != null && stored.hasPendingImport()
                ? stored.getPendingImport().getDroppedEntry()
                : stored;
    }

    /** Returns the log position of the restore from a backup that lacks {@code version} of {@code name}, if there is one. */
    public static OptionalLong findLossPosition(IndexView view, String name, long version) {
        DatabaseEntry database = findLocalEntry(view, name);
        return database != null
                        && database.getLostVersionsList().stream()
                                .anyMatch(range ->
                                        range.getFirstVersion() <= version && version <= range.getLastVersion())
                ? OptionalLong.of(database.getImportPosition())
                : OptionalLong.empty();
    }

    /** Returns whether {@code name} was created again after a drop. */
    public static boolean hasPredecessor(IndexView view, String name) {
        DatabaseEntry database = findLocalEntry(view, name);
        return database != null && database.getFirstVersion() > 0;
    }
}
