package io.varve.engine.fsck;

import io.varve.engine.block.BlockRegistry;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.ShardLayout;
import io.varve.engine.reclaim.DuplicateFinder;
import io.varve.engine.reclaim.LogRetention;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.MissingObjectException;
import io.varve.storage.ListPage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Lists the objects of a shard, and classifies each by a state that was read after the object was listed. */
final class ListingCheck {
    private enum Status {
        NEEDED,
        INDEX_FILE,
        GARBAGE,
        PENDING_UPLOAD,
        ORPHAN
    }

    private final ShardScanner scanner;
    private final ReportBuilder report;

    ListingCheck(ShardScanner scanner, ReportBuilder report) {
        this.scanner = scanner;
        this.report = report;
    }

    CompletableFuture<Void> checkListing() {
        return scanner.getStore()
                .listPages(
                        scanner.getKey(""),
                        page -> scanner.readLatest(view -> classifyPage(view, page))
                                .thenCompose(statuses -> CompletableFuture.allOf(IntStream.range(0, statuses.size())
                                        .mapToObj(index ->
                                                recordObject(page.entries().get(index), statuses.get(index)))
                                        .toArray(CompletableFuture<?>[]::new))));
    }

    private List<Status> classifyPage(IndexView view, ListPage page) {
        List<String> names = page.entries().stream()
                .map(entry -> scanner.getName(entry.key()))
                .toList();
        Set<String> indexFiles = IndexWriter.getFiles(scanner.getRoot().manifest());
        Set<String> duplicates = new DuplicateFinder(scanner.getKey("")).findDuplicates(page);
        view.prefetch(names.stream()
                .<Runnable>map(name -> () -> classifyObject(view, name, indexFiles, duplicates))
                .toList());
        return names.stream()
                .map(name -> classifyObject(view, name, indexFiles, duplicates))
                .toList();
    }

    private Status classifyObject(IndexView view, String name, Set<String> indexFiles, Set<String> duplicates) {
        if (ShardLayout.isTrialName(name)) {
            return Status.GARBAGE;
        }
        if (ShardLayout.parseSlot(name).isPresent()) {
            return LogRetention.isGarbage(view, scanner.getRoot(), name, duplicates.contains(name))
                    ? Status.GARBAGE
                    : Status.NEEDED;
        }
        if (ShardLayout.parseIndexEpoch(name).isPresent()) {
            return indexFiles.contains(name) ? Status.INDEX_FILE : Status.GARBAGE;
        }
        if (ShardLayout.parsePackPosition(name).isPresent()) {
            return BlockRegistry.isReleasedPack(
                            view, name, position -> position < scanner.getRoot().getCheckpoint())
                    ? Status.GARBAGE
                    : Status.NEEDED;
        }
        if (name.equals("root") || BlockRegistry.isRegistered(view, name)) {
            return Status.NEEDED;
        }
        return ShardLayout.parseGeneration(name).orElse(-1L) >= ShardCounter.UPLOAD_HORIZON.get(view)
                ? Status.PENDING_UPLOAD
                : Status.ORPHAN;
    }

    private CompletableFuture<Void> recordObject(ListPage.Entry object, Status status) {
        report.objectCount++;
        report.objectBytes += object.size();
        switch (status) {
            case NEEDED -> {}
            case GARBAGE -> report.garbageObjectCount++;
            case PENDING_UPLOAD -> report.pendingUploadCount++;
            case ORPHAN ->
                report.addFinding(FsckReport.Kind.ORPHAN, object.key(), object.size() + " bytes have no reference");
            case INDEX_FILE -> {
                // The scans have read the pages but not the trailer. A listed file that is gone now was replaced.
                return ReportBuilder.findDamage(ReferenceCheck.verifyFooter(scanner, scanner.getName(object.key())))
                        .thenAccept(damage -> damage.filter(error -> !(error instanceof MissingObjectException))
                                .ifPresent(report::addDamage));
            }
        }
        return CompletableFuture.completedFuture(null);
    }
}
