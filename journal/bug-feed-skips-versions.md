# A feed skipped the versions of a poll that timed out

Found by an independent test of the clients.

## Symptom

With `pollAsync().completeOnTimeout`, some feeds never returned a version.

## Cause

The feed advanced before its future completed.

## Fix

The position is derived from the future. It advances only if the future holds the page, and not if the last `get` timed out or its only
dependent stage had ended. A new poll cancels the previous one. The other iterators of the client (listings, block scans and diffs) were
read: each throws again after a failure.

## Alternatives and mistakes

The first version read the page twice, and still skipped in 7 of 71,816 feeds of that stress test.

## Tests

`ChangeFeedTest.nextPollReturnsVersionsOfAbandonedPoll` in the client. The race itself shows only under the stress test that found it.

## Cost

None.

## After the review

An independent review showed that waits on dependent stages were not seen. Every stage is now tracked. An abandoned poll holds its page back
until the caller waits again, so no stage sees versions that the next poll returns. If a wait times out while a stage is already running,
the next poll repeats them.

## Combined futures

A second independent test of the clients found two more cases. `isDone` ran the dependent stages of an abandoned poll, and the next poll repeated the page. It now counts as received.

**The other is open.** A timed-out wait for `allOf(poll)`, `anyOf`, or another future's `thenCompose` or `thenCombine` skips the page. No fix exists within `pollAsync`: those futures are not the
poll's, and it sees the same calls whether a wait for them timed out or not. Repeating the page in both cases would break every program that composes polls. `watch(version).pollAsync()` has an explicit position.
`ChangeFeedTest.nextPollReturnsVersionsAfterTimeoutOfCombinedFuture` is expected to fail.
