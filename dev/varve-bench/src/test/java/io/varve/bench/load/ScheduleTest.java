package io.varve.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final LoadSpec SPEC = new LoadSpec(
            new Traffic(
                    40_000, 0.1, 12_000, new BlockSizes(BlockSizes.Shape.LOGNORMAL, 2048, 16_384), 0.25, 0.05, true),
            new Window(4_000_000, 24_000_000),
            8,
            1,
            "test",
            1);
    private static final int FIRST_QUIET_INDEX = new DatabaseDistribution(12_000).getFirstQuietIndex();

    @Test
    void followsTheSpecifiedMix() {
        List<LoggedOperation> operations = drawMeasuredOperations(3);
        List<LoggedOperation> commits =
                operations.stream().filter(LoggedOperation::isCommit).toList();
        int[] sizes = commits.stream()
                .mapToInt(LoggedOperation::getNominalBytes)
                .sorted()
                .toArray();

        assertThat(commits.size()).isCloseTo(100_000, withinPercentage(1.5));
        assertThat(operations.size() - commits.size()).isCloseTo(10_000, withinPercentage(5));
        assertThat(commits.stream().filter(LoggedOperation::isKeyed).count()).isCloseTo(25_000, withinPercentage(5));
        assertThat(commits.stream().filter(LoggedOperation::isReplacing).count())
                .isCloseTo(5000, withinPercentage(5));
        assertThat(commits.stream()
                        .filter(commit -> commit.getDatabaseIndex() == 0)
                        .count())
                .isCloseTo(5000, withinPercentage(5));
        assertThat(commits.stream()
                        .filter(commit -> commit.getDatabaseIndex() >= FIRST_QUIET_INDEX)
                        .count())
                .isCloseTo(10_000, withinPercentage(5));
        assertThat(sizes[sizes.length / 2]).isCloseTo(2048, withinPercentage(3));
        assertThat(sizes[sizes.length * 99 / 100]).isCloseTo(16_384, withinPercentage(5));
    }

    @Test
    void drawsExponentialGaps() {
        List<LoggedOperation> operations = drawMeasuredOperations(0);
        double meanGapMicros = 20e6 / operations.size();
        long longGapCount = IntStream.range(1, operations.size())
                .filter(index -> operations.get(index).getScheduledMicros()
                                - operations.get(index - 1).getScheduledMicros()
                        > 2 * meanGapMicros)
                .count();
        assertThat((double) longGapCount / operations.size()).isCloseTo(Math.exp(-2), withinPercentage(4));
    }

    @Test
    void givesEachQuietDatabaseOneWorker() {
        Set<Integer> owned = new HashSet<>();
        for (int worker = 0; worker < SPEC.workerCount(); worker++) {
            drawMeasuredOperations(worker).stream()
                    .map(LoggedOperation::getDatabaseIndex)
                    .filter(index -> index >= FIRST_QUIET_INDEX)
                    .distinct()
                    .forEach(index -> assertThat(owned.add(index)).isTrue());
        }
        assertThat(owned).hasSize(12_000 - FIRST_QUIET_INDEX);
    }

    private static List<LoggedOperation> drawMeasuredOperations(int workerIndex) {
        return Schedule.createLog(SPEC, workerIndex, new SplittableRandom(workerIndex)).stream()
                .filter(operation -> SPEC.window().contains(operation.getScheduledMicros()))
                .toList();
    }
}
