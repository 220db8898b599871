package io.varve.verify.history;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The events of one run, in memory. Events of different processes may arrive in any order. */
public final class History implements HistorySink {
    private final List<RecordedCall> completedCalls = new ArrayList<>();
    private final Map<CallId, Event.Invoke> openCalls = new LinkedHashMap<>();
    private final List<Marker> markers = new ArrayList<>();
    private final List<StoreAudit> audits = new ArrayList<>();
    private @Nullable CheckOptions options;

    private record CallId(String process, long id) {}

    @Override
    public synchronized void addEvent(Event event) {
        if (event instanceof Event.Invoke invoke) {
            CallId id = new CallId(invoke.process(), invoke.id());
            checkArgument(openCalls.put(id, invoke) == null, "%s was invoked twice", id);
        } else if (event instanceof Event.Complete complete) {
            CallId id = new CallId(complete.process(), complete.id());
            Event.Invoke invoke = openCalls.remove(id);
            if (invoke == null) {
                throw new IllegalArgumentException(id + " completed without an invocation");
            }
            completedCalls.add(createCall(invoke, complete.timeNanos(), complete.result()));
        } else if (event instanceof Marker marker) {
            markers.add(marker);
        } else if (event instanceof StoreAudit audit) {
            audits.add(audit);
        } else {
            checkArgument(options == null || options.equals(event), "%s contradicts %s", event, options);
            options = (CheckOptions) event;
        }
    }

    /** Returns all calls in the order of their invocation. */
    public synchronized List<RecordedCall> getCalls() {
        List<RecordedCall> calls = new ArrayList<>(completedCalls);
        openCalls.values().forEach(invoke -> calls.add(createCall(invoke, Long.MAX_VALUE, null)));
        calls.sort(Comparator.comparingLong(RecordedCall::invokeNanos));
        return calls;
    }

    /** Returns the markers of {@code kind} in time order. */
    public synchronized List<Marker> getMarkers(Marker.Kind kind) {
        return markers.stream()
                .filter(marker -> marker.kind() == kind)
                .sorted(Comparator.comparingLong(Marker::timeNanos))
                .toList();
    }

    public synchronized List<StoreAudit> getAudits() {
        return List.copyOf(audits);
    }

    /** Returns the recorded options, or the default. */
    public synchronized CheckOptions getOptions() {
        return options == null ? CheckOptions.DEFAULT : options;
    }

    /** Replaces {@code file} with this history. */
    public synchronized void writeTo(Path file) {
        try (HistoryFile output = HistoryFile.create(file)) {
            output.addEvent(getOptions());
            markers.forEach(output::addEvent);
            audits.forEach(output::addEvent);
            for (RecordedCall call : getCalls()) {
                output.addEvent(new Event.Invoke(
                        call.process(),
                        call.id(),
                        call.invokeNanos(),
                        call.wallClockMillis(),
                        call.database(),
                        call.call()));
                CallResult result = call.result();
                if (result != null) {
                    output.addEvent(new Event.Complete(call.process(), call.id(), call.completeNanos(), result));
                }
            }
        }
    }

    private static RecordedCall createCall(Event.Invoke invoke, long completeNanos, @Nullable CallResult result) {
        return new RecordedCall(
                invoke.process().intern(),
                invoke.id(),
                invoke.database().intern(),
                invoke.call(),
                invoke.wallClockMillis(),
                invoke.timeNanos(),
                completeNanos,
                result);
    }
}
