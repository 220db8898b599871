package io.varve.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeReaderTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 30})
    void returnsEachEntryOnceDespiteGapsDuplicatesAndEntriesBeyondTheLastStart(int rangeCount) {
        List<Long> entries = List.of(0L, 1L, 2L, 3L, 3L, 4L, 17L, 18L, 20L, 21L, 1000L);

        assertThat(readRanges(rangeCount, start -> entries.stream().filter(entry -> entry >= start)))
                .isEqualTo(entries);
    }

    @Test
    void throwsTheExceptionOfARange() {
        RuntimeException failure = new IllegalStateException();

        assertThatThrownBy(() -> readRanges(3, start -> {
                    if (start == 3) {
                        throw failure;
                    }
                    return Stream.of(start);
                }))
                .isSameAs(failure);
    }

    private static List<Long> readRanges(int rangeCount, LongFunction<Stream<Long>> listing) {
        long[] startKeys =
                LongStream.range(0, rangeCount).map(index -> 3 * index).toArray();
        return ImmutableList.copyOf(new RangeReader<>(startKeys, listing, entry -> entry, ForkJoinPool.commonPool()));
    }
}
