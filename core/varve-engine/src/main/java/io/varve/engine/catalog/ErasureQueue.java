package io.varve.engine.catalog;

import com.google.common.collect.Streams;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.DeferredRepacks;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.ErasureEntry;
import io.varve.engine.format.ReleaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.Query;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.ErasureStatus;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The durable queue of finished releases whose deleted entries and blocks the store may still hold. */
public final class ErasureQueue {
    private static final StateFamily<ErasureEntry> ERASURES = new StateFamily<>(Family.ERASURES, ErasureEntry.parser());

    /** {@code firstPosition} is the log position of the first expiry, drop or tag deletion that the release covered. */
    public record Item(String database, long firstPosition, ErasureEntry entry) {
        public void replaceEntry(WriteBatch batch, ErasureEntry.Builder replacement) {
            ERASURES.put(batch, encodeKey(database, firstPosition), replacement.build());
        }

        public void deleteEntry(WriteBatch batch) {
            batch.delete(Family.ERASURES, encodeKey(database, firstPosition));
        }
    }

    private ErasureQueue() {}

    public static Response getErasure(Query query, Request request) {
        query.requireWholeLog();
        IndexView view = query.getView();
        DatabaseEntry database = Databases.findEntry(view, request.getDatabase());
        if (database == null) {
            throw new FailureException(
                    FailureCode.DATABASE_NOT_FOUND, "Database '" + request.getDatabase() + "' has never existed");
        }
        ErasureScope scope = ErasureScope.fromRequest(request.getGetErasure());
        ErasureStatus.Builder status = ErasureStatus.newBuilder()
                .setLogPosition(database.getLogPosition())
                .setHorizon(database.getDropped() ? database.getVersion() + 1 : Retention.getHorizon(database));
        if (!ErasureMigration.isComplete(view) || query.awaitsLeftoverSweep()) {
            status.setPendingPosition(0);
        } else {
            BlockedErasures.findPendingPosition(view, request.getDatabase(), scope.horizon())
                    .ifPresent(status::setPendingPosition);
        }
        BranchErasures.addBlockages(view, request.getDatabase(), database, scope, status);
        status.addAllBlockingTables(collectScopes(view, request.getDatabase(), scope).entrySet().stream()
                .flatMap(entry -> BlockedErasures.listTables(view, entry.getKey(), entry.getValue()).stream())
                .distinct()
                .toList());
        if (request.getGetErasure().getWithRetained()) {
            if (database.getDropped() && !database.hasPendingImport()) {
                status.setIsDropped(true);
            } else {
                status.getRetainedBuilder()
                        .setHorizon(Retention.getHorizon(database))
                        .setLatestVersion(database.getVersion())
                        .addAllTags(Tags.listAllTags(view, request.getDatabase(), database));
            }
        }
        return Response.newBuilder().setErasure(status).build();
    }

    /** Returns the erasure {@code scope} of {@code name}, and the erasures that it waits for because of dropped branches, by name. */
    private static Map<String, ErasureScope> collectScopes(IndexView view, String name, ErasureScope scope) {
        Map<String, ErasureScope> scopes = new TreeMap<>(Map.of(name, scope));
        for (Branches.Item item : BranchErasures.listUnerasedItems(view, name, scope)) {
            scopes.merge(BranchNames.getDatabase(name), BranchErasures.getParentScope(item), ErasureScope::unite);
        }
        return scopes;
    }

    /** Ends the deferral of the releases that the erasures of {@code database} up to the log position {@code position} wait for. */
    public static void expediteErasures(Decision decision, String database, long position) {
        IndexView view = decision.getView();
        collectScopes(view, database, new ErasureScope(position, Long.MAX_VALUE))
                .forEach((name, scope) -> expediteReleases(
                        decision, name, BlockedErasures.findLastPosition(view, name, scope.logPosition())));
    }

