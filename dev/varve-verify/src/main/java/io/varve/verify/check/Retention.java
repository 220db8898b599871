package io.varve.verify.check;

import io.varve.client.TransactionInfo;
import io.varve.verify.history.CallResult;
import io.varve.verify.history.ClientCall;
import io.varve.verify.history.ClientCall.TagCall;
import io.varve.verify.history.ClientCall.TagStep;
import io.varve.verify.history.RecordedCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Decides whether a version of one database can have left the history, through a drop or an expiry. */
final class Retention {
    private final RunContext context;
    private final Timeline timeline;
    // Both the horizons and the times increase.
    private final NavigableMap<Long, Long> earliestNanosByHorizon = new TreeMap<>();
    // A version that is tagged, or is the base of an open transaction, cannot have expired before either.
    private final Map<Long, Long> retainedUntilNanos = new HashMap<>();

    Retention(RunContext context, List<RecordedCall> calls, Timeline timeline) {
        this.context = context;
        this.timeline = timeline;
        Map<String, Long> versionsByLiveTag = new HashMap<>();
        for (RecordedCall call : calls) {
            if (call.call() instanceof ClientCall.Expire expire && !call.hasError(CallResult.ErrorClass.REJECTED)) {
                long horizon = Math.min(
                        expire.beforeVersion(),
                        call.result() instanceof CallResult.Horizon result ? result.version() : Long.MAX_VALUE);
                if (earliestNanosByHorizon.ceilingKey(horizon) == null) {
                    earliestNanosByHorizon.put(horizon, call.invokeNanos());
                }
            } else if (call.call() instanceof TagCall tag) {
                if (tag.step() == TagStep.CREATE && call.result() instanceof CallResult.Done) {
                    versionsByLiveTag.put(tag.tag(), tag.version());
                } else if (tag.step() == TagStep.DELETE && versionsByLiveTag.remove(tag.tag()) != null) {
                    retainedUntilNanos.merge(tag.version(), call.invokeNanos(), Math::max);
                }
            } else if (call.result() instanceof CallResult.TransactionState state
                    && state.state() == TransactionInfo.State.OPEN) {
                retainedUntilNanos.merge(state.baseVersion(), call.invokeNanos(), Math::max);
            }
        }
        versionsByLiveTag.values().forEach(version -> retainedUntilNanos.put(version, Long.MAX_VALUE));
    }

    boolean mayBeRemoved(long version, long timeNanos) {
        Map.Entry<Long, Long> expiry = earliestNanosByHorizon.higherEntry(version);
        Long retainedNanos = retainedUntilNanos.get(version);
        boolean mayBeExpired = expiry != null
                && !context.isBefore(timeNanos, expiry.getValue())
                && (retainedNanos == null || !context.isBefore(timeNanos, retainedNanos));
        return mayBeExpired || timeline.mayBeDropped(version, Long.MAX_VALUE, timeNanos);
    }

    /** Whether {@code version} can have been removed or not yet committed at some time in the interval. */
    boolean mayBeAbsent(long version, long startNanos, long endNanos) {
        return version > timeline.observed.getValueBefore(startNanos) || mayBeRemoved(version, endNanos);
    }
}
