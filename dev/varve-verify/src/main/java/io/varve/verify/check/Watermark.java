package io.varve.verify.check;

import io.varve.verify.history.RecordedCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The greatest value that calls had returned by each time. */
final class Watermark {
    private final RunContext context;
    // Both the times and the values increase.
    private final List<Step> steps = new ArrayList<>();

    private record Step(long timeNanos, long value) {}

    /** {@code valueOfCall} returns a negative number for a call that returned no value. */
    Watermark(RunContext context, List<RecordedCall> calls, ToLongFunction<RecordedCall> valueOfCall) {
        this.context = context;
        calls.stream()
                .map(call -> new Step(call.completeNanos(), valueOfCall.applyAsLong(call)))
                .filter(step -> step.value() >= 0)
                .sorted(Comparator.comparingLong(Step::timeNanos))
                .forEachOrdered(step -> {
                    if (step.value() > getMaximum()) {
                        steps.add(step);
                    }
                });
    }

    /** Returns the greatest value, or -1. */
    long getMaximum() {
        return steps.isEmpty() ? -1 : steps.get(steps.size() - 1).value();
    }

    /** Returns the greatest value that was certainly returned before {@code timeNanos}, or -1. */
    long getValueBefore(long timeNanos) {
        int index = -Collections.binarySearch(
                        steps,
                        new Step(timeNanos, 0),
                        (step, target) -> context.isBefore(step.timeNanos(), target.timeNanos()) ? -1 : 1)
                - 2;
        return index < 0 ? -1 : steps.get(index).value();
    }
}
