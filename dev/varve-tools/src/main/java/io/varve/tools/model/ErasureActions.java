package io.varve.tools.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.ExpiryRule;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.table.Column;
import io.varve.table.ColumnRange;
import io.varve.table.ColumnType;
import io.varve.table.MarkedRows;
import io.varve.table.RowFilter;
import io.varve.table.TableSchema;
import io.varve.table.TableTransaction;
import io.varve.table.WriteOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Erases rows of a typed table in a database of its own, and searches the stores for their values. A value is found by its first eight
 * bytes, its <em>pattern</em>: a key in the bounds that the index holds, and a payload in its block, where it is too random to compress.
 */
final class ErasureActions {
    private static final String TABLE = "people";
    private static final String BRANCH = "load";
    private static final Column ID = new Column("id", ColumnType.BIGINT);
    private static final TableSchema SCHEMA =
            TableSchema.of(ID, new Column("email", ColumnType.VARCHAR), new Column("photo", ColumnType.BLOB));
    private static final int BLOCK_COUNT = 8;
    private static final int BLOCK_ROW_COUNT = 40;
    private static final int PHOTO_BYTES = 1024;
    private static final int WRITER_COUNT = 3;

    /** The last row of each block belongs to no writer. */
    private static final int WRITER_ROW_COUNT = BLOCK_ROW_COUNT - 1;

    private record Person(long id, String email, long photoSeed) {
        byte[] createPhoto() {
            byte[] photo = new byte[PHOTO_BYTES];
            new SplittableRandom(photoSeed).nextBytes(photo);
            return photo;
        }

        long getEmailPattern() {
            return ByteBuffer.wrap(email.getBytes(US_ASCII)).getLong();
        }

        long getPhotoPattern() {
            return ByteBuffer.wrap(createPhoto()).getLong();
        }
    }

    interface Step {
        void runErasure(ErasureActions actions) throws InterruptedException;
    }

    private final VarveClient client;
    private final Database database;
    private final SplittableRandom random;
    private final RunReport report;
    private final UnaryOperator<Set<Long>> storeSearch;
    private final List<Person> people = new ArrayList<>();

    /** The patterns that an erasure must remove once its horizon has reached this version. */
    private final Map<Long, Long> removalVersions = new ConcurrentHashMap<>();

    private volatile boolean isStopping;

    /** {@code storeSearch} returns those of the given patterns that a store holds. */
    ErasureActions(
            VarveClient client,
            String name,
            SplittableRandom random,
            RunReport report,
            UnaryOperator<Set<Long>> storeSearch) {
        this.client = client;
        this.random = random;
        this.report = report;
        this.storeSearch = storeSearch;
        client.createDatabase(name);
        database = client.getDatabase(name);
        for (int block = 0; block < BLOCK_COUNT; block++) {
            List<Person> added = IntStream.range(people.size(), people.size() + BLOCK_ROW_COUNT)
                    .mapToObj(this::drawPerson)
                    .toList();
            people.addAll(added);
            upsertRows(database, added);
        }
    }

    /** Erases what only a dropped branch has shown, without any expiry unless the erasure names the table. */
    void eraseBranch(boolean isRefused, boolean publishesMarks) throws InterruptedException {
        database.createBranch(BRANCH);
        Database branch = database.getBranch(BRANCH);
        Person deleted = drawPerson(people.size());
        Person added = drawPerson(people.size() + 1);
        upsertRows(branch, List.of(deleted));
        deleteRow(branch, deleted);
        upsertRows(branch, List.of(added, drawPerson(people.size() + 2)));
        List<Long> patterns = new ArrayList<>(List.of(deleted.getEmailPattern(), deleted.getPhotoPattern()));
        if (publishesMarks) {
            upsertRows(branch, List.of(new Person(added.id(), added.email(), random.nextLong())));
            patterns.add(added.getPhotoPattern());
        }
        if (isRefused) {
            upsertRows(branch, List.of(new Person(0, people.get(0).email(), random.nextLong())));
            deleteRow(branch, people.get(BLOCK_ROW_COUNT));
            deleteRow(database, people.get(BLOCK_ROW_COUNT));
            patterns.addAll(List.of(added.getEmailPattern(), added.getPhotoPattern()));
        }
        try {
            database.newPublication(BRANCH).commit();
            if (isRefused) {
                throw new ModelViolation("A branch was published although both sides have deleted one row");
            }
        } catch (VersionConflictException e) {
            if (!isRefused) {
                throw e;
            }
        }
        patterns.forEach(pattern -> removalVersions.put(pattern, 0L));
        client.dropDatabase(branch.getName());
        Erasure erasure = database.getErasure();
        if (!erasure.listBlockingTables().isEmpty()) {
            expireVersions();
        }
        checkErasure(erasure);
    }

