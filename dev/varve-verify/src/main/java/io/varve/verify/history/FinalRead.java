package io.varve.verify.history;

import static io.varve.verify.history.AsyncLoop.continueIfPresent;

import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VersionInfo;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Records the state that a run left behind: every retained manifest and the content of every block in them. */
public final class FinalRead {
    private static final int DATABASE_CONCURRENCY = 16;
    private static final int VERSION_CONCURRENCY = 64;
    private static final int BLOCK_CONCURRENCY = 8;

    private FinalRead() {}

    /** Reads {@code databases}. All workers must have stopped. */
    public static CompletableFuture<Void> readDatabases(VarveClient client, List<String> databases, Recorder recorder) {
        recorder.recordMarker(Marker.Kind.FINAL_READ, "");
        return AsyncLoop.forEach(databases, DATABASE_CONCURRENCY, name -> {
            RecordingReader reader = new RecordingReader(client.getDatabase(name), recorder);
            return continueIfPresent(
                    reader.openSnapshot(null),
                    latest -> CompletableFuture.allOf(
                            reader.listContent(latest),
                            continueIfPresent(
                                    reader.listVersions(0, Long.MAX_VALUE), versions -> readBlocks(reader, versions))));
        });
    }

    private static CompletableFuture<Void> readBlocks(RecordingReader reader, List<VersionInfo> versions) {
        Set<Long> retained = versions.stream().map(VersionInfo::version).collect(Collectors.toSet());
        return AsyncLoop.forEach(
                versions,
                VERSION_CONCURRENCY,
                info -> continueIfPresent(
                        reader.openSnapshot(info.version()),
                        snapshot -> retained.contains(info.version() - 1)
                                        && retained.contains(
                                                info.restoredVersion().orElse(info.version()))
                                ? readAddedBlocks(reader, snapshot, info)
                                : readAllBlocks(reader, snapshot)));
    }

    private static CompletableFuture<Void> readAllBlocks(RecordingReader reader, Snapshot snapshot) {
        return continueIfPresent(
                reader.listContent(snapshot),
                listings -> AsyncLoop.forEach(
                        listings,
                        1,
                        listing -> AsyncLoop.forEach(
                                listing.blocks(),
                                VERSION_CONCURRENCY,
                                block -> reader.readBlock(snapshot, listing.table(), block.getId()))));
    }

    private static CompletableFuture<Void> readAddedBlocks(
            RecordingReader reader, Snapshot snapshot, VersionInfo info) {
        return AsyncLoop.forEach(info.changes(), 1, change -> {
            List<Long> blockIds = LongStream.range(
                            change.firstBlockId(), change.firstBlockId() + change.addedBlockCount())
                    .boxed()
                    .toList();
            return AsyncLoop.forEach(blockIds, BLOCK_CONCURRENCY, id -> reader.readBlock(snapshot, change.table(), id));
        });
    }
}
