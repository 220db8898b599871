package io.varve.engine.catalog;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.UsageEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.DatabasePage;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetUsage;
import io.varve.protocol.v1.ListDatabases;
import io.varve.protocol.v1.Manifest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import org.jspecify.annotations.Nullable;

/** Creates, drops, finds and lists databases. */
public final class Databases {
    static final StateFamily<DatabaseEntry> DATABASES = new StateFamily<>(Family.DATABASES, DatabaseEntry.parser());

    private Databases() {}

    public static Response createDatabase(Decision decision, Request request) {
        DatabaseEntry previous = DATABASES.get(decision.getView(), Keys.encode(request.getDatabase()));
        if (previous != null && previous.hasPendingImport()) {
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS,
                    "Database '" + request.getDatabase()
                            + "' has an unfinished restore from a backup; finish it or drop the database");
        }
        if (previous != null && !previous.getDropped()) {
            throw new FailureException(
                    FailureCode.DATABASE_EXISTS, "Database '" + request.getDatabase() + "' already exists");
        }
        long version = previous == null ? 0 : previous.getVersion() + 1;
        DatabaseEntry.Builder database = DatabaseEntry.newBuilder()
                .setVersion(version)
                .setFirstVersion(version)
                .setCreationTimeUs(decision.getLeaderUptimeMicros())
                .setUsage(UsageEntry.getDefaultInstance())
                .setNextBlockId(previous == null ? 1 : previous.getNextBlockId());
        if (previous != null) {
            // Keys belong to the name, and so does the loss of their commits.
            database.addAllLostVersions(previous.getLostVersionsList()).setImportPosition(previous.getImportPosition());
            PreparedCommits.undoIfPresent(decision, request.getDatabase(), previous);
        }
        return Response.newBuilder()
                .setReceipt(publishVersion(decision, request, database, Manifest.newBuilder()))
                .build();
    }

    public static Response dropDatabase(Decision decision, Request request, boolean hasOpenTransaction) {
        DropDatabase drop = request.getDropDatabase();
        DatabaseEntry database = selectDropTarget(decision, request.getDatabase(), drop);
        if (drop.hasMaxHorizon() && !database.getDropped() && database.getVersion() >= drop.getMaxHorizon()) {
            throw newConflict(
                    FailureCode.VERSION_CONFLICT,
                    request.getDatabase(),
                    database,
                    "the drop was confirmed only for the versions below " + drop.getMaxHorizon());
        }
        Branches.checkNoBranches(decision.getView(), request.getDatabase(), database);
        if (!drop.getForce() && (hasOpenTransaction || database.getTagCount() > 0)) {
            throw new FailureException(
                    FailureCode.DATABASE_IN_USE,
                    "Database '" + request.getDatabase() + "' has "
                            + (hasOpenTransaction ? "open transactions" : "tags")
                            + ", so only a forced drop removes it");
        }
        markDropped(
                decision,
                request.getDatabase(),
                database.hasPendingUpdate() ? DatabaseUpdate.abandonUpdate(database) : database);
        return Response.newBuilder()
                .setReceipt(newReceipt(
                        request, database.getVersion(), decision.getWallTime().millis()))
                .build();
    }

    static void markDropped(Decision decision, String name, DatabaseEntry database) {
        ReleaseQueue.addDatabase(decision, name);
        putDatabase(decision, name, database.toBuilder().setDropped(true).clearAwaitsFinalVersion());
        if (database.hasFork()) {
            Branches.releaseFork(decision, name, database);
        }
    }

    /** Returns the entry that {@code drop} marks as dropped, if the name still has what its caller saw (R19). */
    private static DatabaseEntry selectDropTarget(Decision decision, String name, DropDatabase drop) {
        DatabaseEntry stored = findEntry(decision.getView(), name);
        if (drop.hasUnfinishedRestoreId() && stored != null && (stored.hasPendingImport() || !stored.getDropped())) {
            Removals.checkRestoreId(name, stored, drop.getUnfinishedRestoreId());
            return DatabaseImport.abandonImport(decision, name, stored);
        }
        DatabaseEntry database = getDatabase(decision.getView(), name);
        Removals.checkObservedVersion(name, database, drop.getObservedVersion(), drop.getObservedImportId());
        return database;
    }

    public static Response listDatabases(Query query, Request request) {
        ListDatabases list = request.getListDatabases();
        IndexView view = query.getView();
        boolean hasPolicies = Policies.hasPolicies(view);
        if (!list.getOnlyAutoCompacted()) {
            query.requireWholeLog();
        } else if (!hasPolicies) {
            return Response.newBuilder()
                    .setDatabasePage(DatabasePage.getDefaultInstance())
                    .build();
        }
        DatabaseRanges ranges = new DatabaseRanges(list);
        PageScan scan =
                new PageScan(query, Family.DATABASES, ranges.getStartKey(), ranges.getEndKey(), list.getLimit());
        DatabasePage.Builder page = DatabasePage.newBuilder();
        while (ranges.advanceScan(scan)) {
            DatabaseEntry database = DATABASES.parseValue(scan.getValue());
            String name = Keys.decodeName(scan.getKey(), 0);
            if (hasPolicies && (list.getWithUsage() || list.getOnlyAutoCompacted())) {
                scan.recordSeek();
            }
            if (!database.getDropped()
                    && (!database.hasFork() || list.getOnlyAutoCompacted())
                    && (!list.getOnlyAutoCompacted()
                            || Policies.needsCompactor(Policies.resolvePolicy(view, name), database))) {
                DatabaseDescriptor.Builder descriptor = describeDatabase(view, name, database, list.getWithUsage());
                if (list.getWithUsage() && list.hasActivityStartTimeMs()) {
                    scan.recordSeek();
                    descriptor
                            .getUsageBuilder()
                            .setActivity(
                                    UsageSamples.describeActivity(view, name, database, list.getActivityStartTimeMs()));
                }
                scan.addEntry(descriptor.build(), page::addDatabases);
            }
        }
        return Response.newBuilder()
                .setDatabasePage(page.setHasMore(scan.finishPage()))
                .build();
    }

    public static Response getUsage(Query query, Request request) {
        query.requireWholeLog();
        String name = request.getDatabase();
        DatabaseEntry database = getDatabase(query.getView(), name);
        DatabaseDescriptor.Builder descriptor =
                describeDatabase(query.getView(), name, database, /* withUsage= */ true);
        GetUsage get = request.getGetUsage();
        if (get.hasActivityStartTimeMs()) {
            descriptor
                    .getUsageBuilder()
                    .setActivity(UsageSamples.describeActivity(
                            query.getView(), name, database, get.getActivityStartTimeMs()));
        }
        return Response.newBuilder()
                .setDatabasePage(DatabasePage.newBuilder().addDatabases(descriptor))
                .build();
    }

    private static DatabaseDescriptor.Builder describeDatabase(
            IndexView view, String name, DatabaseEntry database, boolean withUsage) {
        DatabaseDescriptor.Builder descriptor = DatabaseDescriptor.newBuilder()
                .setName(name)
                .setVersion(database.getVersion())
                .setCommitTimeMs(database.getCommitTimeMs());
        if (withUsage) {
            descriptor.setUsage(Usage.describeUsage(view, name, database));
        }
        return descriptor;
    }

    /** Returns the entry of a name, also if its database was dropped. */
    static @Nullable DatabaseEntry findEntry(IndexView view, String name) {
        return DATABASES.get(view, Keys.encode(name));
    }

    static void checkVersion(String name, DatabaseEntry database, long expectedVersion) {
        if (expectedVersion != database.getVersion()) {
            throw newConflict(FailureCode.VERSION_CONFLICT, name, database, "expected version " + expectedVersion);
        }
    }

    static FailureException newConflict(FailureCode code, String name, DatabaseEntry database, String detail) {
        String message = "Database '" + name + "' is at version " + database.getVersion() + "; " + detail;
        return new FailureException(Failures.newFailure(code, message).setCurrentVersion(database.getVersion()));
    }

    /** Returns the entry of an existing database, or fails with {@code DATABASE_NOT_FOUND}. */
    public static DatabaseEntry getDatabase(IndexView view, String name) {
        DatabaseEntry database = findEntry(view, name);
        if (database != null && database.hasPendingImport()) {
            throw new FailureException(Failures.newFailure(
                            FailureCode.DATABASE_NOT_FOUND,
                            "Database '" + name + "' does not exist; its name has an unfinished restore from a backup")
                    .setUnfinishedRestoreId(database.getPendingImport().getImportId()));
        }
        if (database == null || database.getDropped()) {
            throw new FailureException(FailureCode.DATABASE_NOT_FOUND, "Database '" + name + "' does not exist");
        }
        return database;
    }

    /** Returns whether {@code name} has a database now. */
    public static boolean isLive(IndexView view, String name) {
        DatabaseEntry database = findEntry(view, name);
        return database != null && !database.getDropped();
    }

    /** Returns whether {@code name} has or had a database. */
    public static boolean hasEverExisted(IndexView view, String name) {
        return findEntry(view, name) != null;
    }

    /** Answers the commit of a job that had nothing to change. The receipt has the latest version. */
    public static Response commitEmptyJob(Decision decision, Request request) {
        DatabaseEntry database = getDatabase(decision.getView(), request.getDatabase());
        ReadOnly.checkWritable(
                request.getDatabase(), Policies.resolvePolicy(decision.getView(), request.getDatabase()));
        if (database.getPreparedCommit().hasPublication()) {
            // R97: the publication may already have found this job's key unused.
            PreparedCommits.undoIfPresent(decision, request.getDatabase(), database);
        }
        return acknowledgeRequest(decision, request);
    }

    /** Answers a mutation that makes no version. The receipt has the latest one. */
    public static Response acknowledgeRequest(Decision decision, Request request) {
        DatabaseEntry database = getDatabase(decision.getView(), request.getDatabase());
        return Response.newBuilder()
                .setReceipt(newReceipt(
                        request, database.getVersion(), decision.getWallTime().millis()))
                .build();
    }

    /** Returns whether the database that had {@code version} was dropped. */
    public static boolean isDroppedSince(IndexView view, String name, long version) {
        DatabaseEntry database = findEntry(view, name);
        return database == null || database.getDropped() || version < database.getFirstVersion();
    }

    /** Makes the version of {@code database} its head, with {@code manifest}. */
    static CommitReceipt.Builder publishVersion(
            Decision decision, Request request, DatabaseEntry.Builder database, Manifest.Builder manifest) {
        checkState(!database.hasPreparedCommit(), "Database '%s' has an unfinished commit", request.getDatabase());
        long timeMillis = CommitTimes.assignTime(decision.getWallTime(), database, manifest);
        UsageSamples.sampleIfDue(decision, request.getDatabase(), database);
        putDatabase(decision, request.getDatabase(), database.setCommitTimeMs(timeMillis));
        manifest.setVersion(database.getVersion())
                .setCommitTimeMs(timeMillis)
                .setRequestId(request.getRequestId())
                .setIdempotencyKey(request.getIdempotencyKey())
                .setLogPosition(decision.getLogPosition());
        Versions.putNewManifest(decision, request.getDatabase(), manifest.build());
        return newReceipt(request, database.getVersion(), timeMillis);
    }

    static CommitReceipt.Builder newReceipt(Request request, long version, long timeMillis) {
        return CommitReceipt.newBuilder()
                .setVersion(version)
                .setCommitTimeMs(timeMillis)
                .setRequestId(request.getRequestId());
    }

    static void putDatabase(Decision decision, String name, DatabaseEntry.Builder database) {
        DATABASES.put(
                decision.getBatch(),
                Keys.encode(name),
                database.setLogPosition(decision.getLogPosition()).build());
    }
}
