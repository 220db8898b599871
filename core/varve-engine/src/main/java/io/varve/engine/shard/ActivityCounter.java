package io.varve.engine.shard;

import com.google.common.collect.Lists;
import io.varve.engine.catalog.Databases;
import io.varve.engine.catalog.Usage;
import io.varve.engine.catalog.UsageSamples;
import io.varve.engine.format.ActivityRecord;
import io.varve.engine.state.Decision;
import io.varve.protocol.BranchNames;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.DatabaseDescriptor;
import io.varve.protocol.v1.ReadBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Counts the block reads and the CPU time of each database in memory, and adds them to its entry in the background. A handover saves
 * them first, so only a crash loses any. Confined to the shard's event loop.
 */
final class ActivityCounter {
    /** Each save costs a shard without commits a log write, and at times a checkpoint. */
    private static final long SAVE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Less CPU time waits for more, so that a poll does not keep an idle shard writing. */
    private static final long MIN_SAVED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int DATABASES_PER_STEP = 128;

    private static final class Counts {
        long readCount;
        long readBytes;
        long cpuNanos;

        ActivityRecord toRecord() {
            return ActivityRecord.newBuilder()
                    .setReadCount(readCount)
                    .setReadBytes(readBytes)
                    .setCpuTimeUs(TimeUnit.NANOSECONDS.toMicros(cpuNanos))
                    .build();
        }
    }

    private final Epoch epoch;
    private final Map<String, Counts> unsavedCounts = new HashMap<>();
    private boolean isSaveScheduled;

    ActivityCounter(Epoch epoch) {
        this.epoch = epoch;
    }

    void recordResponse(Request request, Response response) {
        if (response.hasLocatedBlock()) {
            ReadBlock read = request.getReadBlock();
            int blockBytes = response.getLocatedBlock().getLocation().getSize();
            Counts counts = getCounts(request.getDatabase());
            // A reader of some columns requests a block's head first, and then other parts of it.
            counts.readCount += read.getRangesCount() == 0 || read.getRanges(0).getOffset() == 0 ? 1 : 0;
            counts.readBytes += read.getRangesCount() == 0 ? blockBytes : Math.min(blockBytes, countRangeBytes(read));
        } else if (request.hasDropDatabase() && response.hasReceipt() && !response.getReplayed()) {
            unsavedCounts.remove(request.getDatabase());
        }
    }

    private static long countRangeBytes(ReadBlock read) {
        return read.getRangesList().stream()
                .mapToLong(range -> Integer.toUnsignedLong(range.getSize()))
                .sum();
    }

    /** {@code name} need not have a database. */
    void recordCpuTime(String name, long nanos) {
        if (nanos > 0) {
            getCounts(name).cpuNanos += nanos;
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
            Counts counts = unsavedCounts.get(database.getName());
            if (counts != null && database.hasUsage()) {
                UsageSamples.addCounts(database.getUsageBuilder(), counts.toRecord());
            }
        }
        return result.build();
    }

    /** Appends the counts to the log. The entries of databases are always cached, so this precedes the caller's next decision. */
    void saveBeforeHandover() {
        Lists.partition(List.copyOf(unsavedCounts.keySet()), DATABASES_PER_STEP).forEach(names -> saveCounts(names, 0));
    }

    private Counts getCounts(String name) {
        if (!isSaveScheduled && !epoch.hasEnded()) {
            isSaveScheduled = true;
            getEventLoop().schedule(SAVE_DELAY_NANOS, this::saveAllCounts);
        }
        return unsavedCounts.computeIfAbsent(BranchNames.getDatabase(name), unused -> new Counts());
    }

    private void saveAllCounts() {
        isSaveScheduled = false;
        Futures.runConcurrently(
                Lists.partition(List.copyOf(unsavedCounts.keySet()), DATABASES_PER_STEP),
                1,
                names -> saveCounts(names, MIN_SAVED_CPU_NANOS),
                getEventLoop());
    }

    /** Saves the counts of {@code names} that have a read or {@code minCpuNanos}, and forgets those of names without a database. */
    private CompletableFuture<Void> saveCounts(List<String> names, long minCpuNanos) {
        return epoch.readState(view -> {
            Decision decision = epoch.newDecision(view, OptionalLong.empty());
            List<String> finishedNames = new ArrayList<>();
            for (String name : names) {
                Counts counts = unsavedCounts.get(name);
                if (counts == null || !Databases.isLive(view, name)) {
                    finishedNames.add(name);
                } else if (counts.readBytes > 0 || counts.cpuNanos >= minCpuNanos) {
                    Usage.addActivity(decision, name, counts.toRecord());
                    finishedNames.add(name);
                }
            }
            epoch.applyDecision(decision);
            finishedNames.forEach(unsavedCounts::remove);
            return epoch.awaitDurable(Long.MAX_VALUE);
        });
    }

    private EventLoop getEventLoop() {
        return epoch.getLog().store().getEventLoop();
    }
}
