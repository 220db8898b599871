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

In the other, a timed-out wait for `allOf(poll)`, `anyOf`, or another future's `thenCompose` or `thenCombine` skipped the page. It was first judged unfixable, because the poll's future sees the same calls whether
such a wait timed out or not. That argument overlooked the list: a caller that has received versions reads it.

The list is now a `FeedPage`. Unless a wait or a stage of the poll itself has taken it, it counts as returned at its first read. A poll that begins earlier fetches the same versions, and whichever list is read first
has them. So a program that reads its pages late still gets each version once. Emptying an unread page at the next poll would starve a program that always polls before it reads.

`nextPollReturnsVersionsAfterTimeoutOfCombinedFuture` fails without this in all five forms. `composedPollsReturnEachVersionOnce` covers late reads.
The cost: with a combined future, `getLastVersion` and the next poll do not advance until the list is read. A function of the caller that reads the list has received its versions, even if its result is then discarded.

## Stages of the poll

An independent review passed a stage of the poll to `allOf`, in two ways.

**A stage that completed before `allOf` was called** gets no dependent, and counted as received. Now the existence of a stage proves nothing: only a read, a successful wait or a poll from within a stage's function does.
The last keeps a loop such as `pollAsync().thenRun(...)` advancing. All four forms of `nextPollReturnsVersionsOfStageThatIsCombinedLate` failed before, and `stageThatPollsAgainAdvancesWithoutReadingThePage` guards the loops.
The cost: a program that never reads a list, never waits, and polls from outside the stage's function gets the same versions again.

**A stage whose function reads the list** is open, and no fix exists in the feed. Take `anyOf(poll.thenApply(f), other).get(timeout)`, followed by a poll after the page has arrived.
Whether `get` returned or timed out, the feed sees the same calls: `thenApply`, one new dependent, the read by `f` and the next poll. The future of `anyOf` is a plain one, which reports no wait.
After a return the next poll must advance, and after a timeout it must not. Never advancing would repeat every version for the common `thenCompose(x -> feed.pollAsync().thenApply(f))`.
`nextPollReturnsVersionsThatCombinedStageHasMapped` is expected to fail.
