package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.Savepoint;
import io.varve.client.Snapshot;
import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.client.VarveClient;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A database on node 0 of a virtual cluster, and clients that run as processes of that cluster. */
abstract class TransactionFixture {
    static final String TABLE = "events";

    final VirtualCluster cluster;
    final String name;
    final Database database;
    private int workerCount;

    TransactionFixture(int nodeCount) {
        cluster = VirtualCluster.startBalanced(7, nodeCount, nodeCount);
        name = cluster.createDatabaseOn(0);
        database = connect(newWorker());
    }

    final VirtualProcess newWorker() {
        return new VirtualProcess(cluster, "worker" + workerCount++);
    }

    final Database connect(VirtualProcess worker) {
        return newClientBuilder(worker).build().getDatabase(name);
    }

    final VarveClient.Builder newClientBuilder(VirtualProcess worker) {
        return worker.newClientBuilder(cluster.processes.keySet());
    }

    /** Returns the result of {@code future}, or throws its exception unwrapped. */
    <T> T await(CompletableFuture<T> future) {
        try {
            return cluster.environment.await(future);
        } catch (CompletionException e) {
            throw (RuntimeException) e.getCause();
        }
    }

    /** Stages each of {@code blocks} as a batch. */
    Savepoint stageBatches(Transaction transaction, String... blocks) {
        for (String block : blocks) {
            await(transaction.stageBlockAsync(TABLE, encodeText(block)));
            await(transaction.endBatchAsync());
        }
        return await(transaction.createSavepointAsync());
    }

    Transaction beginWithBatches(TransactionOptions options, String... blocks) {
        Transaction transaction = await(database.beginTransactionAsync(options));
        stageBatches(transaction, blocks);
        return transaction;
    }

    Transaction beginWithBatches(String... blocks) {
        return beginWithBatches(TransactionOptions.DEFAULT, blocks);
    }

    List<String> readTable(String table) {
        Snapshot snapshot = await(database.getSnapshotAsync());
        return await(snapshot.listBlocks(table).toListAsync()).stream()
                .map(block -> new String(await(snapshot.readBlockAsync(table, block.getId())), StandardCharsets.UTF_8))
                .toList();
    }

    TransactionInfo.State getState(Transaction transaction) {
        return await(database.getTransactionAsync(transaction.getId())).state();
    }

    List<String> listDataObjects() {
        return cluster.listKeys("shards/" + Requests.getShard(name, cluster.shardCount) + "/data/");
    }

    void assertRejected(CompletableFuture<?> call, FailureCode code) {
        assertThatThrownBy(() -> await(call))
                .isInstanceOfSatisfying(
                        RejectedException.class,
                        e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(code));
    }

    static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
