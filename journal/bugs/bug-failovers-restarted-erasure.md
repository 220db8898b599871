# No erasure completed while its shard failed over every minute

**Found by** a fourth independent test of the operator's tools: beside a stalled shard, 1 of 84 erasures completed. **It stays open for epochs below about 40 s.**

**Cause.** One leader had to finish the wait for log segments and the purge. Its successor began both again, and with them the two minutes before a redaction. That needed no stalled shard.

**Fix.** A new leader that finds a queued erasure waits for the segments at once. Two counters of the shard hold when the first unfinished wait began, and before which time of the shard clock all sections are gone.
An erasure that was released before that time is purged without another wait. That is safe: its release was durable before the listing began, and every later release has a later time, because the counter's own decision saves the clock.

The age of the erasure was rejected as the start of the two minutes. Every failover of a shard with a retention could then have started a redaction of all streams.

Seconds until a dropped database was erased, in virtual time, with one commit a second and crashes of the leader. A dash is over 900 s. Each figure is one run.

| Epoch | 30 s | 45 s | 60 s | 75 s | 120 s | 180 s | No crash |
|---|---|---|---|---|---|---|---|
| Before | - | - | - | - | 155 | 155 | 155 |
| After | - | 215 | 235 | 260 | 155 | 155 | 155 |
| Before, beside a stalled shard | - | - | - | - | - | 590 | 250 |
| After, beside a stalled shard | 585 | 335 | 350 | 335 | 475 | 410 | 250 |

The original zonal case gained little, because each outage of a zone ends two epochs: those of one shard lasted 3 to 60 s, and about 25 s on average.
In one run on real processes, with two of eight shards stalled, 6 of 56 erasures were complete after 506 s, and 14 of 57 after 586 s. Before the fix, none of 45 was after 497 s. No complete erasure left a value in a store.

**What is left.** A leader's first round starts after 15 s, and a purge deletes its files 15 s later, so that readers rarely lose them. Shortening either would add work to each failover, and only lower the limit. That was not built.

**Tests.** Three cases of `RepeatedFailoverErasureTest` failed without the fix. One also fails if any finished wait counts for a later release. With a failover each 25 s, the erasure stays incomplete and ends once a leader stays, which a further case checks.

**Cost.** After a takeover with a queued erasure: two decisions, a listing of the log every 15 s until the earlier segments are gone, and at most one more purge.
