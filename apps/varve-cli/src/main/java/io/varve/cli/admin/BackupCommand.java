package io.varve.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.varve.cli.command.ClusterOptions;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.RejectedException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupCheck;
import io.varve.engine.backup.BackupOptions;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.backup.ClusterRestore;
import io.varve.engine.backup.CopyUpdater;
import io.varve.engine.backup.DatabaseRestore;
import io.varve.engine.identity.StoreAdmission;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.RestorePage;
import io.varve.protocol.v1.RestorePlan;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code varve backup}. */
@Command(
        name = "backup",
        description = "Copies data to another store, and restores it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            BackupCommand.CreateCommand.class,
            BackupCommand.VerifyCommand.class,
            BackupCommand.RestoreCommand.class
        })
public final class BackupCommand {
    private static final int EVENT_LOOP_COUNT = 4;

    abstract static class TransferCommand extends Subcommand {
        final void runTransfer(
                String label, BiFunction<Environment, BackupProgress, CompletableFuture<BackupReport>> transfer)
                throws IOException {
            printResult(describeReport(awaitTransfer(label, transfer)));
        }

        final <T> T awaitTransfer(
                String label, BiFunction<Environment, BackupProgress, CompletableFuture<T>> transfer) {
            try (ProgressBar progressBar = new ProgressBar(getInvocation(), label, ProgressBar.UNKNOWN_TOTAL);
                    SystemEnvironment environment = new SystemEnvironment(
                            "varve-backup",
                            EVENT_LOOP_COUNT,
                            Runtime.getRuntime().availableProcessors())) {
                BackupProgress progress = new BackupProgress(progressBar::addBytes);
                try {
                    return getInvocation()
                            .awaitChange(() -> transfer.apply(environment, progress), progress::mayHaveEffect);
                } catch (CompletionException e) {
                    // An uncertain outcome keeps its exit code, and a refusal of the whole command its error code.
                    Throwable cause = Futures.unwrapCause(e);
                    Throwables.throwIfInstanceOf(cause, UncertainOutcomeException.class);
                    if (!progress.mayHaveEffect()) {
                        Throwables.throwIfInstanceOf(cause, RejectedException.class);
                    }
                    throw new IllegalStateException(label + " did not complete: " + cause.getMessage(), e);
                }
            }
        }

        Fields describeReport(BackupReport report) {
            return new Fields()
                    .add("backup_time", report.backupTime())
                    .add("copied_object_count", report.copiedObjectCount())
                    .add("copied_bytes", report.copiedBytes())
                    .add("reused_object_count", report.reusedObjectCount());
        }
    }

    @Command(
            name = "create",
            description =
                    "Backs up a running cluster or one database. It copies only what the destination lacks, so run it again to resume or update.")
    static final class CreateCommand extends TransferCommand {
        @Option(
                names = "--to",
                required = true,
                paramLabel = "URI",
                description = "An empty store, or one with an earlier backup, which this one replaces.")
        private @Nullable URI backupUri;

        @Option(
                names = "--adopt",
                description =
                        "Replaces a backup that an earlier release made before the store was moved. Never pass it on a copy of the store.")
        private boolean adoptsBackup;

        @Option(
                names = "--without-branches",
                description = "Backs up DB although it has branches, which that backup omits.")
        private boolean omitsBranches;

        @Option(
                names = "--trust-destination",
                description =
                        "Reuses the objects of the earlier backup without reading them. That is much faster, but misses bytes that the destination has corrupted.")
        private boolean trustsDestination;

        @Parameters(arity = "0..1", paramLabel = "DB", description = "Default: the whole cluster.")
        private @Nullable String database;

        @Mixin
        private StoreOptions store = new StoreOptions();

        @Override
        protected void runCommand() throws IOException {
            if (database != null) {
                RequestValidator.validateName("Database name", database);
            }
            URI sourceUri = store.findStoreUri();
            try (ObjectStore source = StoreOptions.openStore(sourceUri);
                    ObjectStore backup = StoreOptions.openStore(requireNonNull(backupUri))) {
                runTransfer(
                        "Backup",
                        (environment, progress) -> Backup.createBackup(
                                source,
                                sourceUri.toString(),
                                new BackupOptions(adoptsBackup, omitsBranches, trustsDestination),
                                backup,
                                Objects.requireNonNullElse(database, ""),
                                environment,
                                progress));
            }
        }
    }

    @Command(
            name = "verify",
            description = "Reads every object of a backup, and fails with the key of a missing or damaged one.")
    static final class VerifyCommand extends TransferCommand {
        @Option(names = "--from", required = true, paramLabel = "URI", description = "The store that holds the backup.")
        private @Nullable URI backupUri;

        @Override
        protected void runCommand() throws IOException {
            try (ObjectStore backup = StoreOptions.openStore(requireNonNull(backupUri))) {
                runTransfer(
                        "Verification",
                        (environment, progress) -> BackupCheck.verifyBackup(backup, environment, progress));
            }
        }

