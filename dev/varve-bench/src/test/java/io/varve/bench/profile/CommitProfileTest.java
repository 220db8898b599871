package io.varve.bench.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.varve.bench.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitProfileTest {
    @TempDir
    Path directory;

    @Test
    void mergedProfileTellsTheStagesOfTheTypicalAndOfTheSlowestCommits() throws IOException {
        CommitProfile fast = new CommitProfile();
        for (int count = 0; count < 990; count++) {
            fast.addCommit(createCommit(0, CommitStage.STORE_WRITE, 30_000));
        }
        CommitProfile slow = new CommitProfile();
        for (int count = 0; count < 10; count++) {
            slow.addCommit(createCommit(0, CommitStage.NETWORK, 500_000));
            slow.addCommit(createCommit(-1, CommitStage.CLIENT_QUEUE, 9_000_000));
            slow.addCommit(createCommit(1, CommitStage.CLIENT_QUEUE, 9_000_000));
        }

        fast.addProfile(CommitProfile.readFile(writeProfile(slow)));

        List<Report> stages = fast.toReport().getReports("commit_stages");
        assertThat(stages.stream().filter(row -> row.getNumber("mean_ms") > 0).map(Report::toJson))
                .containsExactly(
                        "{\"stage\":\"network\",\"typical_ms\":0.0,\"slowest_percent_ms\":500.0,\"mean_ms\":5.0}",
                        "{\"stage\":\"store_write\",\"typical_ms\":30.0,\"slowest_percent_ms\":0.0,\"mean_ms\":29.7}",
                        "{\"stage\":\"total\",\"typical_ms\":30.0,\"slowest_percent_ms\":500.0,\"mean_ms\":34.7}");
        assertThat(fast.sumWindow().computeMillis(99.5)).isCloseTo(500, withinPercentage(2.2));
        assertThat(fast.getSeconds()).containsOnlyKeys(-1, 0, 1);
        assertThat(fast.getSeconds().get(1).toReport().getText("longest_stages_mean_ms"))
                .startsWith("client_queue 9000,");
    }

    @Test
    void failedCommitIsInfinitelySlowAndCountedByItsError() {
        CommitProfile profile = new CommitProfile();
        profile.addCommit(createCommit(0, CommitStage.STORE_WRITE, 30_000));
        profile.addCommit(new CommitProfile.Commit(0, true, false, "leader", -1, null, List.of("error unanswered")));

        assertThat(profile.sumWindow().toReport().toJson()).contains("\"error_count\":1", "\"p99_ms\":3600000");
        assertThat(profile.toReport().toJson()).contains("{\"event\":\"error unanswered\",\"count\":1}");
    }

    @Test
    void profileOfOneOf300HostsIsSmall() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        CommitProfile profile = new CommitProfile();
        for (int index = 0; index < 330 * 133; index++) {
            long[] stages = LongStream.generate(() -> (long) (5000 * Math.exp(random.nextGaussian())))
                    .limit(CommitStage.values().length)
                    .toArray();
            profile.addCommit(new CommitProfile.Commit(
                    index / 133 - 30,
                    index >= 30 * 133,
                    index % 20 == 0,
                    "10.0.1." + random.nextInt(100) + ":7400",
                    LongStream.of(stages).sum(),
                    stages,
                    List.of()));
        }

        assertThat(Files.size(writeProfile(profile))).isLessThan(30_000);
        assertThat(CommitProfile.readFile(writeProfile(profile)).toReport().toJson())
                .isEqualTo(profile.toReport().toJson());
    }

    private Path writeProfile(CommitProfile profile) throws IOException {
        Path file = directory.resolve("worker" + CommitProfile.FILE_SUFFIX);
        profile.writeFile(file);
        return file;
    }

    /** The window is second 0. */
    private static CommitProfile.Commit createCommit(int second, CommitStage onlyStage, long micros) {
        long[] stages = Arrays.stream(CommitStage.values())
                .mapToLong(stage -> stage == onlyStage ? micros : 0)
                .toArray();
        return new CommitProfile.Commit(second, second == 0, false, "leader", micros, stages, List.of());
    }
}
