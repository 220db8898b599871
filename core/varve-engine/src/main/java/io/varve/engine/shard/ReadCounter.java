package io.varve.engine.shard;

import io.varve.engine.catalog.Usage;
import io.varve.engine.state.Decision;
import io.varve.protocol.BranchNames;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Counts block reads in memory, and saves the counts in the background. Confined to the shard's event loop. */
final class ReadCounter {
    /** Each save costs a shard without commits a log write and a checkpoint. */
    private static final long SAVE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int DATABASES_PER_STEP = 128;

    private final Epoch epoch;
    private final NavigableMap<String, Long> unsavedCounts = new TreeMap<>();
    private boolean isSaveScheduled;

    ReadCounter(Epoch epoch) {
        this.epoch = epoch;
    }

    void recordResponse(Request request, Response response) {
        if (response.hasLocatedBlock() && includesStart(request.getReadBlock())) {
            unsavedCounts.merge(BranchNames.getDatabase(request.getDatabase()), 1L, Long::sum);
            scheduleSave();
        } else if (request.hasDropDatabase() && response.hasReceipt() && !response.getReplayed()) {
            unsavedCounts.remove(request.getDatabase());
        }
    }

    /** Returns {@code response} with the unsaved counts added to any usage that it reports. */
    Response addUnsavedCounts(Response response) {
        if (!response.hasDatabasePage() || unsavedCounts.isEmpty()) {
            return response;
        }
        Response.Builder result = response.toBuilder();
        for (DatabaseDescriptor.Builder database :
                result.getDatabasePageBuilder().getDatabasesBuilderList()) {
            if (database.hasUsage()) {
                database.getUsageBuilder()
                        .setReadCount(database.getUsage().getReadCount()
                                + unsavedCounts.getOrDefault(database.getName(), 0L));
            }
        }
        return result.build();
    }

    /** A reader of some columns requests a block's head first, and then other parts of it. */
    private static boolean includesStart(ReadBlock read) {
        return read.getRangesCount() == 0 || read.getRanges(0).getOffset() == 0;
    }

    private void scheduleSave() {
        if (!isSaveScheduled && !unsavedCounts.isEmpty() && !epoch.hasEnded()) {
            isSaveScheduled = true;
            getEventLoop()
                    .schedule(
                            SAVE_DELAY_NANOS,
                            () -> saveCountsAfter("")
                                    .whenCompleteAsync(
                                            (ignored, error) -> {
                                                isSaveScheduled = false;
                                                scheduleSave();
                                            },
                                            getEventLoop()));
        }
    }

    private CompletableFuture<Void> saveCountsAfter(String afterName) {
        return epoch.readState(view -> {
            NavigableMap<String, Long> counts = new TreeMap<>();
            unsavedCounts.tailMap(afterName, false).entrySet().stream()
                    .limit(DATABASES_PER_STEP)
                    .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
            if (counts.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            Decision decision = epoch.newDecision(view, OptionalLong.empty());
            Usage.addReads(decision, counts);
            epoch.applyDecision(decision);
            unsavedCounts.keySet().removeAll(counts.keySet());
            return epoch.awaitDurable(Long.MAX_VALUE)
                    .thenComposeAsync(ignored -> saveCountsAfter(counts.lastKey()), getEventLoop());
        });
    }

    private EventLoop getEventLoop() {
        return epoch.getLog().store().getEventLoop();
    }
}
