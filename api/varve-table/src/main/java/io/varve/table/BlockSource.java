package io.varve.table;

import io.varve.client.BlockInfo;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The content of one block, which stays compressed except just before and during a read. Thread-safe. */
final class BlockSource {
    private final BlockInfo info;
    private final CompletableFuture<FetchedContent> stored;
    private final AtomicReference<@Nullable CompletableFuture<Optional<DecodedBlock>>> prefetched =
            new AtomicReference<>();

    BlockSource(BlockInfo info, CompletableFuture<FetchedContent> stored) {
        this.info = info;
        this.stored = stored;
    }

    BlockInfo getInfo() {
        return info;
    }

    /** Prepares the next {@link #openContent} on another thread, for a read without the rows that {@code findOmittedRows} returns. */
    void decodeAhead(Function<FetchedContent, BitSet> findOmittedRows) {
        prefetched.set(stored.thenApplyAsync(
                fetched -> fetched.mayMatchFilter()
                        ? Optional.of(new DecodedBlock(fetched).decodeColumns(findOmittedRows.apply(fetched)))
                        : Optional.empty(),
                ForkJoinPool.commonPool()));
    }

    /** Waits for the stored bytes. The result is empty after a failure, which {@link #openContent} reports. */
    Optional<FetchedContent> awaitFetch() {
        return stored.handle((content, error) -> Optional.ofNullable(content)).join();
    }

    /** The caller closes the result. */
    DecodedBlock openContent() {
        CompletableFuture<Optional<DecodedBlock>> content = prefetched.getAndSet(null);
        try {
            return (content == null ? Optional.<DecodedBlock>empty() : content.join())
                    .orElseGet(() -> new DecodedBlock(stored.join()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
