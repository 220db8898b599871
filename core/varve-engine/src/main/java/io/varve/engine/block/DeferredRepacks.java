package io.varve.engine.block;

import io.varve.engine.format.Counter;
import io.varve.engine.format.Deferral;
import io.varve.engine.format.ObjectEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The durable queue of objects in which a retention policy has released blocks, and whose repacking waits for further releases.
 * See journal/bounded-repacking.md.
 *
 * <p>An object with a released block is in one of two states. It is <em>deferred</em> while it has keys only here, and
 * <em>queued</em> once it has a key in {@link Family#REPACKS}. It is queued when half of its bytes are released, after
 * {@link #MAX_DELAY}, or when a caller marks one of its releases as urgent.
 *
 * <p>Invariant (R53): if a registered object holds a released block and is not queued, it has a key here with the block's database
 * and a position no higher than that of the block's release. The key stays until the object is unregistered.
 *
 * <p>Example: a policy releases one block of {@code acme} in {@code pack/0/7} at position 90, which adds the key
 * {@code (acme, 90, pack/0/7)}. An explicit expiry at position 95 sets the key {@code (acme)} to 95. The next round queues the pack,
 * and its repacking deletes the first key.
 */
public final class DeferredRepacks {
    /** Leaves an hour of the day for the repacking and the sweep. */
    public static final Duration MAX_DELAY = Duration.ofHours(23);

    /** The key of a database holds its urgent position, and that of an object the leader's time of day at the deferral. */
    private static final StateFamily<Counter> DEFERRALS = new StateFamily<>(Family.DEFERRED_REPACKS, Counter.parser());

    private DeferredRepacks() {}

    /** Returns whether the release of {@code database} that starts at {@code firstPosition} must not be deferred. */
    public static boolean isUrgent(IndexView view, String database, long firstPosition) {
        Counter urgentPosition = DEFERRALS.get(view, Keys.encode(database));
        return urgentPosition != null && firstPosition <= urgentPosition.getValue();
    }

    /** Ends the deferral of the releases of {@code database} up to the log position {@code position}. */
    public static void markUrgent(Decision decision, String database, long position) {
        if (!isUrgent(decision.getView(), database, position)) {
            DEFERRALS.put(
                    decision.getBatch(),
                    Keys.encode(database),
                    Counter.newBuilder().setValue(position).build());
        }
    }

    /** Returns the position of the first release of {@code database} that still waits for an object. */
    public static OptionalLong findFirstPosition(IndexView view, String database) {
        byte[] databaseKey = Keys.encode(database);
        Cursor cursor = view.scan(Family.DEFERRED_REPACKS, Keys.append(databaseKey, 0), Keys.getPrefixEnd(databaseKey));
        return cursor.next() ? OptionalLong.of(decodePosition(cursor.getKey(), databaseKey)) : OptionalLong.empty();
    }

    /**
     * Queues the objects that are urgent or overdue, among up to {@code maxKeyCount} keys from {@code startKey} on. Returns the
     * {@code startKey} of the next step, if one is needed. It reads only one key of a database that has nothing due.
     */
    public static Optional<byte[]> queueDueObjects(Decision decision, byte[] startKey, int maxKeyCount) {
        IndexView view = decision.getView();
        Cursor cursor = view.scan(Family.DEFERRED_REPACKS, startKey, Keys.getNamesEnd());
        for (int keyCount = 0; cursor.next(); keyCount++) {
            byte[] key = cursor.getKey();
            if (keyCount == maxKeyCount) {
                return Optional.of(key);
            }
            String database = Keys.decodeName(key, 0);
            byte[] databaseKey = Keys.encode(database);
            long value = DEFERRALS.parseValue(cursor.getValue()).getValue();
            if (key.length == databaseKey.length) {
                if (view.get(Family.RELEASES, key) == null
                        && findFirstPosition(view, database).orElse(Long.MAX_VALUE) > value) {
                    decision.getBatch().delete(Family.DEFERRED_REPACKS, key);
                }
            } else if (isOverdue(decision, value) || isUrgent(view, database, decodePosition(key, databaseKey))) {
                byte[] objectKey = Keys.encode(Keys.decodeName(key, databaseKey.length + Long.BYTES));
                if (view.get(Family.REPACKS, objectKey) == null) {
                    decision.getBatch().put(Family.REPACKS, objectKey, new byte[0]);
                }
            } else {
                cursor = view.scan(Family.DEFERRED_REPACKS, Keys.getPrefixEnd(databaseKey), Keys.getNamesEnd());
            }
        }
        return Optional.empty();
    }

    /** Adds {@code deferral} to the {@code entry} of the object {@code name}, unless an earlier one of its database covers it. */
    static void addDeferral(Decision decision, String name, ObjectEntry.Builder entry, Deferral deferral) {
        if (entry.getDeferralsList().stream()
                .noneMatch(earlier -> earlier.getDatabase().equals(deferral.getDatabase()))) {
            entry.addDeferrals(deferral);
            DEFERRALS.put(
                    decision.getBatch(),
                    encodeKey(deferral, name),
                    Counter.newBuilder()
                            .setValue(decision.getWallTime().nodeMillis())
                            .build());
        }
    }

    /** Returns the size of the keys that the removal of {@code objects} from the registry deletes. */
    public static long countKeyBytes(List<BlockObject> objects) {
        return objects.stream()
                .flatMapToLong(object -> object.entry().getDeferralsList().stream()
                        .mapToLong(deferral -> encodeKey(deferral, object.name()).length))
                .sum();
    }

    static byte[] encodeKey(Deferral deferral, String name) {
        return Keys.append(Keys.append(Keys.encode(deferral.getDatabase()), deferral.getFirstPosition()), name);
    }

    /** The shard clock loses the idle time before a takeover. The absolute value covers a deferral by a clock that was ahead. */
    private static boolean isOverdue(Decision decision, long deferralMillis) {
        return Math.abs(decision.getWallTime().nodeMillis() - deferralMillis) >= MAX_DELAY.toMillis();
    }

    private static long decodePosition(byte[] key, byte[] databaseKey) {
        return ByteBuffer.wrap(key).getLong(databaseKey.length);
    }
}
