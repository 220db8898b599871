# A drop or an expiry removed data that its caller had not seen

Found by an independent test of the operator's tools.

## Symptom

A confirmation of "0 blocks" removed newer data. A drop that had waited in a paused node removed a database that was created after the
caller had given up.

## Cause

A removal named only a database name or a rule, which the leader evaluated on arrival.

## Fix

After a prompt, the request carries the estimate's horizon. An expiry stops there, and a drop is refused if the database has a later
version. The digest omits that bound, so a repeated command is still replayed.

The new rule R19 covers delays. The clients read the log position before a drop, an expiry or a tag deletion, and the leader refuses the
request if the database was created or restored after it. The argument: a position that was read before the request was sent precedes every
later creation. A deposed leader reports a lower position, which can only cause a refusal without effect.

A request without a position, from 0.3.0 or plain HTTP, has only the time in its id. It is refused if that precedes the creation and is over
a second, or its timeout, old. A wrong clock weakens only this fallback.

## Alternatives and mistakes

Enforcing `timeout_ms` from the issue time would refuse legitimate re-sends, which keep their id. The first version checked inside `Expiry`,
and so broke expiry by policy, which has no request id.

## Tests

`DelayedRemovalTest`, `InterruptedCommandTest` and two rule mutations of R19.

## Cost

One more round trip for each removal. The field `max_horizon`, `ExpiryRule.limitTo` and an overload of `Job.dropDatabase`. A caller without
a position whose clock is behind by over a second cannot remove from a database that is younger than that lag.

## After the review

An independent review found four more cases. A call whose link stalled read its position after the re-creation, so removals now carry
`run_start` too, and a database records the shard time of its creation. A slow reply must not refuse an ordinary drop, so the time in the
request id has to agree: a caller whose clock is ahead lacks this part of the protection. A restore records its time of day for requests
without a position. A tag records its position, so a late deletion spares a new tag of that name. A late expiry counts its kept versions
from the version at its position.
