package io.varve.client;

import java.util.concurrent.atomic.LongAdder;

/**
 * Totals since the client was built.
 *
 * @param callCount reads and mutations, with each page of a listing counted as one read
 * @param resendCount attempts after the first of each request
 * @param replayedCount mutations that returned a result recorded for an earlier attempt or call
 * @param uncertainCount mutations that ended in {@link UncertainOutcomeException}
 */
public record ClientCounters(long callCount, long resendCount, long replayedCount, long uncertainCount) {
    static final class Recorder {
        final LongAdder calls = new LongAdder();
        final LongAdder resends = new LongAdder();
        final LongAdder replayedResults = new LongAdder();
        final LongAdder uncertainOutcomes = new LongAdder();

        ClientCounters getCounters() {
            return new ClientCounters(calls.sum(), resends.sum(), replayedResults.sum(), uncertainOutcomes.sum());
        }
    }
}
