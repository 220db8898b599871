package io.varve.client;

/**
 * Totals since the client was built.
 *
 * @param callCount reads and mutations, with each page of a listing counted as one read
 * @param resendCount attempts after the first of each request
 * @param replayedCount mutations that returned a result recorded for an earlier attempt or call
 * @param uncertainCount mutations that ended in {@link UncertainOutcomeException}
 */
public record ClientCounters(long callCount, long resendCount, long replayedCount, long uncertainCount) {}
