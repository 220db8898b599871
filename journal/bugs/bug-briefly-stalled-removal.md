# A removal took later data after a short stall, a failover or a delay over HTTP

Found by an independent review (the short stall) and an independent test of the clients (the other two).

## Symptom

An expiry by count or a tag deletion removed what was created after its start: if its link stalled for under a second, if the leader crashed after a longer stall, or if it had no log position and was delayed.
A drop did so after a short stall if the caller's clock was ahead.

## Cause

The start of a call counted only above an age of a second, and the caller's clock could raise it by another. That age came from the shard's clock, which omits the time without a leader. An expiry without a position ignored its request id's time.

## Fix

The start always counts. It is the caller's time, within a range on the leader's clock whose width is the round trip of the position's read, `max_error_ms`. After a round trip above 10 ms, the client reads once more and keeps the narrower range.
The range begins no later than `leader_time_ms`, from the leader that answered the read, so a failover does not move it. Without a position, the time of a request id that is over a second old counts.

A commit time in the future comes from a clock that was ahead. A call that is under a second old ignores the times then, as before.

A tag also records the shard's clock, which can prove that it is older than the call. No clock can prove that across a failover to a clock that is behind, which the simulation hit in 1 of 1,300 seeds.
So the Java client remembers the creation times of its last 10,000 databases and tags, and a removal names them. Another client's tag or database can still be refused then, without effect: one drop was, in seeds 1 to 3,000.

## Regressions of the earlier fix

The same test of the clients found two. After one reply that took over a second, an expiry kept earlier versions and a tag deletion was refused: the range is now as wide as that round trip, so a right clock is believed.
And a removal in a `Job` without a key counted from `newJob`, because two empty keys were equal. It now counts from its own call, as `removalInJobCountsFromItsOwnCall` shows.

## After the review

An independent review found two more cases. The search for the latest version stopped at versions from a clock that had been ahead, so an expiry beside a writer kept too much. It now begins at the last reset of the commit times that precedes the call.
And after a failover, a caller whose clock was ahead reached the late end of the range, which still came from the shard's clock. That end now comes from `leader_time_ms` too, unless the leader's own clocks disagree.
`expiryBesideWriterPassesVersionsOfClockThatWasAhead` and one case of `stalledExpiryKeepsItsStartAcrossFailover` failed before.

A third case had a node and its caller on one host whose clock was ahead. They outvote the store for the removal, while other writers' commits get the store's time. While the leader's clocks disagree, it now also compares ages:
a version's by its highest reading, and the others by the shard's clock. A call that waits for a failover can then be refused without effect. `RemovalClockTest.stalledRemovalSparesLaterDataIfNodeAndCallerAreAhead` failed before.

## What remains

| Case | Why |
|---|---|
| The caller's clock is ahead, and both reads are slow | Slow requests with that clock give the same readings as slow replies with a right one. Assuming the former would refuse correct calls on every slow link |
| The caller's clock is behind, and both reads are slow | The same readings in reverse, so another client's versions from just before the call are kept |
| A request without a position is delayed by under a second | It equals a prompt request from a clock that is slightly behind, whose expiry would silently keep versions |

Each has a test in `StalledExpiryTest` or `RemovalClockTest` that is expected to fail. [A later fix](bug-removal-dated-by-time-of-day.md) covers steps of the leader's clock, and failovers.

## Tests

`StalledExpiryTest`: the cases of a short stall, `stalledExpiryKeepsItsStartAcrossFailover` and `delayedExpiryWithoutPositionCountsFromItsRequestId` failed before. `slowReplySparesNothingThatPrecededTheCall` guards against false refusals.

## Cost

Six wire fields, none of them in a commit, and one for each stored tag. One more request, without store access, for a removal or a policy change whose first read took over 10 ms. If the caller's clock is behind, what was created within a reply's delay before the call counts as later.
Without a position, a clock that is over a second behind keeps the versions of that lag.

Release 0.5.0 replaced this with [another design](../conditional-removals.md).
