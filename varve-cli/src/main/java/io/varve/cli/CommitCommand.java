package io.varve.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.output.Fields;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.VarveClient;
import io.varve.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "commit", description = "Commits files as raw blocks, in one new version.")
final class CommitCommand extends MutationCommand {
    /** Fits the stored limit even if incompressible. A change would make re-runs of keyed commits differ in content. */
    private static final int BLOCK_BYTES = 4_000_000;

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

    @Option(
            names = "--expected-version",
            paramLabel = "N",
            description = "Refuses the commit unless the database is at this version.")
    private @Nullable Long expectedVersion;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Names the job, which then commits at most once.")
    private @Nullable String idempotencyKey;

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "The message that the history shows.")
    private String message = "";

    private int addedBlockCount;

    @Override
    Fields runMutation(VarveClient client) {
        CommitBuilder commit = client.getDatabase(database)
                .newCommit()
                .createTableIfAbsent(table)
                .message(message);
        if (expectedVersion != null) {
            checkArgument(expectedVersion >= 0, "--expected-version is %s; expected at least 0", expectedVersion);
            commit.expectVersion(expectedVersion);
        }
        if (idempotencyKey != null) {
            commit.idempotencyKey(idempotencyKey);
        }
        removedBlockIds.forEach(blockId -> commit.removeBlock(table, blockId));
        addedFiles.forEach(file -> addFile(commit, file));
        CommitResult result = commit.requestId(beginMutation(client, database, idempotencyKey))
                .commit();
        long firstId = result.firstBlockId();
        return describeCommit(result)
                .add(
                        "block_ids",
                        LongStream.range(firstId, firstId + result.addedBlockCount())
                                .boxed()
                                .toList());
    }

    private void addFile(CommitBuilder commit, String file) {
        try (InputStream input = new BufferedInputStream(file.equals("-") ? System.in : new FileInputStream(file))) {
            for (byte[] content = input.readNBytes(BLOCK_BYTES);
                    content.length > 0;
                    content = input.readNBytes(BLOCK_BYTES)) {
                commit.addBlock(table, content);
                addedBlockCount++;
                checkArgument(
                        commit.getCompressedBytes() <= Limits.MAX_REQUEST_BYTES,
                        "--add %s takes the commit to at least %s compressed bytes; the limit is %s",
                        file,
                        commit.getCompressedBytes(),
                        Limits.MAX_REQUEST_BYTES);
                checkArgument(
                        addedBlockCount <= Limits.MAX_BLOCKS_PER_COMMIT,
                        "--add %s takes the commit to at least %s blocks; the limit is %s",
                        file,
                        addedBlockCount,
                        Limits.MAX_BLOCKS_PER_COMMIT);
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("Cannot read --add " + file + ": " + e.getMessage(), e);
        }
    }
}