    /** Deletes a row, and erases it while other rows are upserted and their earlier versions expire. */
    void eraseBesideUpserts() throws InterruptedException {
        List<CompletableFuture<Void>> writers = IntStream.range(0, WRITER_COUNT)
                .mapToObj(index -> startWriter(index, random.split()))
                .toList();
        try {
            Thread.sleep(random.nextInt(500, 2000));
            Person deleted = people.get(WRITER_ROW_COUNT + BLOCK_ROW_COUNT * random.nextInt(1, BLOCK_COUNT));
            long version = deleteRow(database, deleted);
            removalVersions.put(deleted.getEmailPattern(), version);
            removalVersions.put(deleted.getPhotoPattern(), version);
            expireVersions();
            Erasure erasure = database.getErasure();
            Thread.sleep(random.nextInt(2000));
            database.expireVersions(ExpiryRule.keepVersions(1));
            checkErasure(erasure);
        } finally {
            isStopping = true;
            writers.forEach(CompletableFuture::join);
        }
    }

    private CompletableFuture<Void> startWriter(int index, SplittableRandom writerRandom) {
        List<Person> owned = people.stream()
                .filter(person -> person.id() % BLOCK_ROW_COUNT < WRITER_ROW_COUNT)
                .filter(person -> person.id() % WRITER_COUNT == index)
                .collect(Collectors.toCollection(ArrayList::new));
        Runnable loop = () -> {
            for (int count = 0; !isStopping; count++) {
                int row = writerRandom.nextInt(owned.size());
                Person replaced = owned.get(row);
                owned.set(row, new Person(replaced.id(), replaced.email(), writerRandom.nextLong()));
                removalVersions.put(replaced.getPhotoPattern(), upsertRows(database, List.of(owned.get(row))));
                report.countEvent("erasure.concurrent_upsert");
                // The wait for the erasure takes minutes, and needs no such rate.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(count / 4));
            }
        };
        return CompletableFuture.runAsync(loop, task -> new Thread(task).start());
    }

    private void expireVersions() {
        ExpiryRule rule = ExpiryRule.keepVersions(1);
        database.expireVersions(MarkedRows.removeAllRows(database, "").stream()
                .mapToObj(rule::withObservedVersion)
                .findFirst()
                .orElse(rule));
    }

    private void checkErasure(Erasure erasure) throws InterruptedException {
        List<String> blockingTables = erasure.listBlockingTables();
        if (!blockingTables.isEmpty()) {
            throw new ModelViolation("The tables %s block the erasure of '%s'", blockingTables, database.getName());
        }
        StoreChecks.awaitErasure(database, erasure);
        long horizon = erasure.getRetainedVersions().orElseThrow().horizon();
        Set<Long> erased = removalVersions.entrySet().stream()
                .filter(removal -> removal.getValue() <= horizon)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        // It shows that the search finds what a store holds.
        long retained = people.get(WRITER_ROW_COUNT).getPhotoPattern();
        Set<Long> stored = storeSearch.apply(
                Stream.concat(erased.stream(), Stream.of(retained)).collect(Collectors.toSet()));
        if (!stored.equals(Set.of(retained))) {
            throw new ModelViolation(
                    "After the erasure of '%s' the stores have the patterns %s; expected only %s",
                    database.getName(), stored, retained);
        }
        report.events().add("erasure.erased_values", erased.size());
    }

    private Person drawPerson(long id) {
        String name =
                random.ints(10, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
        return new Person(id, name + "@example.com", random.nextLong());
    }

    private static long upsertRows(Database target, List<Person> rows) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot vectors = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator)) {
            for (int row = 0; row < rows.size(); row++) {
                Person person = rows.get(row);
                ((BigIntVector) vectors.getVector(0)).setSafe(row, person.id());
                ((VarCharVector) vectors.getVector(1))
                        .setSafe(row, person.email().getBytes(US_ASCII));
                ((VarBinaryVector) vectors.getVector(2)).setSafe(row, person.createPhoto());
            }
            vectors.setRowCount(rows.size());
            return commitChange(
                    target,
                    transaction -> transaction
                            .newUpsert(TABLE, SCHEMA, List.of("email"))
                            .writeRows(vectors));
        }
    }

    private static long deleteRow(Database target, Person person) {
        ColumnRange range = new ColumnRange(ID.name(), person.id(), person.id());
        RowFilter filter = new RowFilter(range.toString(), TableSchema.of(ID), List.of(range), block -> {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot ids = block.readRows(List.of(ID), allocator)) {
                return IntStream.range(0, ids.getRowCount())
                        .filter(row -> ((BigIntVector) ids.getVector(0)).get(row) == person.id())
                        .collect(BitSet::new, BitSet::set, BitSet::or);
            }
        });
        return commitChange(target, transaction -> transaction.deleteRows(TABLE, filter));
    }

    private static long commitChange(Database target, Consumer<TableTransaction> change) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            change.accept(transaction);
            return transaction.commit(WriteOptions.DEFAULT).version();
        }
    }
}
