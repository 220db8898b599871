package io.varve.bench.run;

import io.varve.bench.report.Report;
import io.varve.engine.format.IndexManifest;
import io.varve.engine.format.SectionLayout;
import io.varve.engine.format.StoredRun;
import io.varve.engine.format.StoredSection;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes the indexes that the roots in a store name. */
public final class IndexStatistics {
    /** The code in varve/format/storage-format.md. */
    private static final int IDEMPOTENCY_KEYS_FAMILY = 9;

    private IndexStatistics() {}

    /** {@code max_run_count} is the most sorted runs in one family of one shard. It grows if merges fall behind. */
    public static Report measureIndexes(ObjectStore store) {
        List<IndexManifest> manifests = readManifests(store);
        List<StoredSection> sections = manifests.stream()
                .flatMap(manifest -> manifest.getRunsList().stream())
                .flatMap(run -> run.getSectionsList().stream())
                .toList();
        long footerBytes =
                sections.stream().mapToLong(IndexStatistics::measureFooterBytes).sum();
        long pageBytes = sections.stream()
                .mapToLong(section -> section.getLayout().getPagesSize())
                .sum();
        return new Report()
                .put(
                        "max_run_count",
                        manifests.stream()
                                .mapToLong(IndexStatistics::findMaxRunCount)
                                .max()
                                .orElse(0))
                .put("index_mib", (pageBytes + footerBytes) / 0x1p20)
                .put("index_footer_mib", footerBytes / 0x1p20)
                .put(
                        "max_root_kib",
                        manifests.stream()
                                        .mapToInt(IndexManifest::getSerializedSize)
                                        .max()
                                        .orElse(0)
                                / 1024.0);
    }

    /** Returns the size of the idempotency keys' footers, which hold their filters and are what a node caches of them. */
    public static long measureKeyFilterBytes(ObjectStore store) {
        return readManifests(store).stream()
                .flatMap(manifest -> manifest.getRunsList().stream())
                .filter(run -> run.getFamily() == IDEMPOTENCY_KEYS_FAMILY)
                .flatMap(run -> run.getSectionsList().stream())
                .mapToLong(IndexStatistics::measureFooterBytes)
                .sum();
    }

    /** Includes the parts of a filter that follow the footer. */
    private static long measureFooterBytes(StoredSection section) {
        SectionLayout layout = section.getLayout();
        return layout.getFooterSize() + (long) layout.getFilterPartSize() * layout.getFilterPartChecksumsCount();
    }

    private static long findMaxRunCount(IndexManifest manifest) {
        return manifest.getRunsList().stream()
                .collect(Collectors.groupingBy(StoredRun::getFamily, Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private static List<IndexManifest> readManifests(ObjectStore store) {
        try (SystemEnvironment environment = new SystemEnvironment("bench-index", 1, 1)) {
            ClusterIdentity identity =
                    ClusterIdentity.read(store, environment).join().orElseThrow();
            try (StoreClient client = new StoreClient(store, identity.format(), environment)) {
                return CompletableFuture.completedFuture(identity.shardCount())
                        .thenComposeAsync(
                                shardCount -> Futures.collectResults(IntStream.range(0, shardCount)
                                        .mapToObj(shard -> new ShardLog(client, shard)
                                                .readRoot()
                                                .thenApply(Root::manifest))
                                        .toList()),
                                client.getEventLoop())
                        .join();
            }
        }
    }
}
