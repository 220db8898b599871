package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;

import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.KeyFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a {@link KeyFilter} on the bounds of a block, or on its rows. Where it lacks keys, any row may match. */
sealed interface KeyMatcher {
    KeyMatcher ALL_ROWS = new Terms(false, List.of());

    static KeyMatcher ofFilter(KeyFilter filter) {
        if (filter.getStoredName().isEmpty()) {
            return new Terms(
                    filter.getIsUnion(),
                    filter.getTermsList().stream().map(KeyMatcher::ofFilter).toList());
        }
        return new Ranges(
                filter.getStoredName(),
                filter.getRangesList().stream()
                        .map(range -> range.getLower().toByteArray())
                        .toList(),
                filter.getRangesList().stream()
                        .map(range -> range.getUpper().toByteArray())
                        .toList());
    }

    boolean mayMatch(BlockStatistics block);

    /** Returns whether the bounds of {@code block} leave no key to exclude, so that {@link #matchRows} could omit only nulls. */
    boolean coversBounds(BlockStatistics block);

    /** Returns the indexes of the stored rows that may match. {@code block} needs only the columns of {@link #listStoredNames}. */
    BitSet matchRows(DecodedBlock block);

    /** Returns whether the filter selects single keys, which a block often lacks although its bounds enclose them. */
    boolean isSelective();

    Stream<String> listStoredNames();

    private static BitSet selectAllRows(DecodedBlock block) {
        BitSet rows = new BitSet();
        rows.set(0, block.getRowCount());
        return rows;
    }

    /** A union or an intersection. */
    record Terms(boolean isUnion, List<KeyMatcher> terms) implements KeyMatcher {
        @Override
        public boolean mayMatch(BlockStatistics block) {
            WorkMeter.recordWork(64L * terms.size());
            return isUnion
                    ? terms.stream().anyMatch(term -> term.mayMatch(block))
                    : terms.stream().allMatch(term -> term.mayMatch(block));
        }

        @Override
        public boolean coversBounds(BlockStatistics block) {
            return isUnion
                    ? terms.stream().anyMatch(term -> term.coversBounds(block))
                    : terms.stream().allMatch(term -> term.coversBounds(block));
        }

        @Override
        public BitSet matchRows(DecodedBlock block) {
            BitSet rows = isUnion ? new BitSet() : selectAllRows(block);
            for (KeyMatcher term : terms) {
                WorkMeter.recordWork(block.getRowCount());
                if (isUnion) {
                    rows.or(term.matchRows(block));
                } else if (!rows.isEmpty()) {
                    rows.and(term.matchRows(block));
                }
            }
            return rows;
        }

        @Override
        public boolean isSelective() {
            return isUnion
                    ? terms.stream().allMatch(KeyMatcher::isSelective)
                    : terms.stream().anyMatch(KeyMatcher::isSelective);
        }

        @Override
        public Stream<String> listStoredNames() {
            return terms.stream().flatMap(KeyMatcher::listStoredNames);
        }
    }

    /** Ascending, disjoint and inclusive ranges of one stored column. */
    record Ranges(String storedName, List<byte[]> lowerKeys, List<byte[]> upperKeys) implements KeyMatcher {
        @Override
        public boolean mayMatch(BlockStatistics block) {
            List<byte[]> bounds = block.bounds().get(storedName);
            return bounds == null || hasRange(bounds.get(1), bounds.get(0));
        }

        @Override
        public boolean coversBounds(BlockStatistics block) {
            List<byte[]> bounds = block.bounds().get(storedName);
            return bounds != null && hasRange(bounds.get(0), bounds.get(1));
        }

        /** Returns whether a range starts at or before {@code maxLower}, and ends at or after {@code minUpper}. */
        private boolean hasRange(byte[] maxLower, byte[] minUpper) {
            WorkMeter.recordWork(0);
            int index = SortKeys.findFirstIndex(
                    upperKeys.size(), range -> KEY_ORDER.compare(upperKeys.get(range), minUpper) >= 0);
            return index < lowerKeys.size() && KEY_ORDER.compare(lowerKeys.get(index), maxLower) <= 0;
        }

        @Override
        public BitSet matchRows(DecodedBlock block) {
            ArrowArray array = block.getArray(storedName);
            if (array == null) {
                return selectAllRows(block);
            }
            ArrayValidator.checkBuffers(array);
            IntPredicate matches = SortKeys.createRangeTest(array, lowerKeys, upperKeys);
            if (matches == null) {
                return selectAllRows(block);
            }
            WorkMeter.recordWork(16L * array.length());
            long[] words = new long[array.length() / Long.SIZE + 1];
            for (int row = 0; row < array.length(); row++) {
                if (!array.isNull(row) && matches.test(row)) {
                    words[row / Long.SIZE] |= 1L << row;
                }
            }
            return BitSet.valueOf(words);
        }

        @Override
        public boolean isSelective() {
            int start = !upperKeys.isEmpty()
                            && Arrays.equals(
                                    upperKeys.get(0), UuidKeys.getTextRange().get(1))
                    ? 1
                    : 0;
            return IntStream.range(start, lowerKeys.size())
                    .allMatch(index -> Arrays.equals(lowerKeys.get(index), upperKeys.get(index)));
        }

        @Override
        public Stream<String> listStoredNames() {
            return Stream.of(storedName);
        }
    }
}
