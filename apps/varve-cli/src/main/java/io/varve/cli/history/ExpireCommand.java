package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.ReleaseEstimate;
import io.varve.client.UnavailableException;
import io.varve.client.VarveException;
import io.varve.client.VersionInfo;
import io.varve.protocol.v1.FailureCode;
import io.varve.table.MarkedRows;
import io.varve.table.TableException;
import java.io.IOException;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "expire",
        description =
                "Removes old versions permanently and frees their blocks. The latest version, tagged versions and those that open transactions can read remain. If any version expires, it also rewrites the blocks that hold rows which upserts replaced, in a new version.")
public final class ExpireCommand extends MutationCommand {
    /** The latest version, and the number of its blocks with marked rows. */
    private record MarkSurvey(long version, long importId, long blockCount) {}

    @Parameters(paramLabel = "DB", description = "The database.")
    private String databaseName = "";

    @Option(names = "--before-version", paramLabel = "N", description = "Expires the versions below N.")
    private @Nullable Long beforeVersion;

    @Option(names = "--keep-versions", paramLabel = "N", description = "Expires all but the newest N versions.")
    private @Nullable Long keptVersionCount;

    @Option(
            names = "--older-than",
            paramLabel = "DURATION",
            description = "Expires the versions that were replaced at least this long ago, such as 30d.")
    private @Nullable Duration minAge;

    @Option(
            names = "--observed-version",
            paramLabel = "N",
            description =
                    "The latest version that you saw. The expiry counts from it and keeps it, and fails if the name has another database by now.")
    private @Nullable Long observedVersion;

    @Mixin
    private ConfirmationOptions confirmation = new ConfirmationOptions();

    /** The handle of a job can apply only that job's mutation. */
    private @Nullable Database plainDatabase;

    @Override
    protected String getDatabaseName() {
        return databaseName;
    }

    @Override
    protected boolean isDryRun() {
        return confirmation.isDryRun();
    }

    @Override
    protected Fields runJobs(Database database) throws IOException {
        plainDatabase = database;
        return super.runJobs(database);
    }

    @Override
    protected Fields runMutation(Job job) throws IOException {
        checkArgument(
                Stream.of(beforeVersion, keptVersionCount, minAge)
                                .filter(Objects::nonNull)
                                .count()
                        == 1,
                "Exactly one of --before-version, --keep-versions and --older-than is required");
        confirmation.requireConfirmation();
        Database database = job.getDatabase();
        boolean isReplay = !isDryRun() && job.beginRun().isPresent();
        Optional<MarkSurvey> survey = isReplay ? Optional.empty() : surveyMarks();
        ExpiryRule rule = Optional.ofNullable(observedVersion)
                .map(createRule()::withObservedVersion)
                .or(() -> survey.map(seen -> createRule().withObservedVersion(seen.version(), seen.importId())))
                .orElseGet(this::createRule);
        if (survey.isPresent() && survey.get().blockCount() > 0) {
            ReleaseEstimate estimate = database.estimateExpiry(rule);
            boolean expiresRewrittenVersion = keepsOnlyLatestVersion()
                    && estimate.horizon() == survey.get().version();
            if (expiresRewrittenVersion || estimate.versionCount() > 0) {
                return runWithRewrite(job, rule, estimate, survey.get(), expiresRewrittenVersion);
            }
        }
        return addRewriteCount(
                confirmation.runConfirmed(
                        job,
                        () -> database.estimateExpiry(rule),
                        confirmed ->
                                expireVersions(job, confirmed.map(rule::limitTo).orElse(rule))),
                0);
    }

    /** The rewrite precedes the expiry only if that is to remove the version which it replaces. */
    private Fields runWithRewrite(
            Job job, ExpiryRule rule, ReleaseEstimate estimate, MarkSurvey survey, boolean expiresRewrittenVersion)
            throws IOException {
        Fields result = confirmation.runConfirmed(
                job,
                () -> expiresRewrittenVersion ? addRewriteVersions(estimate, survey) : estimate,
                ", and rewrite %d blocks with marked rows in a new version".formatted(survey.blockCount()),
                confirmed -> {
                    if (!expiresRewrittenVersion) {
                        Fields expiry = expireVersions(job, rule.limitTo(estimate));
                        removeMarkedRows();
                        return expiry;
                    }
                    // This expires nothing, but is refused whenever the real expiry would be, as without the
                    // permission.
                    getPlainDatabase()
                            .expireVersions(ExpiryRule.beforeVersion(0)
                                    .withObservedVersion(survey.version(), survey.importId()));
                    getInvocation().recordEffect();
                    long version = removeMarkedRows().orElse(survey.version());
                    // A prompt has not shown the versions that others have committed since.
                    boolean isAnnounced =
                            confirmed.isEmpty() || hasSameRows(getPlainDatabase(), survey.version(), version);
                    return expireVersions(
                            job, isAnnounced ? rule.withObservedVersion(version) : rule.limitTo(estimate));
                });
        return addRewriteCount(result, survey.blockCount());
    }

