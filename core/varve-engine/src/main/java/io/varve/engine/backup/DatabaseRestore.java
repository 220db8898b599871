package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.engine.catalog.DatabaseExport;
import io.varve.engine.catalog.DatabaseImport;
import io.varve.engine.format.BackupFooter;
import io.varve.engine.format.BackupPage;
import io.varve.engine.identity.StoreAdmission;
import io.varve.engine.index.IndexCache;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.UpdateStep;
import io.varve.storage.ObjectStore;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one database to a running cluster, from its own backup or from that of its cluster. Confined to one event loop. */
public final class DatabaseRestore {
    /**
     * A restore resumes by page count, and computes the pages of a cluster's backup itself. So this must increase whenever a
     * release changes which entries {@link PageReader} returns, or where its pages end.
     */
    private static final int PAGING_VERSION = 6;

    private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(5);
    private static final long RELEASE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Delivers the pages to the leader of the new database. */
    public interface PageSender {
        /** Returns the index of the page that the leader of {@code database} needs next. */
        CompletableFuture<Integer> sendPage(String database, RestorePage page);
    }

    /**
     * The cluster that receives a database.
     *
     * @param clusterId in hexadecimal, as the cluster's status reports it
     * @param newName null to keep the name that the database has in the backup
     */
    public record Destination(String clusterId, @Nullable String newName, PageSender sender) {}

    private final StoreClient store;
    private final BackupFooter backup;
    private final String database;
    private final Destination destination;
    private final BackupProgress progress;
    private boolean isUpdate;
    private int visitedPageCount;
    private int nextPageIndex;

    private DatabaseRestore(
            StoreClient store, BackupFooter backup, String database, Destination destination, BackupProgress progress) {
        this.store = store;
        this.backup = backup;
        this.database = database;
        this.destination = destination;
        this.progress = progress;
    }

    /** Restores {@code database}, which may be null for a backup of one database. A second call resumes an interrupted one. */
    public static CompletableFuture<BackupReport> restoreDatabase(
            ObjectStore backupStore,
            @Nullable String database,
            Destination destination,
            Environment environment,
            BackupProgress progress) {
        return runRestore(
                backupStore,
                database,
                destination,
                environment,
                progress,
                restore -> restore.sendPages(/* isUpdate= */ false).thenApply(ignored -> restore.createReport()));
    }

    /** Opens the backup, and runs {@code action} on its event loop. */
    static <T> CompletableFuture<T> runRestore(
            ObjectStore backupStore,
            @Nullable String database,
            Destination destination,
            Environment environment,
            BackupProgress progress,
            Function<DatabaseRestore, CompletableFuture<T>> action) {
        return BackupHead.readPublished(backupStore, environment).thenCompose(head -> {
            String storedName = head.footer().getDatabase();
            String name = Objects.requireNonNullElse(database, storedName);
            checkState(
                    !name.isEmpty(),
                    "The backup holds a whole cluster: name one of its databases, or an empty store with --store");
            checkState(
                    storedName.isEmpty() || storedName.equals(name),
                    "The backup holds only database '%s', and not '%s'",
                    storedName,
                    name);
            StoreClient store = new StoreClient(backupStore, head.format(), environment);
            return completedFuture(new DatabaseRestore(store, head.footer(), name, destination, progress))
                    .thenComposeAsync(action, store.getEventLoop())
                    .whenComplete((ignored, error) -> store.close());
        });
    }

    EventLoop getEventLoop() {
        return store.getEventLoop();
    }

    BackupReport createReport() {
        return progress.toReport(backup);
    }

    CompletableFuture<PageSource> openSource() {
        return PageSource.openSource(store, backup, database);
    }

    /** Sends the whole database. */
    CompletableFuture<Void> sendPages(boolean isUpdate) {
        this.isUpdate = isUpdate;
        return (backup.getDatabase().isEmpty() ? sendShardPages() : sendStoredPages())
                .thenCompose(ignored -> visitPage(() -> completedFuture(BackupPage.getDefaultInstance())));
    }

    private CompletableFuture<Void> sendShardPages() {
        IndexCache cache = new IndexCache(Transfer.INDEX_CACHE_BYTES, store.getEnvironment());
        return ShardImage.readBackup(
                        store, cache, Requests.getShard(database, backup.getShardCount()), backup.getPublishedRun())
                .thenApply(image -> new PageReader(image, database, backup))
                .thenCompose(reader -> reader.visitPages(1, page -> visitPage(() -> reader.addBlocks(page))));
    }

    private CompletableFuture<Void> sendStoredPages() {
        return Futures.runConcurrently(
                backup.getPageKeysList(),
                1,
                key -> visitPage(() -> ObjectContent.readPage(store, key)),
                store.getEventLoop());
    }

