package io.varve.server;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.table.CompactionStep;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The databases that wait for their next step of compaction. A database runs one step at a time. Half of the threads serve the
 * longest wait, so that no database starves, and the others the largest backlog, so that a busy one keeps up. Thread-safe.
 */
final class CompactionQueue {
    private static final int MIN_NEW_BLOCK_COUNT = 32;

    /** One pass over the tables of a database. Only the thread that has taken it uses its mutable fields. */
    static final class Pass {
        final String database;
        private long nextBlockId;
        private long listedBlockId;
        private long backlogBlockCount;

        /** Null until the first step has listed the tables. */
        @Nullable
        Queue<String> remainingTables;

        private Pass(String database, long nextBlockId, long backlogBlockCount) {
            this.database = database;
            this.nextBlockId = nextBlockId;
            this.listedBlockId = nextBlockId;
            this.backlogBlockCount = backlogBlockCount;
        }

        /** The step's own blocks do not count as new, or an idle database could be compacted forever. */
        void recordStep(CompactionStep step) {
            backlogBlockCount -= step.removedBlockCount() - step.addedBlockCount();
            nextBlockId += step.addedBlockCount();
        }
    }

    /** What follows a step. */
    enum Continuation {
        NEXT_STEP,
        /** The database waits for more new blocks. */
        FINISHED,
        /** After a transient failure, the next listing starts the pass again. */
        RESTART
    }

    @GuardedBy("this")
    private final Map<String, Pass> waitingPasses = new LinkedHashMap<>();

    @GuardedBy("this")
    private final Set<String> runningDatabases = new HashSet<>();

    /** For each database, the first block id that its last pass may not have seen. */
    @GuardedBy("this")
    private final Map<String, Long> firstNewBlockIds = new HashMap<>();

    @GuardedBy("this")
    private Set<String> listedDatabases = Set.of();

    /** Those that get a pass however few new blocks they have. */
    @GuardedBy("this")
    private final Set<String> requestedDatabases = new HashSet<>();

    /** Starts a pass of {@code database} with the first listing after its current one. */
    synchronized void requestPass(String database) {
        requestedDatabases.add(database);
    }

    /** {@code nextBlockIds} has all databases that this node must compact. */
    synchronized void updateDatabases(Map<String, Long> nextBlockIds) {
        listedDatabases = nextBlockIds.keySet();
        waitingPasses.keySet().retainAll(listedDatabases);
        for (Map.Entry<String, Long> entry : nextBlockIds.entrySet()) {
            String database = entry.getKey();
            long newBlockCount = entry.getValue() - firstNewBlockIds.getOrDefault(database, 1L);
            Pass waiting = waitingPasses.get(database);
            if (waiting != null && waiting.remainingTables != null) {
                waiting.backlogBlockCount += entry.getValue() - waiting.listedBlockId;
                waiting.listedBlockId = entry.getValue();
            } else if (!runningDatabases.contains(database)
                    && (requestedDatabases.remove(database) || newBlockCount >= MIN_NEW_BLOCK_COUNT)) {
                waitingPasses.put(database, new Pass(database, entry.getValue(), newBlockCount));
            }
        }
        notifyAll();
    }

    synchronized Pass takePass(boolean prefersBacklog) throws InterruptedException {
        while (waitingPasses.isEmpty()) {
            wait();
        }
        Pass pass = prefersBacklog
                ? Collections.max(waitingPasses.values(), Comparator.comparingLong(other -> other.backlogBlockCount))
                : waitingPasses.values().iterator().next();
        waitingPasses.remove(pass.database);
        runningDatabases.add(pass.database);
        return pass;
    }

    synchronized void finishStep(Pass pass, Continuation continuation) {
        runningDatabases.remove(pass.database);
        if (continuation == Continuation.NEXT_STEP && listedDatabases.contains(pass.database)) {
            waitingPasses.put(pass.database, pass);
            notifyAll();
        } else if (continuation == Continuation.FINISHED) {
            firstNewBlockIds.put(pass.database, pass.nextBlockId);
        } else if (continuation == Continuation.RESTART) {
            requestedDatabases.add(pass.database);
        }
    }
}