    private static void expediteReleases(Decision decision, String database, long position) {
        IndexView view = decision.getView();
        ReleaseEntry release = ReleaseQueue.RELEASES.get(view, Keys.encode(database));
        if ((release != null && release.getHasPolicyExpiry())
                || DeferredRepacks.findFirstPosition(view, database).orElse(Long.MAX_VALUE) <= position) {
            DeferredRepacks.markUrgent(decision, database, Math.min(position, decision.getLogPosition()));
        }
    }

    /**
     * Keeps the releases that were deferred in {@code objects}, which this decision unregisters, pending until the next sweep (R53).
     * An erasure that has not reached its last stage waits for a later sweep anyway. Any other has seen the objects' generations retire.
     */
    public static void awaitDeletion(Decision decision, List<BlockObject> objects) {
        List<byte[]> keys = objects.stream()
                .flatMap(object -> object.entry().getDeferralsList().stream())
                .distinct()
                .map(deferral -> encodeKey(deferral.getDatabase(), deferral.getFirstPosition()))
                .toList();
        decision.getView().prefetchKeys(Family.ERASURES, keys);
        for (byte[] key : keys) {
            ErasureEntry entry = ERASURES.get(decision.getView(), key);
            if (entry == null || entry.hasSweepTimeMs()) {
                ERASURES.put(
                        decision.getBatch(),
                        key,
                        ErasureEntry.newBuilder()
                                .setUploadGeneration(0)
                                .setSweepTimeMs(SweepSchedule.getSingleSweepMillis(decision))
                                .build());
            }
        }
    }

    /** Returns the first position of the earliest release of {@code database} that the leader has yet to finish or to erase. */
    static OptionalLong findQueuedPosition(IndexView view, String database) {
        byte[] databaseKey = Keys.encode(database);
        Cursor erasures = view.scan(Family.ERASURES, databaseKey, Keys.getPrefixEnd(databaseKey));
        ReleaseEntry release = ReleaseQueue.RELEASES.get(view, databaseKey);
        return Streams.concat(
                        DeferredRepacks.findFirstPosition(view, database).stream(),
                        erasures.next() ? LongStream.of(decodeItem(erasures).firstPosition()) : LongStream.empty(),
                        release != null ? LongStream.of(release.getFirstPosition()) : LongStream.empty())
                .min();
    }

    /** Returns up to {@code maxCount} items in key order, from the first or from the one after {@code previous}. */
    public static List<Item> listItems(IndexView view, @Nullable Item previous, int maxCount) {
        byte[] startKey =
                previous == null ? Keys.encode("") : encodeKey(previous.database(), previous.firstPosition() + 1);
        Cursor cursor = view.scan(Family.ERASURES, startKey, Keys.getNamesEnd());
        List<Item> items = new ArrayList<>();
        while (items.size() < maxCount && cursor.next()) {
            items.add(decodeItem(cursor));
        }
        return items;
    }

    /** Returns whether an index file may still hold an entry of {@code database} that is released, or is about to be. */
    static boolean awaitsPurge(IndexView view, String database) {
        byte[] databaseKey = Keys.encode(database);
        Cursor erasures = view.scan(Family.ERASURES, databaseKey, Keys.getPrefixEnd(databaseKey));
        while (erasures.next()) {
            ErasureEntry entry = decodeItem(erasures).entry();
            if (!entry.hasUploadGeneration() && !entry.getIsIndexPurged()) {
                return true;
            }
        }
        return ReleaseQueue.RELEASES.get(view, databaseKey) != null;
    }

    static void addErasure(Decision decision, String database, long firstPosition) {
        ERASURES.put(
                decision.getBatch(),
                encodeKey(database, firstPosition),
                ErasureEntry.newBuilder()
                        .setReleaseTimeMs(decision.getLeaseTimeMillis())
                        .build());
    }

    private static Item decodeItem(Cursor cursor) {
        byte[] key = cursor.getKey();
        return new Item(
                Keys.decodeName(key, 0),
                ByteBuffer.wrap(key).getLong(key.length - Long.BYTES),
                ERASURES.parseValue(cursor.getValue()));
    }

    private static byte[] encodeKey(String database, long firstPosition) {
        return Keys.append(Keys.encode(database), firstPosition);
    }
}
