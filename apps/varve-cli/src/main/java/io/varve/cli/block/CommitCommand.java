package io.varve.cli.block;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.varve.cli.command.CommitOptions;
import io.varve.cli.command.MutationCommand;
import io.varve.cli.command.ProgressBar;
import io.varve.cli.output.Fields;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.FailureCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "commit", description = "Commits files as raw blocks, in one new version.")
public final class CommitCommand extends MutationCommand {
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

    @Option(names = "--remove", paramLabel = "BLOCK_ID", description = "Removes a block.")
    private List<Long> removedBlockIds = new ArrayList<>();

    @Mixin
    private CommitOptions options = new CommitOptions();

    @Override
    protected Fields runMutation(VarveClient client) {
        options.validateValues();
        CommitResult result;
        try {
            result = commitFiles(client);
        } catch (VersionConflictException e) {
            if (e.getCode() != FailureCode.METADATA_CONFLICT) {
                throw e;
            }
            getInvocation().clearMutation();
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

    private CommitResult commitFiles(VarveClient client) {
        FileBlocks blocks = new FileBlocks(addedFiles);
        List<byte[]> firstBlocks = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < MAX_DIRECT_BYTES && firstBlocks.size() < Limits.MAX_BLOCKS_PER_BATCH && blocks.hasNext()) {
            byte[] block = requireNonNull(blocks.next());
            firstBlocks.add(block);
            byteCount += block.length;
        }
        return blocks.hasNext()
                ? commitStaged(
                        client,
                        database,
                        options.getIdempotencyKey(),
                        transaction -> stageBlocks(transaction, firstBlocks, blocks))
                : commitDirectly(client, firstBlocks);
    }

    private CommitResult commitDirectly(VarveClient client, List<byte[]> blocks) {
        CommitBuilder commit = applyOptions(client.getDatabase(database).newCommit());
        blocks.forEach(block -> commit.addBlock(table, block));
        return commit.requestId(beginMutation(client, database, options.getIdempotencyKey()))
                .commit();
    }

    private CommitBuilder stageBlocks(Transaction transaction, List<byte[]> firstBlocks, FileBlocks otherBlocks) {
        try (ProgressBar progress = new ProgressBar(getInvocation(), "Staging", otherBlocks.getTotalBytes())) {
            Iterators.concat(firstBlocks.iterator(), otherBlocks).forEachRemaining(block -> {
                transaction.stageBlock(table, block);
                progress.addBytes(block.length);
            });
            transaction.createSavepoint();
        }
        return applyOptions(transaction.newCommit());
    }

    private CommitBuilder applyOptions(CommitBuilder commit) {
        options.getExpectedVersion().ifPresent(commit::expectVersion);
        if (options.getIdempotencyKey() != null) {
            commit.idempotencyKey(options.getIdempotencyKey());
        }
        if (!addedFiles.isEmpty()) {
            // A raw block would make a typed table unreadable.
            commit.expectTableMetadata(table, new byte[0]);
        }
        removedBlockIds.forEach(blockId -> commit.removeBlock(table, blockId));
        return commit.createTableIfAbsent(table).message(options.getMessage());
    }
}
