package io.varve.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists all partitions of a store at once, because a takeover waits for a listing. A page joins one page of each unfinished
 * partition, and its continuation has the position in each.
 */
final class PartitionedListing {
    private record Position(int partitionIndex, @Nullable String continuation) {
        static Position parseText(String text) {
            String[] fields = text.split(":", 2);
            return new Position(
                    Integer.parseInt(fields[0]), fields.length == 2 ? URLDecoder.decode(fields[1], UTF_8) : null);
        }

        String formatText() {
            return partitionIndex + (continuation == null ? "" : ":" + URLEncoder.encode(continuation, UTF_8));
        }
    }

    private PartitionedListing() {}

    /** Fails only if all requests fail. A failed partition stays in the continuation, so that a retry does not repeat the others. */
    static CompletableFuture<ListPage> listPage(
            int partitionCount,
            @Nullable String continuation,
            BiFunction<Integer, @Nullable String, CompletableFuture<ListPage>> listPartition) {
        List<Position> positions = continuation == null
                ? IntStream.range(0, partitionCount)
                        .mapToObj(index -> new Position(index, null))
                        .toList()
                : Arrays.stream(continuation.split(",", -1))
                        .map(Position::parseText)
                        .toList();
        List<CompletableFuture<ListPage>> pages = positions.stream()
                .map(position -> listPartition.apply(position.partitionIndex(), position.continuation()))
                .toList();
        return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
                .handle((ignored, failure) -> pages.stream().allMatch(CompletableFuture::isCompletedExceptionally)
                        ? pages.get(0).join()
                        : joinPages(positions, pages));
    }

    private static ListPage joinPages(List<Position> positions, List<CompletableFuture<ListPage>> pages) {
        List<ListPage.Entry> entries = new ArrayList<>();
        List<Position> nextPositions = new ArrayList<>();
        for (int index = 0; index < pages.size(); index++) {
            if (pages.get(index).isCompletedExceptionally()) {
                nextPositions.add(positions.get(index));
                continue;
            }
            ListPage page = pages.get(index).join();
            entries.addAll(page.entries());
            if (page.continuation() != null) {
                nextPositions.add(new Position(positions.get(index).partitionIndex(), page.continuation()));
            }
        }
        return new ListPage(
                entries,
                nextPositions.isEmpty()
                        ? null
                        : nextPositions.stream().map(Position::formatText).collect(Collectors.joining(",")));
    }
}
