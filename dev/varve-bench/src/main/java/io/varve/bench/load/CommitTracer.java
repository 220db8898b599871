package io.varve.bench.load;

import com.google.common.primitives.Longs;
import io.varve.bench.profile.CommitProfile;
import io.varve.client.VarveException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.MutationTiming;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Times each commit of one worker at its call, at its transport and on the node, and writes a {@link CommitProfile}. Thread-safe. */
final class CommitTracer {
    private static final String NO_LEADER = "none";

    private final Window window;
    private final Path file;

    /** By content hash, which is all that a request and its log record have in common. */
    private final Map<Long, Trace> traces = new ConcurrentHashMap<>();

    // Guarded by this.
    private final CommitProfile profile = new CommitProfile();
    private final BitSet finishedIndexes = new BitSet();

    CommitTracer(Window window, Path file) {
        this.window = window;
        this.file = file;
    }

    Transport wrapTransport(Transport delegate) {
        return new TracingTransport(delegate);
    }

    void startCommit(LoggedOperation commit) {
        traces.put(commit.getContentHash(), new Trace());
    }

    /** A conflict has no latency, as in the other figures. */
    synchronized void finishCommit(LoggedOperation commit, @Nullable Throwable error) {
        Trace trace = traces.remove(commit.getContentHash());
        finishedIndexes.set(commit.getIndex());
        boolean isConflict = error != null && Futures.unwrapCause(error) instanceof VersionConflictException;
        if (trace != null && !isConflict) {
            profile.addCommit(trace.describeCommit(commit, error == null ? null : describeError(error), error != null));
        }
    }

    /** Replaces the file. A commit that still waits in the client counts at its age, or as an error if {@code isFinal}. */
    void writeProfile(OperationLog log, boolean isFinal) {
        try {
            copyProfile(log, isFinal).writeFile(file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write the profile " + file, e);
        }
    }

    private synchronized CommitProfile copyProfile(OperationLog log, boolean isFinal) {
        CommitProfile copy = new CommitProfile();
        copy.addProfile(profile);
        for (LoggedOperation commit : log) {
            if (commit.isCommit() && !finishedIndexes.get(commit.getIndex())) {
                Trace trace = traces.get(commit.getContentHash());
                if (trace == null) {
                    copy.addCommit(
                            new Trace().describeCommit(commit, "error no memory in the worker", /* hasFailed= */ true));
                } else {
                    copy.addCommit(trace.describeCommit(commit, isFinal ? "error unanswered" : "pending", isFinal));
                }
            }
        }
        return copy;
    }

    private static String describeError(Throwable error) {
        Throwable cause = Futures.unwrapCause(error);
        return "error " + cause.getClass().getSimpleName()
                + (cause instanceof VarveException e ? " " + e.getCode() : "");
    }

    private static long readMicros() {
        return System.nanoTime() / 1000;
    }

    private final class Trace {
        private final long startMicros = readMicros();
        private final List<String> events = new ArrayList<>();
        private boolean isSent;
        private long firstSendMicros;
        private long sendMicros;
        private long responseMicros;
        private String leader = NO_LEADER;
        private @Nullable MutationTiming timing;

        synchronized long recordSend(String address) {
            long nowMicros = readMicros();
            if (isSent) {
                events.add("re-send");
            } else {
                firstSendMicros = nowMicros;
            }
            isSent = true;
            leader = timing == null ? address : leader;
            return nowMicros;
        }

        synchronized void recordResponse(String address, long attemptMicros, Response response) {
            if (response.hasFailure()) {
                events.add("attempt " + response.getFailure().getCode());
            } else if (timing == null && response.hasTiming()) {
                timing = response.getTiming();
                sendMicros = attemptMicros;
                responseMicros = readMicros();
                leader = response.getLeaderAddress().isEmpty() ? address : response.getLeaderAddress();
                if (!leader.equals(address)) {
                    events.add("forwarded");
                }
            }
        }

        /** {@code outcome} is null for a success. */
        synchronized CommitProfile.Commit describeCommit(
                LoggedOperation commit, @Nullable String outcome, boolean hasFailed) {
            long endMicros = readMicros();
            return new CommitProfile.Commit(
                    (int) Math.floorDiv(commit.getScheduledMicros() - window.startMicros(), 1_000_000),
                    window.contains(commit.getScheduledMicros()),
                    commit.getDatabaseIndex() == 0,
                    leader,
                    hasFailed ? -1 : commit.getLatenessMicros() + endMicros - startMicros,
                    outcome == null && timing != null ? computeStages(commit, timing, endMicros) : null,
                    Stream.concat(events.stream(), Stream.ofNullable(outcome)).toList());
        }

        /** Returns the times in the order of {@link io.varve.bench.profile.CommitStage}. */
        private long[] computeStages(LoggedOperation commit, MutationTiming node, long endMicros) {
            long[] leaderStages = {
                node.getUploadUs(),
                node.getQueueUs(),
                node.getDecideUs(),
                node.getSegmentWaitUs(),
                node.getStoreWriteUs(),
                node.getEarlierSegmentsUs(),
                node.getReleaseUs()
            };
            return Longs.concat(
                    new long[] {
                        commit.getLatenessMicros(),
                        firstSendMicros - startMicros,
                        sendMicros - firstSendMicros,
                        responseMicros - sendMicros - node.getNodeUs(),
                        node.getNodeUs() - LongStream.of(leaderStages).sum()
                    },
                    leaderStages,
                    new long[] {endMicros - responseMicros});
        }
    }

    /** Completes after the trace has seen the response. */
    private static final class TracedCall extends CompletableFuture<Response> {
        final CompletableFuture<Response> delegate;

        TracedCall(CompletableFuture<Response> delegate) {
            this.delegate = delegate;
        }
    }

    private final class TracingTransport implements Transport {
        private final Transport delegate;

        TracingTransport(Transport delegate) {
            this.delegate = delegate;
        }

        @Override
        public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
            Trace trace = findTrace(request);
            if (trace == null) {
                return delegate.send(address, request, timeoutNanos);
            }
            long attemptMicros = trace.recordSend(address);
            TracedCall call = new TracedCall(delegate.send(
                    address, request.toBuilder().setIncludeTiming(true).build(), timeoutNanos));
            call.delegate.thenAccept(response -> {
                trace.recordResponse(address, attemptMicros, response);
                call.complete(response);
            });
            return call;
        }

        @Override
        public void cancelIfUnsent(CompletableFuture<Response> call) {
            delegate.cancelIfUnsent(call instanceof TracedCall traced ? traced.delegate : call);
        }

        @Override
        public void close() {
            delegate.close();
        }

        private @Nullable Trace findTrace(Request request) {
            if (request.getCommit().getChangesCount() == 0
                    || request.getCommit().getChanges(0).getAddedBlocksCount() == 0) {
                return null;
            }
            return traces.get(LoggedOperation.truncateHash(
                    request.getCommit().getChanges(0).getAddedBlocks(0).getContentHash()));
        }
    }
}
