package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.cli.command.ConfirmationOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.output.Fields;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.RejectedException;
import io.varve.client.UnavailableException;
import io.varve.client.VarveException;
import io.varve.client.VersionInfo;
import io.varve.protocol.v1.FailureCode;
import io.varve.table.MarkedRows;
import io.varve.table.TableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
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
                "Removes old versions permanently and frees their blocks. The latest version, tagged versions and those that open transactions can read remain. It first rewrites the blocks that hold rows which upserts replaced, in a new version.")
public final class ExpireCommand extends MutationCommand {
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
        ExpiryRule baseRule = createRule();
        Long countedVersion =
                isDryRun() || job.beginRun().isPresent() ? observedVersion : applyMarks(requireNonNull(plainDatabase));
        ExpiryRule rule = countedVersion == null ? baseRule : baseRule.withObservedVersion(countedVersion);
        return confirmation.runConfirmed(
                job,
                () -> database.estimateExpiry(rule),
                confirmed -> new Fields()
                        .add(
                                "horizon",
                                database.expireVersions(
                                        confirmed.map(rule::limitTo).orElse(rule))));
    }

    /**
     * Removes marked rows from their blocks, and returns the version from which the expiry counts. A failure does not stop the expiry, which
     * may be what frees the quota for that rewrite.
     */
    private @Nullable Long applyMarks(Database database) {
        try {
            OptionalLong version = MarkedRows.removeAllRows(database, "Remove marked rows before an expiry");
            if (version.isPresent()
                    && (observedVersion == null || hasSameRows(database, observedVersion, version.getAsLong()))) {
                return version.getAsLong();
            }
        } catch (UnavailableException e) {
            throw e;
        } catch (VarveException | TableException e) {
            if (!(e instanceof RejectedException refusal && refusal.getCode() == FailureCode.DATABASE_NOT_FOUND)) {
                getInvocation()
                        .printMessage(
                                "warning: rows that upserts replaced may remain in their blocks, and then block the erasure until the next expiry: "
                                        + e.getMessage());
            }
        }
        return observedVersion;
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
