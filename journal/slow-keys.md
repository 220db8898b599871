# A store that is slow for some keys

## Problem

With a sixth of the keys delayed by 10 s for 15 s, 62,000 to 530,000 commits failed. The fault was applied to single classes of keys in virtual time: 8 nodes, 256 shards,
4,000 commits/s. Each cell is the commit p99 during the fault, for seeds 1 and 2. It is 60 ms when calm.

| Slow keys | Before | With overflow keys |
|---|---|---|
| All | 13 s, 13 s | 16 s, 21 s; without those evictions 0.25 s, 0.35 s |
| Only slots | 13 s | |
| All but slots | 0.6 s, 17 s | |
| All but node records | | 0.25 s, 0.38 s |
| All but slots and node records | 75 ms, 61 ms | |

So there were two causes, and removing one gains nothing. One slot in 216 has three slow keys, and a node writes 80 slots a second, so every log stopped within seconds.
And a node with a slow record was evicted although its log worked, after which the takeover waited for seals, the stream record and roots, each for 10 s.
Reads had a third cause: "latest" waited for the stream record, which is one key.

## Options for the log

A seal must stop the writer, so the writer must touch a key that the sealer writes, and that set is finite. No design is immune to every set of slow keys.
The question is how often the writer needs that set, and what the sealer pays for its size. Only the last option was built.

| Option | Result |
|---|---|
| Leave the stream for a new one | The stalled slot must be sealed, in the same slow keys, and a sixth of the roots hang |
| Ten keys for each slot | Each takeover writes 120 seals instead of 36, and each probe of a gap reads ten keys |
| Each segment declares the next slot's key count | The first stall comes before the writer has noticed the fault, on about one node in 25 |
| The writer raises the key count in the stream record | Free for readers and sealers, which use the record anyway. But it is one key, so a sixth of the nodes stall |
| The sealer lists further keys after its seals | One more round trip in each takeover, and a listing in each read |
| **A flag with six keys enables nine more keys for each slot** | The writer needs the flag once for each stream, and finds it slow with a probability of 1 in 46,656. A takeover seals it in its first round |

## Rule S13

The flag is a write-once register like a slot: "some key is set" and "all keys are sealed" exclude each other, and both are permanent, because it is never deleted.
A copy reaches an overflow key only after the flag is set. So a sealer that has sealed the flag knows that the three regular keys are all, and any other seals twelve.
A reader needs no order between its reads: a segment that was confirmed before the walk began had its flag set before that too.
`overflow-keys.pml` has no violation in 3.9 million states with two walkers, and detects six mutations. Release 0.2.0 would seal only three keys, so the stream record has a new type, which it refuses.

A timer would also send twelve copies in each outage and on each saturated link. So a write moves on only when it is four median latencies old, and other writes
of at least its size in total have been answered promptly in the second half of that time. After 16 median latencies any prompt write suffices: 200 callers that each waited
for their commit left only heartbeats as evidence, and over 1,000 of their commits took 10 s. Now the slowest takes 1.3 s.

That was not enough on real processes, which still failed 136,000 commits with their CPUs 92% busy. The virtual load's segments were below 16 KiB, where congestion is not detected.
With larger ones, the late replies of slow keys counted as a saturated link, which suspends all further copies, and they raised the 95th percentile, and so the delay of hedges, to 10 s.
The latency of a write is now ignored if a write of about its size that started half a second later has been fast (`ReorderingDetector`).

With that, `bench disturbance --events slow_keys --rate 10000 --databases 4000` had no failed or uncertain request and no takeover, in one run on a shared machine with the nodes 44% busy.
The commit p99 during the event was 0.4 s, and the slowest commit took 6 s.

## The change to S6

A segment that is sent after a read arrives, and becomes durable, proves that no end was published before. An end has a seal, so it is not at or below a durable slot;
and every slot below an end had a copy when that end was published, which this one had not. The read of the record stays, for idle streams, and the earlier proof counts.

## Costs

A takeover waits for nine seals instead of three. The slowest commit after two crashes, in virtual time over 120 seeds:

| | Median, ms | 90th percentile |
|---|---|---|
| Before | 231 | 257 |
| With the flag | 237 | 283 |
| Three copies of the flag's seals | 230 | 256 |
| Also two copies of the slots' seals | 210 | 251 |

All seals now have two copies. A stream whose flag is set keeps it, and its takeover needs one more round. A probe of a stream's tail has six more reads.

A takeover, a handover or a checkpoint *during* the fault still waits for its slow keys: a root cannot have an alternative, and a seal needs all keys. So does the read of a block
or an index page in a slow key. Those requests are late, and do not fail. A zonal slot has one key in each zone, and relies on their delays being independent.

## Trimming without listings

The trimmer listed its stream every round, which was a tenth of a node's Java samples. It now deletes the keys that the writer used. A copy that arrives after its deletion
still needs a listing, so a busy stream is listed every twelfth round, and an empty one at doubling ages.
