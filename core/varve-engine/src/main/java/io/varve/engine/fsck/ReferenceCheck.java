package io.varve.engine.fsck;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockObject;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.Relocations;
import io.varve.engine.catalog.Blocks;
import io.varve.engine.catalog.Branches;
import io.varve.engine.catalog.DeletionVectors;
import io.varve.engine.catalog.LatestTables;
import io.varve.engine.catalog.PreparedCommits;
import io.varve.engine.catalog.SharedBlocks;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.log.SlotCopies;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.Keys;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.transaction.Journals;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads every index entry of a shard and every object that one refers to. A failed read is damage only if a state read
 * afterwards still has the reference: otherwise a leader has reclaimed the object meanwhile.
 */
final class ReferenceCheck {
    private static final int FOOTER_SUFFIX_BYTES = 16 << 10;
    private static final int PARALLEL_READ_COUNT = 64;

    /** Reading these bytes costs less than another request. */
    private static final int MAX_SMALL_GAP_BYTES = 16 << 10;

    private static final Comparator<Reference> READ_ORDER = Comparator.comparing(
            Reference::readLocation,
            Comparator.comparing(BlockLocation::getObject).thenComparingLong(BlockLocation::getOffset));

    private final ShardScanner scanner;
    private final StoreClient store;
    private final ReportBuilder report;
    private final TableCheck tableCheck;

    /** The registered blocks minus the references to blocks. */
    private long unreferencedBlockCount;

    /** A block with its current location, and the one to read, which differs until it is flushed. {@code owner} names its database, and its table or transaction. */
    private record Reference(
            LocatedBlock block,
            BlockLocation readLocation,
            boolean isRegistered,
            String owner,
            ByteString tableMetadata) {}

    ReferenceCheck(ShardScanner scanner, ReportBuilder report, TableCheck tableCheck) {
        this.tableCheck = tableCheck;
        this.scanner = scanner;
        this.store = scanner.getStore();
        this.report = report;
    }

    CompletableFuture<Void> checkFamilies() {
        CompletableFuture<Void> liveBlockScan = checkFamily(Family.BLOCKS);
        List<CompletableFuture<Void>> scans = Arrays.stream(Family.values())
                .map(family -> switch (family) {
                    case BLOCKS -> liveBlockScan;
                    // A later snapshot can have a block here that the scan of live blocks had not reached.
                    case REMOVED_BLOCKS ->
                        liveBlockScan.exceptionally(error -> null).thenCompose(ignored -> checkFamily(family));
                    default -> checkFamily(family);
                })
                .toList();
        return Futures.collectResults(scans.stream().map(report::catchDamage).toList())
                .thenRun(() -> {
                    if (unreferencedBlockCount > 0
                            && scanner.isSingleSnapshot()
                            && scans.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
                        report.addFinding(
                                FsckReport.Kind.ORPHAN,
                                scanner.getKey(""),
                                unreferencedBlockCount + " registered blocks have no reference");
                    }
                });
    }

    private CompletableFuture<Void> checkFamily(Family family) {
        return switch (family) {
            case OBJECTS -> checkEntries(family, this::checkObject);
            case TABLE_HEADS -> checkEntries(family, this::checkTable);
            case SEALS -> checkEntries(family, this::checkSeal);
            case SHARED_BLOCKS -> checkEntries(family, this::countSharedBlock);
            case BRANCHES -> checkEntries(family, this::checkBranch);
            case DELETION_VECTORS -> checkEntries(family, this::checkDeletionVector);
            default ->
                scanner.scanFamily(
                        family,
                        value -> value.size()
                                + decodeBlocks(family, value).stream()
                                        .mapToLong(block -> block.getLocation().getSize())
                                        .sum(),
                        entries -> checkBlocks(
                                family,
                                entries.stream()
                                        .filter(entry -> !decodeBlocks(family, entry.value())
                                                .isEmpty())
                                        .map(ShardScanner.Entry::key)
                                        .toList()));
        };
    }

