package io.varve.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one worker has added to each database and not yet asked to remove, oldest first. Thread-safe.
 *
 * <p>A database holds as many as the worker commits to it in a block's lifetime, and at least one. From then on, each commit
 * removes the oldest, so blocks leave exactly as fast as they arrive.
 */
final class LiveBlocks {
    private record Queue(long capacity, List<LoggedOperation> commits) {}

    private final List<Queue> queues;

    LiveBlocks(Traffic traffic, int workerCount) {
        DatabaseDistribution distribution = new DatabaseDistribution(traffic.databaseCount());
        double blockCount = traffic.lifecycle().blockLifetimeSeconds() * traffic.commitsPerSecond() / workerCount;
        queues = IntStream.range(0, traffic.databaseCount())
                .mapToObj(index -> new Queue(
                        Math.max(1, Math.round(blockCount * distribution.getShare(index))), new ArrayList<>()))
                .toList();
    }

    synchronized void addBlock(LoggedOperation commit) {
        queues.get(commit.getDatabaseIndex()).commits().add(commit);
    }

    /** Returns the id of the block that the next commit removes, or 0 while the database has too few. */
    synchronized long takeOldestBlock(int databaseIndex) {
        Queue queue = queues.get(databaseIndex);
        return queue.commits().size() < queue.capacity()
                ? 0
                : queue.commits().remove(0).getBlockId();
    }

    synchronized @Nullable LoggedOperation drawCommit(int databaseIndex) {
        List<LoggedOperation> commits = queues.get(databaseIndex).commits();
        return commits.isEmpty()
                ? null
                : commits.get(ThreadLocalRandom.current().nextInt(commits.size()));
    }

    synchronized boolean containsBlock(LoggedOperation commit) {
        return queues.get(commit.getDatabaseIndex()).commits().stream()
                .anyMatch(live -> live.getBlockId() == commit.getBlockId());
    }
}
