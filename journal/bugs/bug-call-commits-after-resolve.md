# A call that began before a resolve committed after "cancelled"

Found by an independent test of the clients. The manual had admitted the case of another process.

## Symptom

`resolve` of a key said cancelled. An earlier `runSteps`, transaction commit or `Table.append` of the same client then committed, and so did
the call of another process whose link had been down.

## Cause

A run was dated by the log position that it read. If it waited for its input, its batches or the network, it read a position after the
fence.

## Fix

A run now begins with its call, or with `newJob`. R10 changed as follows. A fence stores the shard time F. `get_log_position` also returns
the shard time S. The client measures the time E from the start of the run to that reply, and sends S - E with each attempt. The leader
supersedes the run if S - E < F.

The argument: a fence after the read has a higher position, as before. For a fence before the read, S - F is at most the real time between
the two, because the shard clock never runs faster than real time and a new leader continues from a durable reading. If the run began before
the fence, E exceeds that real time, so S - E < F. E is increased by 0.1% for the drift of monotonic clocks. No time of day is used. A host
whose monotonic clock stops, as in a suspended virtual machine, has only the protection of the position.

The error is on the safe side: a run that began shortly after another process's fence is superseded if its reply was slower than that
interval, or the shard clock stood still in between. The client remembers the fences that it was told of and names the last one, so this
never happens to a retry after its own refusal or resolve.

## Alternatives and mistakes

The suggestion was to return the age of the key's fence with the position. That needs an index read and a request for each call, whereas the
position is answered from memory and shared by all calls to a shard. Registering runs in the client would have fixed only the case of one
process.

## Tests

`FinalOutcomeTest` (the tests whose names start with `resolveStops`, and two that a later call must pass), Python's
`test_final_outcomes.py`, and two rule mutations of R10. The checker now flags every call that began before the report, and not only those
that had ended. The workload has jobs whose steps wait.

## Cost

New fields `Request.run_start`, `LogStatus.shard_time_us` and `KeyEntry.fence_time_us`. A single call sends no further request. A run of
several requests sends one more, without store access, if its key has a fence that it did not know. Each client remembers up to 10,000
fences. Speed was not measured. Clients and leaders of 0.3.0 keep the narrower rule.

## After the review

An independent review found that a command which was still starting escaped the resolve. A keyed command's run now begins with its JVM,
through a new overload of `newJob`; the launcher script before it is not counted. Such a run reads the shard's clock three times and takes
the fastest reply, so that an immediate rerun is not superseded.

The review also found a regression: a run that began 10 s after a fence was superseded because the leader was paused for 15 s, and its saved
id stayed unusable. Fences now use the shard clock plus its stops, which the new counter `STOPPED_TIME` carries to the next leader. Only
time without a leader, and an idle leader's time after its last segment, is still missing. A supersession by time alone is not recorded
under the id.