        @Override
        Fields describeReport(BackupReport report) {
            return new Fields()
                    .add("backup_time", report.backupTime())
                    .add("verified_object_count", report.copiedObjectCount())
                    .add("verified_bytes", report.copiedBytes());
        }
    }

    @Command(
            name = "restore",
            description =
                    "Restores a cluster into an empty store, or one database into a running cluster. Run it again to resume.")
    static final class RestoreCommand extends TransferCommand {
        @Option(names = "--from", required = true, paramLabel = "URI", description = "The store that holds the backup.")
        private @Nullable URI backupUri;

        @Parameters(
                arity = "0..1",
                paramLabel = "DB",
                description = "The database to restore. Default: all that the backup holds.")
        private @Nullable String database;

        @Option(
                names = "--as",
                paramLabel = "NAME",
                description =
                        "Another name for the restored database. Without --update, the name must be new, or be DB after its drop from the cluster that made the backup.")
        private @Nullable String newName;

        @Option(
                names = "--update",
                description =
                        "Creates or updates a copy. Under its own name it gets the source's policy and is read-only, for a move. With --as it is a writable staging copy.")
        private boolean isUpdate;

        @Option(
                names = "--discard-changes",
                description =
                        "With --update and --as: permanently removes the versions that were committed to the staging copy.")
        private boolean discardsChanges;

        @Option(
                names = "--store",
                paramLabel = "URI",
                description = "For a whole cluster: its new, empty store. Start the nodes afterwards.")
        private @Nullable URI storeUri;

        @Mixin
        private ClusterOptions cluster = new ClusterOptions();

        @Override
        protected void runCommand() throws IOException {
            checkArgument(
                    storeUri == null || (database == null && newName == null && !isUpdate),
                    "--store restores a whole cluster, and takes none of DB, --as and --update");
            checkArgument(
                    !discardsChanges || (isUpdate && newName != null), "--discard-changes requires --update and --as");
            try (ObjectStore backup = StoreOptions.openStore(requireNonNull(backupUri))) {
                if (storeUri == null) {
                    restoreDatabase(backup);
                } else {
                    restoreCluster(backup, storeUri);
                }
            }
        }

        private void runRestore(BiFunction<Environment, BackupProgress, CompletableFuture<BackupReport>> restore)
                throws IOException {
            printResult(awaitTransfer(
                    "Restore",
                    (environment, progress) -> restore.apply(environment, progress)
                            .thenApply(report -> {
                                if (progress.isReplay()) {
                                    getInvocation()
                                            .printMessage(
                                                    "An earlier run has restored this backup there. This one changed nothing, so any later commits remain.");
                                }
                                return describeReport(report).add("replayed", progress.isReplay());
                            })));
        }

        private void restoreCluster(ObjectStore backup, URI destinationUri) throws IOException {
            try (ObjectStore destination = StoreOptions.openStore(destinationUri)) {
                runRestore((environment, progress) -> ClusterRestore.restoreCluster(
                                backup, destination, environment, progress)
                        .thenCompose(report -> StoreAdmission.recordFirstLocation(
                                        destination, environment, destinationUri.toString())
                                .thenApply(ignored -> report)));
            }
        }

        private void restoreDatabase(ObjectStore backup) throws IOException {
            try (VarveClient client = cluster.openClient()) {
                DatabaseRestore.Destination destination = new DatabaseRestore.Destination(
                        client.getClusterStatus().clusterId(), newName, client::restorePageAsync);
                if (isUpdate) {
                    CopyUpdater.Report report = awaitTransfer(
                            "Update",
                            (environment, progress) -> CopyUpdater.updateDatabase(
                                    backup,
                                    database,
                                    destination,
                                    new UpdateTarget(client, discardsChanges),
                                    environment,
                                    progress));
                    printResult(describeReport(report.transfer()).add("has_final_version", report.isFinal()));
                    return;
                }
                runRestore((environment, progress) ->
                        DatabaseRestore.restoreDatabase(backup, database, destination, environment, progress));
            }
        }
    }

    private record UpdateTarget(VarveClient client, boolean discardsChanges) implements CopyUpdater.Target {
        @Override
        public CompletableFuture<RestorePlan> planRestore(String database, RestorePage firstPage) {
            return client.planRestoreAsync(database, firstPage);
        }

        @Override
        public CompletableFuture<Long> sendStep(String database, RestorePage page) {
            return client.sendUpdateStepAsync(database, page);
        }

        @Override
        public CompletableFuture<?> dropStagingCopy(String database, RestorePlan plan) {
            checkState(
                    discardsChanges || !plan.getHasOwnCommits(),
                    "The staging copy '%s' has commits of its own, up to version %s. To remove them permanently, pass --discard-changes",
                    database,
                    plan.getVersion());
            return discardsChanges
                    ? client.forceDropDatabaseAsync(database, plan.getVersion())
                    : client.dropUnchangedCopyAsync(database, plan);
        }
    }
}