    private static List<LocatedBlock> decodeBlocks(Family family, ByteString value) {
        return switch (family) {
            case BLOCKS, REMOVED_BLOCKS -> List.of(Blocks.decodeBlock(family, value));
            case JOURNALS -> Journals.decodeBlocks(value);
            default -> List.of();
        };
    }

    private CompletableFuture<Void> checkEntries(
            Family family, Function<ShardScanner.Entry, CompletableFuture<Void>> check) {
        return scanner.scanFamily(family, ByteString::size, entries -> runChecks(entries, check));
    }

    private CompletableFuture<?> checkBlocks(Family family, List<ByteString> keys) {
        return scanner.readSnapshot(view -> {
                    view.prefetch(keys.stream()
                            .<Runnable>map(key -> () -> findReferences(view, family, key))
                            .toList());
                    return keys.stream()
                            .flatMap(key -> findReferences(view, family, key).stream())
                            .toList();
                })
                .thenCompose(references -> runChecks(groupNeighbors(references), this::checkNeighbors));
    }

    private <T> CompletableFuture<Void> runChecks(List<T> items, Function<T, CompletableFuture<Void>> check) {
        return Futures.runConcurrently(items, PARALLEL_READ_COUNT, check, store.getEventLoop());
    }

    /** Groups the blocks that share a read. A pack interleaves the blocks of its databases, so they are sorted first. */
    private static List<List<Reference>> groupNeighbors(List<Reference> references) {
        List<List<Reference>> groups = new ArrayList<>();
        BlockLocation previous = BlockLocation.getDefaultInstance();
        for (Reference reference : ImmutableList.sortedCopyOf(READ_ORDER, references)) {
            BlockLocation location = reference.readLocation();
            long gapBytes = location.getOffset() - previous.getOffset() - previous.getSize();
            if (groups.isEmpty()
                    || !location.getObject().equals(previous.getObject())
                    || gapBytes < 0
                    || gapBytes > Math.max(location.getSize(), MAX_SMALL_GAP_BYTES)) {
                groups.add(new ArrayList<>());
            }
            groups.get(groups.size() - 1).add(reference);
            previous = location;
        }
        return groups;
    }

    private CompletableFuture<Void> checkNeighbors(List<Reference> references) {
        unreferencedBlockCount -= references.size();
        if (!references.stream().allMatch(Reference::isRegistered)) {
            return runChecks(references, this::checkBlock);
        }
        return ReportBuilder.findDamage(verifyBlocks(references)).thenCompose(damage -> {
            if (damage.isPresent()) {
                return runChecks(references, this::checkBlock);
            }
            report.blockCount += references.size();
            return CompletableFuture.completedFuture(null);
        });
    }

    private CompletableFuture<Void> verifyBlocks(List<Reference> references) {
        BlockLocation first = references.get(0).readLocation();
        BlockLocation last = references.get(references.size() - 1).readLocation();
        String key = scanner.getKey(first.getObject());
        ByteRange range = new ByteRange.Slice(
                first.getOffset(), Math.toIntExact(last.getOffset() + last.getSize() - first.getOffset()));
        return SlotCopies.readRange(
                        store,
                        key,
                        range,
                        Priority.BACKGROUND,
                        (copyKey, bytes) -> references.stream()
                                .map(reference -> extractBlock(copyKey, bytes, first.getOffset(), reference))
                                .toList())
                .thenApplyAsync(
                        blocks -> IntStream.range(0, blocks.size())
                                .mapToObj(index -> findInvalidContent(references.get(index), blocks.get(index)))
                                .flatMap(Optional::stream)
                                .toList(),
                        store.getEnvironment().getBackgroundExecutor())
                .whenCompleteAsync((ignored, error) -> {}, store.getEventLoop())
                .thenAccept(findings -> findings.forEach(
                        finding -> report.addFinding(finding.kind(), finding.key(), finding.detail())));
    }

