package io.varve.tools.demo;

import io.varve.client.CommitResult;
import io.varve.client.RejectedException;
import io.varve.client.VarveClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A worker process. It commits at a fixed rate and prints a {@link CommitRecord} for each, until stdin has a line. */
public final class CommitWorker {
    public static final String TABLE = "events";

    private static final int MAX_PENDING_COMMITS = 2000;
    private static final int BLOCK_BYTES = 1024;

    private CommitWorker() {}

    /** The arguments are the endpoints, the worker's name, commits per second and the databases to use in turn. */
    public static void main(String[] arguments) {
        String name = arguments[1];
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / Integer.parseInt(arguments[2]);
        List<String> databases = List.of(arguments).subList(3, arguments.length);
        CompletableFuture<Boolean> stopSignal =
                CompletableFuture.supplyAsync(new Scanner(System.in, StandardCharsets.UTF_8)::hasNextLine);
        Semaphore permits = new Semaphore(MAX_PENDING_COMMITS);
        try (VarveClient client = VarveClient.connect(arguments[0])) {
            client.getClusterStatus();
            long startNanos = System.nanoTime();
            for (int index = 0; !stopSignal.isDone(); index++) {
                LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
                permits.acquireUninterruptibly();
                commitBlock(client, databases.get(index % databases.size()), name + "/" + index)
                        .thenAccept(record -> {
                            System.out.println(record.formatLine());
                            permits.release();
                        });
            }
            permits.acquireUninterruptibly(MAX_PENDING_COMMITS);
        }
    }

    /** Returns the content of the block that {@code label} names. */
    public static byte[] createContent(String label) {
        return (label + "\n").repeat(BLOCK_BYTES / (label.length() + 1)).getBytes(StandardCharsets.UTF_8);
    }

    private static CompletableFuture<CommitRecord> commitBlock(VarveClient client, String database, String label) {
        CompletableFuture<CommitResult> commit = client.getDatabase(database)
                .newCommit()
                .addBlock(TABLE, createContent(label))
                .commitAsync();
        return commit.handle((result, error) -> {
            if (error == null) {
                return new CommitRecord(
                        database,
                        label,
                        result.replayed() ? CommitRecord.State.REPLAYED : CommitRecord.State.COMMITTED,
                        result.version());
            }
            System.err.println("Commit " + label + " failed: " + error);
            return new CommitRecord(
                    database,
                    label,
                    error instanceof RejectedException ? CommitRecord.State.REJECTED : CommitRecord.State.UNCERTAIN,
                    0);
        });
    }
}
