package io.varve.verify.check;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.History;
import io.varve.verify.history.Marker;
import io.varve.verify.history.RecordedCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What the checks of all databases share: the options, the markers and the violations so far. */
final class RunContext {
    private static final int MAX_VIOLATIONS_PER_KIND = 10;
    private static final int MAX_MESSAGE_LENGTH = 2000;

    final CheckOptions options;
    final History history;
    final List<RecordedCall> calls;
    final List<Violation> violations = new ArrayList<>();
    private final Multiset<Violation.Kind> violationCounts = EnumMultiset.create(Violation.Kind.class);
    private final Map<String, Long> killNanosByProcess = new HashMap<>();
    private final Set<String> undisturbedProcesses = new HashSet<>();
    private final Map<Marker.Kind, Long> firstNanosByMarkerKind = new EnumMap<>(Marker.Kind.class);
    private final long toleranceNanos;
    private final long healedNanos;
    private final long finalReadNanos;
    // Needed only to classify a violation.
    private final Supplier<SetMultimap<Object, String>> databasesByLabelOrHash =
            Suppliers.memoize(this::indexDatabases);

    RunContext(History history, CheckOptions options) {
        this.history = history;
        this.options = options;
        calls = history.getCalls();
        toleranceNanos = TimeUnit.MILLISECONDS.toNanos(options.clockToleranceMillis());
        for (Marker.Kind kind : Marker.Kind.values()) {
            history.getMarkers(kind)
                    .forEach(marker -> firstNanosByMarkerKind.merge(kind, marker.timeNanos(), Math::min));
        }
        healedNanos = findLastTime(history, Marker.Kind.HEALED);
        finalReadNanos = findLastTime(history, Marker.Kind.FINAL_READ);
        history.getMarkers(Marker.Kind.PROCESS_UNDISTURBED)
                .forEach(marker -> undisturbedProcesses.add(marker.detail()));
        history.getMarkers(Marker.Kind.PROCESS_KILLED)
                .forEach(marker -> killNanosByProcess.put(marker.detail(), marker.timeNanos()));
    }

    /** Whether an event recorded at {@code firstNanos} certainly preceded one recorded at {@code secondNanos}. */
    boolean isBefore(long firstNanos, long secondNanos) {
        return firstNanos < secondNanos - toleranceNanos;
    }

    /** Returns the time after which {@code call} sent nothing more. */
    long getEndNanos(RecordedCall call) {
        return Math.min(call.completeNanos(), killNanosByProcess.getOrDefault(call.process(), Long.MAX_VALUE));
    }

    /** Returns the least true duration that a process whose clock runs fast may measure as {@code duration}. */
    static long allowForFastClock(long duration) {
        return duration - duration / 10;
    }

    boolean isUndisturbed(String process) {
        return undisturbedProcesses.contains(process);
    }

    /** Whether a marker of {@code kind} may have preceded {@code timeNanos}. */
    boolean hasMarkerBefore(Marker.Kind kind, long timeNanos) {
        Long markerNanos = firstNanosByMarkerKind.get(kind);
        return markerNanos != null && !isBefore(timeNanos, markerNanos);
    }

    boolean hasHealed() {
        return healedNanos != Long.MAX_VALUE;
    }

    boolean isAfterHealing(RecordedCall call) {
        return isBefore(healedNanos, call.invokeNanos());
    }

    boolean isFinalRead(RecordedCall call) {
        return call.invokeNanos() >= finalReadNanos;
    }

    /** Whether a write with this label, or a block with this hash, was sent to other databases only. */
    boolean isForeign(String database, Object labelOrHash) {
        Set<String> databases = databasesByLabelOrHash.get().get(labelOrHash);
        return !databases.isEmpty() && !databases.contains(database);
    }

    long getViolationCount() {
        return violationCounts.size();
    }

    /** Adds a violation whose message is {@code problem} followed by the calls or versions in {@code evidence}. */
    void reportViolation(Violation.Kind kind, String problem, Object... evidence) {
        if (violationCounts.add(kind, 1) < MAX_VIOLATIONS_PER_KIND) {
            String message = evidence.length == 0 ? problem : problem + ": " + Arrays.toString(evidence);
            violations.add(new Violation(kind, Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...")));
        }
    }

    private SetMultimap<Object, String> indexDatabases() {
        SetMultimap<Object, String> index = HashMultimap.create();
        for (RecordedCall call : calls) {
            if (call.call() instanceof ClientCall.CommitEdits commit) {
                index.put(commit.label(), call.database());
                commit.edits().forEach(edit -> edit.addedHashes().forEach(hash -> index.put(hash, call.database())));
            }
        }
        return index;
    }

    private static long findLastTime(History history, Marker.Kind kind) {
        return history.getMarkers(kind).stream()
                .mapToLong(Marker::timeNanos)
                .max()
                .orElse(Long.MAX_VALUE);
    }
}
