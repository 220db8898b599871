# A removal was dated by a time of day that had stepped

**Found by** independent reviews of [the earlier fix](bug-briefly-stalled-removal.md), and by the simulation.

**Symptoms.** A stalled removal took later data if the leader's clock stepped forward, or if the shard failed over to a leader whose clock was ahead. A slow expiry by count kept too many versions
if the leader's clock was behind their commit times. A drop with an id from before the database's creation got a false `version_conflict` if it waited for a failover.

**Cause.** The call's start was converted to a time of day, and compared with commit times from before the step. The shard's clock could not replace them: a version did not record it, and nothing told
whether time without a leader lay between a decision and the call's read.

**Fix.** The read returns an `EpochClock`: the range of log positions that its leader decided, and its clocks at the takeover. The call passes it on, so it survives a later failover.

| The decision | Order (`CallOrder`) |
|---|---|
| Is in that range | One monotonic clock dated both. Only within the read's round trip does the caller's time decide |
| Is below it, and the call began after the takeover | It precedes the call |
| Is below it, and the call may have begun earlier | The times of day decide |

A version's shard time follows from its commit time and the `EpochClock`. The manifest stores it only if the two differ by over 1 ms.

The last row has three new rules. A caller's earlier time is believed as far as the store's clock cannot contradict it, because the new leader may be ahead. If the leader's clocks disagree, the store's time of a version is compared
with that of the call. And a Java client names the last version that it has committed, which precedes the call, as its database does.
A drop now counts from `client_time_ms` and not from its saved id. Python sets that field to the start of the call, and no longer to the time of the send.

**Alternatives.** A shard time in every manifest enlarges every commit. A history of positions in the leader's memory needs a bound, which makes it inexact, and is lost in a failover.

## What no rule can fix

Each case needs a failover between the decision and the call's first reply, so no monotonic clock has seen both. In each row, the two runs give every process the same messages and readings, and need opposite answers.

| Open case | One run | The other run |
|---|---|---|
| Later data is removed | The call begins 100 ms before the commit. The caller's and the new leader's clock are 200 ms ahead | It begins 100 ms after the commit, with right clocks, and the failover takes 200 ms longer |
| An earlier version is kept, or the call is refused | The call begins 100 ms after the commit. The new leader's clock is 200 ms behind | It begins 100 ms before the commit, the caller's clock is 200 ms ahead, and the failover takes 200 ms less |

The store's clock separates the runs only beyond its resolution and the tolerance, 2 s together. A `file://` store has none. In the second row, the rule takes the answer that removes less.

`varve simulate --seed 1718` still reports a refused drop. The saved id was one cause. The other is that its store has no clock and the simulated hosts report no uptime, for which
[no rule is right](bug-false-conflict-after-restart.md).

**Tests.** Seven cases of `RemovalClockTest` and eight of `StalledExpiryTest` failed with the earlier rules, three of them as expected failures. `stalledExpirySparesLaterVersionIfBothClocksAreAheadWithoutStoreClock` and
`expiryCountsFromAnotherClientsVersionAcrossFailoverToClockThatIsBehind` are expected to fail.

**Cost.** No further request. The fields `epoch_clock` and `known_version` in a removal, and two in a manifest while a clock is wrong or has stepped since the takeover. A Java client updates a bounded map for each commit.
A removal that waits for a failover now spares what was created within the lag of its caller's clock, if that lag is at most 2 s or the store has no clock. So it does for a period in which the leader's monotonic clock stood still, as in a suspended VM. Speed was not measured.

Release 0.5.0 replaced this with [another design](../conditional-removals.md).
