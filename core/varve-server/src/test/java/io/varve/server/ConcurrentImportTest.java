package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UnavailableException;
import io.varve.client.VarveClient;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.simulator.KeyClass;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Imports that compete for a client's budget and a node's uploads, in virtual time. */
class ConcurrentImportTest extends TransactionFixture {
    /** Large enough to be uploaded, and too small for a credit to limit many of them. */
    private static final int UPLOADED_BYTES = 20 << 10;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    ConcurrentImportTest() {
        super(2);
    }

    @Test
    void smallBatchesThatWaitForTheBudgetBecomeOne() {
        Transaction transaction = beginWithOneBatchInFlight();
        String[] blocks = IntStream.range(0, 50).mapToObj(Integer::toString).toArray(String[]::new);

        Savepoint savepoint = stageBatches(transaction, blocks);

        assertThat(savepoint.getBatchCount()).isEqualTo(2);
        await(transaction.commitAsync());
        assertThat(readTable(TABLE)).containsExactly(blocks);
    }

    @Test
    void laterBlocksDoNotJoinABatchOfASavepoint() {
        Transaction transaction = beginWithOneBatchInFlight();
        endBatches(transaction, "a", "b", "c");
        CompletableFuture<Savepoint> savepoint = transaction.createSavepointAsync();
        endBatches(transaction, "rolled back", "also rolled back");
        await(transaction.createSavepointAsync());

        await(transaction.rollbackToAsync(await(savepoint)));

        await(transaction.commitAsync());
        assertThat(readTable(TABLE)).containsExactly("a", "b", "c");
    }

    @Test
    void joinedBatchesKeepTheLimitOfBlocks() {
        Transaction transaction = beginWithOneBatchInFlight();
        String[] blocks = IntStream.range(0, Limits.MAX_BLOCKS_PER_BATCH + 2)
                .mapToObj(Integer::toString)
                .toArray(String[]::new);

        assertThat(stageBatches(transaction, blocks).getBatchCount()).isEqualTo(3);
        assertThat(await(transaction.commitAsync()).addedBlockCount()).isEqualTo(blocks.length);
    }

    @Test
    void commitDoesNotWaitBehindTheUploadsOfItsDatabase() {
        slowDownUploads(Duration.ofSeconds(1), request -> request.body().remaining() < 2 * UPLOADED_BYTES);
        List<CompletableFuture<?>> imports = new ArrayList<>();
        for (Database importer : List.of(database, connect(newWorker()), connect(newWorker()))) {
            Transaction transaction = await(importer.beginTransactionAsync());
            for (int index = 0; index < 500; index++) {
                stageUploadedBatch(transaction);
            }
            imports.add(transaction.commitAsync());
        }
        cluster.runSeconds(2);

        for (int blockBytes : List.of(100, 64 << 10, 2 << 20, 2 << 20)) {
            long startNanos = cluster.environment.nanoTime();
            await(database.newCommit().addBlock("other", newBlock(blockBytes)).commitAsync());
            assertThat(TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos))
                    .as("The milliseconds of a commit of %s bytes", blockBytes)
                    .isLessThan(300);
        }
        assertThat(imports).anyMatch(result -> !result.isDone());
        imports.forEach(this::await);
    }

    @Test
    void batchOutlastsTheTimeoutWhileOthersSucceed() {
        Transaction transaction = await(newClient().getDatabase(name).beginTransactionAsync());
        long endNanos = cluster.environment.nanoTime() + 3 * TIMEOUT.toNanos();
        failUploads(request ->
                request.body().remaining() > 2 * UPLOADED_BYTES && cluster.environment.nanoTime() - endNanos < 0);
        transaction.stageBlockAsync(TABLE, newBlock(3 * UPLOADED_BYTES));
        transaction.endBatchAsync();
        for (int second = 0; second < 20; second++) {
            stageUploadedBatch(transaction);
            cluster.runSeconds(1);
        }

        assertThat(await(transaction.commitAsync()).addedBlockCount()).isEqualTo(21);
    }

    @Test
    void batchThatNeverSucceedsFailsAlthoughOtherTransactionsProgress() {
        VarveClient client = newClient();
        String otherName = cluster.createDatabaseOn(1);
        Transaction other = await(client.getDatabase(otherName).beginTransactionAsync());
        Transaction transaction = await(client.getDatabase(name).beginTransactionAsync(TransactionOptions.DEFAULT));
        failUploads(request -> request.key().startsWith("shards/" + Requests.getShard(name, cluster.shardCount) + "/"));
        stageUploadedBatch(transaction);
        CompletableFuture<Savepoint> savepoint = transaction.createSavepointAsync();

        int seconds = 0;
        for (; !savepoint.isDone() && seconds < 100; seconds++) {
            stageUploadedBatch(other);
            cluster.runSeconds(1);
        }

        assertThat(seconds).isBetween(40, 55);
        assertThatThrownBy(() -> await(savepoint)).isInstanceOf(UnavailableException.class);
    }

    private VarveClient newClient() {
        return newClientBuilder(newWorker()).timeout(TIMEOUT).build();
    }

    private Transaction beginWithOneBatchInFlight() {
        return await(newClientBuilder(newWorker())
                .maxPendingBytes(1 << 20)
                .build()
                .getDatabase(name)
                .beginTransactionAsync());
    }

    private void slowDownUploads(Duration delay, Predicate<StoreRequest> filter) {
        cluster.processes
                .values()
                .forEach(process -> process.extraStoreNanos =
                        request -> request.isWriteOf(KeyClass.DATA) && filter.test(request) ? delay.toNanos() : 0);
    }

    private void failUploads(Predicate<StoreRequest> filter) {
        cluster.processes
                .values()
                .forEach(process -> process.isThrottledRequest =
                        request -> request.isWriteOf(KeyClass.DATA) && filter.test(request));
    }

    private static void endBatches(Transaction transaction, String... blocks) {
        for (String block : blocks) {
            transaction.stageBlockAsync(TABLE, encodeText(block));
            transaction.endBatchAsync();
        }
    }

    private void stageUploadedBatch(Transaction transaction) {
        transaction.stageBlockAsync(TABLE, newBlock(UPLOADED_BYTES));
        transaction.endBatchAsync();
    }

    private byte[] newBlock(int size) {
        byte[] block = new byte[size];
        cluster.environment.getRandom().nextBytes(block);
        return block;
    }
}
