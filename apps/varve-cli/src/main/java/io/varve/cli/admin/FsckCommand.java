package io.varve.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "fsck",
        description =
                "Checks every reference, checksum and typed table. Exits with 1 if data is missing, corrupt or invalid.")
public final class FsckCommand extends Subcommand {
    @Mixin
    private StoreOptions storeOptions = new StoreOptions();

    @Override
    protected void runCommand() throws IOException {
        FsckReport report = checkStore(storeOptions.findStoreUri());
        printResult(new Fields()
                .add("object_count", report.objectCount())
                .add("object_bytes", report.objectBytes())
                .add("block_count", report.blockCount())
                .add("missing_block_count", report.missingBlockCount())
                .add("corrupt_block_count", report.corruptBlockCount())
                .add("missing_object_count", report.missingObjectCount())
                .add("corrupt_object_count", report.corruptObjectCount())
                .add("invalid_data_count", report.invalidDataCount())
                .add("orphan_object_count", report.orphanObjectCount())
                .add("pending_upload_count", report.pendingUploadCount())
                .add("garbage_object_count", report.garbageObjectCount())
                .addRows(
                        "findings",
                        report.findings(),
                        finding -> new Fields()
                                .add("kind", finding.kind())
                                .add("key", finding.key())
                                .add("detail", finding.detail())));
        checkState(
                !report.isDamaged(),
                "The store has %s missing and %s corrupt objects, and %s invalid blocks or schemas",
                report.missingObjectCount(),
                report.corruptObjectCount(),
                report.invalidDataCount());
    }

    private static FsckReport checkStore(URI uri) {
        try (SystemEnvironment environment = new SystemEnvironment(
                        "varve-fsck", 1, Runtime.getRuntime().availableProcessors());
                ObjectStore store = StoreOptions.openStore(uri)) {
            return Fsck.checkStore(store, environment, new TypedTableCheck()).join();
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "The check did not complete: " + Futures.unwrapCause(e).getMessage(), e);
        }
    }
}