    /** A segment is trimmed only after its blocks are flushed (S5), so reading it before the pack cannot miss both. */
    private CompletableFuture<Void> verifyBlock(Reference reference) {
        BlockLocation location = reference.block().getLocation();
        return verifyBlocks(List.of(reference))
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                                && !location.equals(reference.readLocation())
                        ? verifyBlock(new Reference(
                                reference.block(), location, true, reference.owner(), reference.tableMetadata()))
                        : CompletableFuture.failedFuture(error));
    }

    private boolean isUnflushed(String name) {
        return ShardLayout.parsePackPosition(name).orElse(0L)
                > scanner.getUnflushedBlocks().root().getCheckpoint();
    }

    private static BlockContent extractBlock(String key, ByteBuffer range, long rangeOffset, Reference reference) {
        BlockLocation location = reference.readLocation();
        int offset = (int) Math.min(range.remaining(), location.getOffset() - rangeOffset);
        ByteBuffer bytes =
                range.slice(range.position() + offset, Math.min(location.getSize(), range.remaining() - offset));
        return BlockContent.newBuilder()
                .setBlock(reference.block().getBlock())
                .setData(ObjectFormat.verifyRange(key, bytes, location.getSize(), location.getChecksum()))
                .build();
    }

    private List<Reference> findReferences(IndexView view, Family family, ByteString key) {
        ByteString value = view.get(family, key.toByteArray());
        if (value == null || (family == Family.JOURNALS && !Journals.holdsReferences(view, key.toByteArray()))) {
            return List.of();
        }
        return decodeBlocks(family, value).stream()
                .filter(block -> family != Family.BLOCKS || !PreparedCommits.isUncommitted(view, key.toByteArray()))
                .filter(block -> !scanner.isNewObject(block.getLocation().getObject()))
                .map(block -> Relocations.relocateBlock(view, block))
                .map(block -> new Reference(
                        block,
                        scanner.getUnflushedBlocks().locateBlock(block.getLocation()),
                        Relocations.isRegistered(view, block.getLocation()),
                        family == Family.JOURNALS
                                ? Keys.decodeName(key.toByteArray(), 0) + " (staged)"
                                : LatestTables.describeTable(key.toByteArray()),
                        family == Family.JOURNALS
                                ? ByteString.EMPTY
                                : LatestTables.findMetadata(view, key.toByteArray(), block)))
                .toList();
    }

    private CompletableFuture<Void> checkBlock(Reference reference) {

        BlockLocation location = reference.block().getLocation();
        String key = scanner.getKey(location.getObject());
        if (!reference.isRegistered()) {
            report.missingBlockCount++;
            report.addDamage(new CorruptObjectException(
                    key, "is not registered for the referenced block at offset " + location.getOffset()));
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> read = verifyBlock(reference).thenRun(() -> report.blockCount++);
        return confirmDamage(
                read,
                view -> Relocations.isRegistered(view, location) || scanner.isOpenPack(location.getObject()),
                damage -> {
                    report.addDamage(damage);
                    if (damage instanceof MissingObjectException) {
                        report.missingBlockCount++;
                    } else {
                        report.corruptBlockCount++;
                    }
                });
    }

    /** The checksum of the stored bytes has matched, so the object is not at fault. */
    private Optional<FsckReport.Finding> findInvalidContent(Reference reference, BlockContent block) {
        try {
            tableCheck.checkBlock(
                    reference.tableMetadata(),
                    BlockCodec.decompressBlock(block),
                    block.getBlock().getMetadata());
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.of(new FsckReport.Finding(
                    FsckReport.Kind.INVALID,
                    reference.owner(),
                    "Block %d, added in version %d, is invalid: %s"
                            .formatted(
                                    block.getBlock().getId(), block.getBlock().getAddedVersion(), e.getMessage())));
        }
    }

    private CompletableFuture<Void> checkTable(ShardScanner.Entry entry) {
        byte[] key = entry.key().toByteArray();
        return scanner.readSnapshot(view -> LatestTables.findMetadata(view, key, null))
                .thenAccept(metadata -> {
                    try {
                        tableCheck.checkMetadata(metadata);
                    } catch (IllegalArgumentException e) {
                        report.addFinding(
                                FsckReport.Kind.INVALID,
                                LatestTables.describeTable(key),
                                "The schema is invalid: " + e.getMessage());
                    }
                });
    }

    private CompletableFuture<Void> checkDeletionVector(ShardScanner.Entry entry) {
        byte[] key = entry.key().toByteArray();
        return scanner.readSnapshot(view -> DeletionVectors.findDefect(view, key, entry.value()))
                .thenAccept(defect -> defect.ifPresent(
                        detail -> report.addFinding(FsckReport.Kind.INVALID, LatestTables.describeTable(key), detail)));
    }

    private CompletableFuture<Void> countSharedBlock(ShardScanner.Entry entry) {
        return scanner.readSnapshot(
                        view -> SharedBlocks.isShared(view, entry.key().toByteArray()))
                .thenAccept(isShared -> unreferencedBlockCount += isShared ? 1 : 0);
    }

    private CompletableFuture<Void> checkBranch(ShardScanner.Entry entry) {
        String name = Keys.decodeName(entry.key().toByteArray(), 0);
        return scanner.readSnapshot(view -> Branches.findDefect(view, name))
                .thenAccept(
                        defect -> defect.ifPresent(detail -> report.addFinding(FsckReport.Kind.INVALID, name, detail)));
    }

    private CompletableFuture<Void> checkObject(ShardScanner.Entry entry) {
        String name = Keys.decodeName(entry.key().toByteArray(), 0);
        unreferencedBlockCount += BlockRegistry.countBlocks(entry.value());
        if (isUnflushed(name) || scanner.isNewObject(name)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Footer> read = SlotCopies.readAnyCopy(
                store,
                scanner.getKey(name),
                (source, key) -> source.readFooter(key, FOOTER_SUFFIX_BYTES, Priority.BACKGROUND)
                        .thenApply(stored -> stored.filter(footer -> footer.type() != ObjectType.SEAL)));
        BlockObject object = BlockRegistry.decodeObject(entry.key().toByteArray(), entry.value());
        // Such damage stops backups and erasures, and no block entry leads to it.
        CompletableFuture<?> bodyCheck = object.lacksReleasedChecksums()
                ? read.thenCompose(footer -> SlotCopies.readRange(
                        store,
                        scanner.getKey(name),
                        new ByteRange.Slice(0, object.computeBodySize()),
                        Priority.BACKGROUND,
                        (key, body) -> object.extractBlocks(key, ByteString.copyFrom(body))))
                : read;
        return confirmDamage(
                bodyCheck.thenAccept(ignored -> {}), view -> BlockRegistry.isRegistered(view, name), report::addDamage);
    }

    private CompletableFuture<Void> checkSeal(ShardScanner.Entry entry) {
        return runChecks(
                LogRetention.getSealNames(entry.key().toByteArray(), entry.value()),
                name -> report.catchDamage(verifyFooter(scanner, name)));
    }

    static CompletableFuture<Void> verifyFooter(ShardScanner scanner, String name) {
        String key = scanner.getKey(name);
        return scanner.getStore()
                .readFooter(key, FOOTER_SUFFIX_BYTES, Priority.BACKGROUND)
                .thenAccept(footer -> {
                    if (footer.isEmpty()) {
                        throw new MissingObjectException(key);
                    }
                });
    }

    private CompletableFuture<Void> confirmDamage(
            CompletableFuture<Void> read,
            Function<IndexView, Boolean> isReferenced,
            Consumer<CorruptObjectException> onDamage) {
        return ReportBuilder.findDamage(read)
                .thenCompose(damage -> damage.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : scanner.readLatest(isReferenced).thenAccept(isConfirmed -> {
                            if (isConfirmed) {
                                onDamage.accept(damage.get());
                            }
                        }));
    }
}
