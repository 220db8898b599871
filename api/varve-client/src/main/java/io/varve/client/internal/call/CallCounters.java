package io.varve.client.internal.call;

import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Response;
import java.util.concurrent.atomic.LongAdder;

/** The totals of one client. */
public record CallCounters(LongAdder calls, LongAdder resends, LongAdder replayedResults, LongAdder uncertainOutcomes) {
    CallCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }

    void recordOutcome(Response response) {
        if (response.getReplayed()) {
            replayedResults.increment();
        }
        if (response.hasFailure() && response.getFailure().getOutcomeClass() == OutcomeClass.UNCERTAIN) {
            uncertainOutcomes.increment();
        }
    }
}