    private CompletableFuture<Void> visitPage(Supplier<CompletableFuture<BackupPage>> reader) {
        int index = visitedPageCount++;
        if (index < nextPageIndex) {
            progress.recordReuse();
            return completedFuture(null);
        }
        return reader.get()
                .thenCompose(page -> sendPage(encodeCopyPage(index, page)).thenRun(() -> {
                    if (progress.isReplay()) {
                        progress.recordReuse();
                    } else {
                        progress.recordCopy(page.getSerializedSize());
                    }
                }));
    }

    /** Repeats {@code page} while the leader is still deleting the entries of the dropped database. */
    private CompletableFuture<Void> sendPage(RestorePage page) {
        EventLoop eventLoop = store.getEventLoop();
        long startNanos = store.getEnvironment().nanoTime();
        return Futures.repeatWhile(
                () -> destination
                        .sender()
                        .sendPage(getDestinationName(), page)
                        .thenComposeAsync(
                                nextIndex -> {
                                    nextPageIndex = nextIndex;
                                    if (nextIndex == DatabaseImport.COMPLETE_PAGE_INDEX) {
                                        progress.recordReplay();
                                    } else if (nextIndex > 0) {
                                        progress.recordEffect();
                                    }
                                    checkState(
                                            nextIndex > page.getIndex()
                                                    || store.getEnvironment().nanoTime() - startNanos
                                                            < PURGE_TIMEOUT.toNanos(),
                                            "The leader has not purged the dropped database '%s' from its index within %s s; check its log, and run the restore again",
                                            getDestinationName(),
                                            PURGE_TIMEOUT.toSeconds());
                                    return nextIndex > page.getIndex()
                                            ? completedFuture(false)
                                            : CompletableFuture.supplyAsync(
                                                    () -> true, task -> eventLoop.schedule(RELEASE_POLL_NANOS, task));
                                },
                                eventLoop),
                eventLoop);
    }

    String getDestinationName() {
        return Objects.requireNonNullElse(destination.newName(), database);
    }

    private boolean isSourceCluster(String clusterId) {
        if (!clusterId.matches("[0-9a-f]{16}")) {
            return false;
        }
        long id = HexFormat.fromHexDigitsToLong(clusterId);
        // A backup from before the upgrade has the id that the store was created with.
        boolean hasLaterId = backup.hasClusterId()
                && backup.getClusterId() != store.getFormat().clusterId();
        return hasLaterId ? id == backup.getClusterId() : StoreAdmission.isIdOfUpgradedStore(id, store.getFormat());
    }

    /** Only the last page is empty. */
    private RestorePage encodeCopyPage(int index, BackupPage page) {
        RestorePage.Builder request = encodePage(
                        page,
                        encodeBlocks(
                                page.getEntriesList().stream()
                                        .filter(DatabaseExport::isBlock)
                                        .toList(),
                                page.getBlocksList()))
                .setIndex(index);
        long backupId = Hashing.xxh3_64()
                        .hashStream()
                        .putLong(store.getFormat().clusterId())
                        .putLong(backup.getStartTimeMs())
                        .putString(backup.getDatabase())
                        .putString(database)
                        .getAsLong()
                + (backup.getDatabase().isEmpty() ? PAGING_VERSION : 0);
        if (isUpdate) {
            request.getUpdateBuilder().setKind(UpdateStep.Kind.COPY);
        }
        // An update does not resume a plain restore, which has not recorded the policy.
        return request.setBackupId(isUpdate ? ~backupId : backupId)
                .setIsLast(request.getEntries().isEmpty())
                .build();
    }

    RestorePage.Builder encodePage(BackupPage page, List<NewBlock> blocks) {
        ByteString entries = page.toBuilder().clearBlocks().build().toByteString();
        boolean keepsName = getDestinationName().equals(database);
        return RestorePage.newBuilder()
                .setIsOwnBackup(keepsName && isSourceCluster(destination.clusterId()))
                .setSourceDatabase(keepsName ? "" : database)
                .setBackupTimeMs(backup.getStartTimeMs())
                .setEntries(entries)
                .setEntriesChecksum(ObjectFormat.computeChecksum(entries))
                .addChanges(TableChange.newBuilder().setTable("blocks").addAllAddedBlocks(blocks));
    }

    /** {@code data} has the stored bytes for each of the block entries {@code entries}. */
    static List<NewBlock> encodeBlocks(List<BackupPage.Entry> entries, List<ByteString> data) {
        return IntStream.range(0, entries.size())
                .mapToObj(index -> {
                    BlockDescriptor block =
                            DatabaseExport.decodeBlock(entries.get(index)).getBlock();
                    return NewBlock.newBuilder()
                            .setData(data.get(index))
                            .setContentHash(block.getContentHash())
                            .setUncompressedSize(block.getUncompressedSize())
                            .build();
                })
                .toList();
    }
}
