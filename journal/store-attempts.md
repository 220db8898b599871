# Slowness must not increase the bytes sent

## The problem

On [60 hosts](full-load.md#one-slow-server), one of 15 store servers was slow for 80 s, and the cluster had not recovered 170 s later. The nodes kept sending that server two to four times its usual bytes.
One node reproduces it in four minutes, without any change of leader. A proxy there saw up to 21 copies of one pack, and closed sockets that still held 714 MB.

No component owned a request. The engine decided copies and retries, the adapter decided timeouts, and the kernel kept the bytes. Nothing could cancel an attempt or count its cost.
The same gap let the attempts of ended operations [exhaust the heap](bugs/bug-abandoned-attempts-exhaust-memory.md).

## The design

| Part | Rule | Where |
|---|---|---|
| One attempt | A body of 16 KiB or more has one unanswered attempt on each key. Segments hedge to their other keys, and late uploads to new names. While a body is being sent, only the prompt success of other writes justifies another copy. A read is not repeated while it receives bytes, and has at most two attempts | `StoreOperation`, `UploadKeys` |
| Progress | A request fails after 10 s without progress, and its connection is reset. Bodies are sent in slices of 128 KiB, through a send buffer of that size. An upload's own timeout lets a running transfer finish | `ProgressTimeout`, the HTTP adapters |
| Queues | With *n* servers, each gets 128/*n* background writes, as many other background requests, 512/*n* large writes and as many large reads. Retries hold at most half. An attempt that is still queued when its operation ends is never sent | `AttemptLimiter`, `AttemptQueue` |
| Cancellation | A large attempt that outlives its operation is cancelled once it is stalled, usually after 0.5 s. Its memory counts until the adapter has ended it. Above 32 MiB the oldest are cancelled, and above 128 MiB no queued kind of attempt starts. Both shrink with a heap below 1 GiB | `AttemptGroup`, `RequestContext` |

Only the queues need to know a key's server. On Amazon S3 *n* is 1, and cancellation and the limit on retries keep slow keys from taking all permits.

Deleted: the limiter of background operations, which a write left at its first failure, the repeats of a large body on one key, and the timeout for each byte.

No numbered rule changes. A cancelled write stays unanswered (R1), and a dropped one was never sent. A losing copy of an upload is an unregistered upload, which sweeps and erasures already cover (R16).

## What each part gains

These use the load of `SlowServerTest`, in virtual time with three seeds: three nodes, four servers and 40 commits/s of 64 KiB. One server gets an eighth of its demand for a minute, and then twice its demand.

| Parts | Seconds until that server is no longer saturated |
|---|---|
| None, or any one alone | Over 117 |
| One attempt, progress | 40 to 45 |
| With the queues | 40 to 45 |
| With cancellation too | 19 to 37 |

The first two need each other: copies keep a server slow under any timeout, and a fixed timeout aborts even single attempts. The queues gain nothing at this size, because three nodes stay below their limits.
`StoreAttemptTest` shows their use: without them, 300 writes to a paused server block a write to another. There, with the engine of 0.5.0, 30 MiB of packs cost a slow server 378 MiB, and 20 MiB of reads 113.

On real processes, with one node, eight simulators and 200 commits/s, one server had 0.8 MB/s for a minute and then 7.5. Release 0.5.0 had 2 to 5% of its commits within 3 s two minutes later, in four runs.
With progress and single attempts for background writes, all commits were that prompt throughout, and the server was saturated for 60 to 70 s after the fault. With all parts that took about 40 s (one run each).
After a pause of 30 s of a store of 36 MB/s, 12 nodes with commits of 4 MB drained their backlog within 30 s, with 2 failed commits. Release 0.5.0 had not recovered after 120 s.

`OverloadTest.boundsLatencyOnSaturatedStoreLink` misses a limit for 9 of 300 seeds, instead of 25. `ManySeedsTest` tolerates two such seeds among 24, and an intermediate build had three.

## Costs

- The send buffer limits one write to about 256 KiB for each round trip, which matters for a distant store. That was not measured. On loopback and a busy machine, an S3 write of 4 MiB took 4.2 to 5.1 ms instead of 3.9 to 5.2, and one of 4 KiB 0.4 to 0.6 instead of 0.5 to 0.7 (medians of three alternating runs).
- A request that hangs delays a pack or an index file for 10 s instead of about 2. If only its reply is lost, a read settles it sooner.
- A read that trickles is neither hedged nor timed out.
- The hedge of an upload leaves an object for the next sweep, so it [starts later](bugs/bug-upload-hedges-stored-extra-objects.md) than that of a segment.
- A connection needs about 25 KB/s. Below that, writes time out and waste their bytes.
- The JDK's HTTP client cannot reset a connection, so an aborted write to Azure still sends its socket's buffer.

## What failed

- **Cancelling every loser at once.** Most copies of a segment lose, and each cancellation costs a connection and a latency sample. The third zone of a zonal log would have lost most large segments. This was rejected unmeasured.
- **Limiting the budgeted hedges of a segment** to one more than its copies. When the store's latency rose tenfold, commits were then shed for 12 of 24 seeds of `OverloadTest`, instead of 5. Only repeats without credit have that kind of limit now.
- **Taking a write as sent with its last slice.** The socket's buffer then needed seconds, which looked like a stall. An attempt that was once seen to be slow now stays so.
- **Trusting "prompt" writes of any age.** When the whole store slowed down, the median rose, the next slow write counted as prompt, and all uploads rotated to new keys. A rotation now needs an attempt that is overdue by the current median.
- **A wrong guess:** that cancellation would leave a slow server with few bodies. The proxy above notices a reset only when it next reads, and had up to 650. A cancelled attempt frees its permit, so the queues do not bound that. The server's bytes still stay below its usual load.

## Under a calm load

Release 0.5.0 (19d25bf5) and 7694314a alternated three times on an otherwise idle 32-core AMD EPYC virtual machine. The newer build also [verifies every block](bugs/bug-unauthenticated-blocks-trusted.md), and has other fixes. These runs do not separate the changes.
They precede 75078310, which changed when an upload is hedged.

```sh
bin/varve bench fleet --block-size 65536 --rate 8000 --duration 30s
bin/varve bench fleet --block-size 4000000 --rate 100 --warmup 12s --duration 20s
```

| Range of the runs | 64 KiB, 0.5.0 (two runs) | 64 KiB, 7694314a | 4 MB, 0.5.0 | 4 MB, 7694314a |
|---|---|---|---|---|
| Commit p50, ms | 67.2 to 67.3 | 67.5 to 67.8 | 196 to 201 | 194 to 196 |
| Commit p99, ms | 104 to 108 | 104 to 109 | 302 to 311 | 300 to 302 |
| p99 of one store write, ms | 103 to 104 | 104 to 106 | 105 to 108 | 105 to 110 |
| Failed or uncertain commits, violations | 0 | 0 | 0 | 0 |
| USD per million commits | 0.966 to 0.967 | 0.955 to 0.960 | 23.6 to 23.9 | 23.5 to 24.6 |
| Node CPU time for a commit | 582 to 604 µs | 749 to 806 µs | 27.8 to 28.4 ms | 32.5 to 36.8 ms |
| Takeovers | 0 | 0 | 0 to 9 | 0 to 3 |

The median CPU time rose by 29% for 64 KiB and by 24% for 4 MB. Commit p99 did not rise beyond the spread of the runs.

The first run of 0.5.0 with 64 KiB has no figures: a timeout of 110 s ended it during verification. In that round, which includes its run with 4 MB, the machine's CPUs waited 150 s for their host, against 2 to 15 s in the others.
