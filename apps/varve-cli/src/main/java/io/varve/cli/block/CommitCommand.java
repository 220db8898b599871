package io.varve.cli.block;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.varve.cli.command.CommitCommandBase;
import io.varve.cli.command.CommitOptions;
import io.varve.cli.command.OffsetOptions;
import io.varve.cli.command.ProducerOutput;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.command.SignalProbe;
import io.varve.cli.output.Fields;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Job;
import io.varve.client.Transaction;
import io.varve.client.VersionConflictException;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.FailureCode;
import io.varve.sql.internal.Pipes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "commit", description = "Commits files as raw blocks, in one new version.")
public final class CommitCommand extends CommitCommandBase {
    /** More input than this is staged in a transaction, which costs more round trips but streams. */
    private static final int MAX_DIRECT_BYTES = 16_000_000;

    @Parameters(paramLabel = "DB", description = "The database.")
    private String database = "";

    @Option(
            names = "--table",
            required = true,
            paramLabel = "TABLE",
            description = "The table, which is created if needed.")
    private String table = "";

    @Option(
            names = "--add",
            paramLabel = "FILE",
            description = "Appends a file, or stdin for '-'. A large file becomes several blocks.")
    private List<String> addedFiles = new ArrayList<>();

    @Option(
            names = ProducerOutput.OPTION,
            paramLabel = "COMMAND",
            description =
                    "Appends the output of this bash command after the files, and commits only if it exits with 0.")
    private @Nullable String producerCommand;

    @Option(names = "--remove", paramLabel = "BLOCK_ID", description = "Removes a block.")
    private List<Long> removedBlockIds = new ArrayList<>();

    @Mixin
    private CommitOptions options = new CommitOptions();

    @Mixin
    private OffsetOptions offsets = new OffsetOptions();

    @Override
    protected String getDatabaseName() {
        return database;
    }

    @Override
    protected Fields runMutation(Job job) throws IOException {
        CommitResult result;
        try {
            result = commitFiles(job, options.getExpectedVersion());
        } catch (VersionConflictException e) {
            if (e.getCode() != FailureCode.METADATA_CONFLICT) {
                throw e;
            }
            throw new IllegalStateException(
                    "Table '" + table
                            + "' has a schema or other metadata, so it takes no raw files; use 'varve import'",
                    e);
        }
        long firstId = result.firstBlockId();
        return describeCommit(result)
                .add(
                        "block_ids",
                        LongStream.range(firstId, firstId + result.addedBlockCount())
                                .boxed()
                                .toList());
    }

    private CommitResult commitFiles(Job job, Optional<Long> expectedVersion) throws IOException {
        addedFiles.forEach(file -> Pipes.checkPlainAppend(file, job, !removedBlockIds.isEmpty(), offsets.hasChanges()));
        try (SignalProbe signals = new SignalProbe(addedFiles, producerCommand != null);
                ProducerOutput producer = producerCommand == null ? null : new ProducerOutput(producerCommand)) {
            return commitBlocks(job, new FileBlocks(addedFiles, producer, signals), expectedVersion);
        }
    }

    private CommitResult commitBlocks(Job job, FileBlocks blocks, Optional<Long> expectedVersion) {
        if (getIdempotencyKey() != null) {
            job.beginRun();
        }
        List<byte[]> firstBlocks = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < MAX_DIRECT_BYTES && firstBlocks.size() < Limits.MAX_BLOCKS_PER_BATCH && blocks.hasNext()) {
            byte[] block = requireNonNull(blocks.next());
            firstBlocks.add(block);
            byteCount += block.length;
        }
        if (!blocks.hasNext()) {
            CommitBuilder commit = applyOptions(job.getDatabase().newCommit(), expectedVersion);
            firstBlocks.forEach(block -> commit.addBlock(table, block));
            return commit.commit();
        }
        try (Transaction transaction = job.getDatabase().beginTransaction()) {
            transaction
                    .getExistingCommit()
                    .ifPresent(commit -> getInvocation()
                            .printMessage("The job was committed as version " + commit.version()
                                    + "; comparing the content without uploading it."));
            stageBlocks(transaction, firstBlocks, blocks);
            return applyOptions(transaction.newCommit(), expectedVersion).commit();
        }
    }

    private void stageBlocks(Transaction transaction, List<byte[]> firstBlocks, FileBlocks otherBlocks) {
        try (ProgressBar progress = new ProgressBar(getInvocation(), "Staging", otherBlocks.getTotalBytes())) {
            Iterators.concat(firstBlocks.iterator(), otherBlocks).forEachRemaining(block -> {
                transaction.stageBlock(table, block);
                progress.addBytes(block.length);
            });
            transaction.createSavepoint();
        }
    }

    private CommitBuilder applyOptions(CommitBuilder commit, Optional<Long> expectedVersion) {
        expectedVersion.ifPresent(commit::expectVersion);
        offsets.applyTo(commit);
        if (!addedFiles.isEmpty() || producerCommand != null) {
            // A raw block would make a typed table unreadable.
            commit.expectTableMetadata(table, new byte[0]);
        }
        removedBlockIds.forEach(blockId -> commit.removeBlock(table, blockId));
        return commit.createTableIfAbsent(table).message(getMessage(""));
    }
}
