package io.varve.bench.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.run.Deployment;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VersionInfo;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A database in which each commit has a random idempotency key and one block, both derived from a sequence number. */
final class KeyedDatabase {
    private static final int CONCURRENT_COMMIT_COUNT = 4096;

    private final Database database;
    private final AtomicInteger commitCount = new AtomicInteger();

    KeyedDatabase(Deployment deployment, String name) {
        deployment.createDatabases(Stream.of(name));
        database = deployment.getClient().getDatabase(name);
    }

    Database getDatabase() {
        return database;
    }

    void appendVersions(int count) {
        Calls.runClosedLoop(count, CONCURRENT_COMMIT_COUNT, index -> commitBlock());
    }

    CompletableFuture<CommitResult> commitBlock() {
        return newCommit().commitAsync();
    }

    /** The caller must send the commit. */
    CommitBuilder newCommit() {
        byte[] content = Ints.toByteArray(commitCount.getAndIncrement());
        return database.newCommit().addBlock(LoadSpec.TABLE, content).idempotencyKey(computeKey(content));
    }

    /** Returns a random version, which is also the id of the block that it added. */
    long drawVersion() {
        return 1 + ThreadLocalRandom.current().nextLong(commitCount.get());
    }

    /** Fails if a commit was lost or applied twice. No commit may be in flight. */
    void verifyHead(Snapshot head) {
        checkState(
                head.getVersion() == commitCount.get(),
                "Database %s is at version %s after %s acknowledged commits",
                database.getName(),
                head.getVersion(),
                commitCount);
    }

    /** Fails unless the block that {@code version} added belongs to its idempotency key. */
    void verifyBlock(VersionInfo version) {
        byte[] content = database.getSnapshot(version.version()).readBlock(LoadSpec.TABLE, version.version());
        checkState(
                computeKey(content).equals(version.idempotencyKey()),
                "Version %s of database %s has the block of another commit",
                version.version(),
                database.getName());
    }

    private static String computeKey(byte[] content) {
        return UUID.nameUUIDFromBytes(content).toString();
    }
}