    private Fields addRewriteCount(Fields result, long blockCount) {
        return isDryRun() ? result.add("rewritten_block_count", blockCount) : result;
    }

    private static Fields expireVersions(Job job, ExpiryRule rule) {
        return new Fields().add("horizon", job.getDatabase().expireVersions(rule));
    }

    private boolean keepsOnlyLatestVersion() {
        return observedVersion == null && (Objects.equals(keptVersionCount, 1L) || Duration.ZERO.equals(minAge));
    }

    /** Extends an {@code estimate} that keeps only the surveyed version to the last version of the rewrite. */
    private ReleaseEstimate addRewriteVersions(ReleaseEstimate estimate, MarkSurvey survey) {
        long versionCount = LongMath.divide(survey.blockCount(), MarkedRows.MAX_REWRITTEN_BLOCKS, RoundingMode.CEILING);
        int taggedCount =
                getPlainDatabase().listTags().stream().anyMatch(tag -> tag.version() == survey.version()) ? 1 : 0;
        return new ReleaseEstimate(
                estimate.horizon() + versionCount,
                estimate.versionCount() + versionCount - taggedCount,
                estimate.taggedVersionCount() + taggedCount,
                estimate.blockCount(),
                estimate.storedBytes(),
                estimate.observedVersion(),
                estimate.importId());
    }

    /** Returns nothing if the latest version cannot be read. The expiry then reports its own failure, or may remove the cause. */
    private Optional<MarkSurvey> surveyMarks() {
        try {
            return Optional.of(getPlainDatabase()
                    .readLatestVersion(snapshot -> new MarkSurvey(
                            snapshot.getVersion(), snapshot.getImportId(), MarkedRows.countMarkedBlocks(snapshot))));
        } catch (UnavailableException e) {
            throw e;
        } catch (VarveException | TableException e) {
            if (!(e instanceof RejectedException refusal && refusal.getCode() == FailureCode.DATABASE_NOT_FOUND)) {
                warnOfMarkedRows(e);
            }
            return Optional.empty();
        }
    }

    /** Returns the version without marks. A failure does not stop the expiry, which may be what frees the quota for the rewrite. */
    private OptionalLong removeMarkedRows() {
        try {
            return MarkedRows.removeAllRows(getPlainDatabase(), "Remove marked rows for an expiry");
        } catch (VarveException | TableException e) {
            warnOfMarkedRows(e);
            return OptionalLong.empty();
        }
    }

    private void warnOfMarkedRows(RuntimeException cause) {
        getInvocation()
                .printMessage(
                        "warning: rows that upserts replaced may remain in their blocks, and then block the erasure until the next expiry: "
                                + cause.getMessage());
    }

    private Database getPlainDatabase() {
        return requireNonNull(plainDatabase);
    }

    /** Returns whether only compactions lie between the two versions, so that a caller who saw the first has seen the second. */
    private static boolean hasSameRows(Database database, long firstVersion, long lastVersion) {
        return firstVersion < lastVersion
                && database.listHistory(firstVersion + 1, lastVersion).stream()
                                .takeWhile(version -> !version.changes().isEmpty()
                                        && version.changes().stream().allMatch(VersionInfo.Change::rowsUnchanged))
                                .count()
                        == lastVersion - firstVersion;
    }

    private ExpiryRule createRule() {
        if (beforeVersion != null) {
            checkArgument(beforeVersion >= 0, "--before-version is %s; expected at least 0", beforeVersion);
            return ExpiryRule.beforeVersion(beforeVersion);
        }
        if (keptVersionCount != null) {
            checkArgument(keptVersionCount >= 1, "--keep-versions is %s; expected at least 1", keptVersionCount);
            return ExpiryRule.keepVersions(keptVersionCount);
        }
        return ExpiryRule.olderThan(requireNonNull(minAge));
    }
}
