package io.varve.cli.history;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.varve.cli.command.DatabaseReadCommand;
import io.varve.cli.database.BranchCommand;
import io.varve.cli.output.Fields;
import io.varve.client.BranchInfo;
import io.varve.client.Database;
import io.varve.client.Erasure;
import io.varve.client.HoldInfo;
import io.varve.client.NotFoundException;
import io.varve.client.Policy;
import io.varve.client.RetainedVersions;
import io.varve.client.UnavailableException;
import io.varve.client.VarveClient;
import io.varve.protocol.BranchNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erasure",
        description =
                "Shows whether the expired and dropped versions of a database are erased from the object store, or waits until they are. It also names the versions, tags, holds and branches that remain.")
public final class ErasureCommand extends DatabaseReadCommand {
    private static final Duration BLOCKAGE_CHECK_INTERVAL = Duration.ofSeconds(2);

    @Parameters(paramLabel = "DB", description = "The database. It may have been dropped.")
    private String databaseName = "";

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            description =
                    "Waits at most this long, such as 10m, and fails if the erasure is then incomplete. What a retention policy has expired is then erased now, instead of within a day.")
    private @Nullable Duration waitTimeout;

    @Override
    protected void runRead(VarveClient client) throws IOException {
        Database database = getDatabase(client, databaseName);
        Erasure erasure = database.getErasure();
        Optional<RetainedVersions> retained = erasure.getRetainedVersions();
        if (waitTimeout != null) {
            awaitErasure(client, erasure, waitTimeout);
        }
        boolean isComplete = waitTimeout != null || erasure.isComplete();
        List<String> blockingTables = isComplete ? List.of() : erasure.listBlockingTables();
        List<String> blockingBranches = isComplete ? List.of() : erasure.listBlockingBranches();
        printResult(new Fields()
                .add("complete", isComplete)
                .add("blocking_branches", blockingBranches)
                .add("blocking_tables", blockingTables)
                .add(
                        "retained_versions",
                        retained.map(ErasureCommand::formatVersions).orElse(List.of()))
                .addRows(
                        "retained_tags",
                        retained.map(RetainedVersions::tags).orElse(List.of()),
                        tag -> new Fields().add("name", tag.name()).add("version", tag.version()))
                .addRows(
                        "retained_holds",
                        retained.isPresent() ? listHolds(database) : List.of(),
                        HoldCommand::describeHold)
                .addRows(
                        "retained_branches",
                        retained.isPresent() ? listBranches(database) : List.of(),
                        BranchCommand::describeBranch));
        if (!blockingBranches.isEmpty()) {
            getInvocation().printMessage("warning: " + describeBranches(blockingBranches));
        }
        if (!blockingTables.isEmpty()) {
            getInvocation().printMessage("warning: " + describeBlockage(blockingTables));
        }
        retained.filter(RetainedVersions::hasEarlierVersion)
                .ifPresent(versions -> getInvocation()
                        .printMessage(
                                "warning: versions before the latest, %d, are retained and not erased, so rows that were deleted since are still readable. Delete their tags and holds, and run 'varve expire' to erase them"
                                        .formatted(versions.latestVersion())));
    }

    /** Fails at once if a table or a branch blocks the erasure, and only a further expiry or a drop by the caller can end that in time. */
    private void awaitErasure(VarveClient client, Erasure erasure, Duration timeout) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            while (true) {
                Duration remaining = timeout.minus(stopwatch.elapsed());
                boolean isLastCheck = remaining.compareTo(BLOCKAGE_CHECK_INTERVAL) <= 0;
                try {
                    if (erasure.awaitCompletion(isLastCheck ? remaining : BLOCKAGE_CHECK_INTERVAL)) {
                        return;
                    }
                    List<String> branches = erasure.listBlockingBranches();
                    checkState(
                            branches.isEmpty(),
                            "The erasure of database '%s' cannot complete: %s",
                            databaseName,
                            describeBranches(branches));
                    List<String> tables = erasure.listBlockingTables();
                    checkState(
                            tables.isEmpty() || removesMarkedRowsWithin(client, timeout),
                            "The erasure of database '%s' cannot complete: %s",
                            databaseName,
                            describeBlockage(tables));
                } catch (UnavailableException e) {
                    // The erasure continues after an outage.
                    if (isLastCheck || stopwatch.elapsed().compareTo(timeout) >= 0) {
                        throw e;
                    }
                }
                checkState(
                        !isLastCheck,
                        "The erasure of database '%s' is incomplete after %s s, and continues in the background",
                        databaseName,
                        timeout.toSeconds());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted; the erasure continues in the background", e);
        }
    }

    /** A retention policy rewrites a blocking block at once, and expires the versions that have it after one more retention. */
    private boolean removesMarkedRowsWithin(VarveClient client, Duration timeout) {
        try {
            Policy policy =
                    client.getUsage(BranchNames.getDatabase(databaseName)).policy();
            return policy.retention() != null
                    && policy.retention().compareTo(timeout) < 0
                    && !Boolean.FALSE.equals(policy.autoCompaction())
                    && !Boolean.TRUE.equals(policy.readOnly());
        } catch (NotFoundException e) {
            // The drop releases those blocks.
            return true;
        }
    }

    private static List<HoldInfo> listHolds(Database database) {
        try {
            return database.listHolds();
        } catch (NotFoundException e) {
            // It has been dropped since, or has an unfinished restore from a backup.
            return List.of();
        }
    }

    private static List<BranchInfo> listBranches(Database database) {
        try {
            return BranchNames.isBranch(database.getName()) ? List.of() : database.listBranches();
        } catch (NotFoundException e) {
            return List.of();
        }
    }

    private static String describeBranches(List<String> branches) {
        return "the branches %s retain the content of an expired version or of a dropped branch. Remove them with 'varve branch drop'"
                .formatted(branches);
    }

    private static String describeBlockage(List<String> tables) {
        return "retained blocks of the tables %s hold rows that upserts replaced, and that only expired versions show. Run 'varve expire --keep-versions 1', which first rewrites those blocks. Tags, holds and open transactions can still retain them"
                .formatted(tables);
    }

    /** Returns single versions, and then a range such as {@code 7-9}. */
    private static List<String> formatVersions(RetainedVersions versions) {
        List<String> ranges = new ArrayList<>(Lists.transform(versions.listVersionsBelowHorizon(), String::valueOf));
        ranges.add(versions.horizon()
                + (versions.horizon() < versions.latestVersion() ? "-" + versions.latestVersion() : ""));
        return ranges;
    }
}
