# Confirming a write by reading it

**Problem.** With three copies of each segment, `fleet` had a median of 1.22 times one store write's, against a target of
1.2. The p99 of `hot` and `blocks` was about half of SlateDB's, and in some runs more. No
[division of the write budget](write-policy.md#dividing-the-budget) gained more than a millisecond at the median.

**Cause.** I had assumed that three copies give the fastest of three replies. They do not. The copy that *takes effect*
first wins, however slow its reply. A faster reply to another copy is a 412, which proves nothing until a read shows
whose object the key holds (R1).

**Design.** `ReadBack` starts that read without waiting for a 412: up to four reads of the object's last 4 KiB, while the
write is unanswered. A read costs a twelfth of a write and sends no payload.

- The writer's own bytes confirm the segment. That is the proof that R1 already accepts.
- A miss shows that the request is slow, not the reply, so it starts a hedge. With copies under way, early misses do not.
- The first read's delay rises after a miss and falls after a hit, so that 21% miss. That tracks when this store makes
  writes visible, and keeps the hedges of bulk segments within 1.3 bytes per payload byte.
- There are no read-backs after throttling, or on a store with a median write under 4 ms.

## Each change by itself

[Virtual time](write-policy.md#method); cells are p50 / p99 in ms.

| `hot` on `s3` | Latency | Writes a commit | Reads a commit |
|---|---|---|---|
| Three copies | 46 / 75 | 0.12 | 0.03 |
| Twice as many segments | 46 / 72 | 0.24 | 0.06 |
| Five copies | 45 / 70 | 0.20 | 0.06 |
| Read-backs | 40 / 63 | 0.12 | 0.10 |
| Read-backs and twice as many segments | 38 / 59 | 0.24 | 0.21 |
| **Read-backs and five copies** | 37 / 59 | 0.20 | 0.12 |

Five copies are sent only for 22 or more commits a segment, on a node with at most two busy shards.

| `fleet` on `s3` | Latency | Writes a commit | Reads a commit |
|---|---|---|---|
| Three copies | 47 / 77 | 0.19 | 0.05 |
| And one read-back | 41 / 69 | 0.19 | 0.10 |
| **And up to four** | 41 / 63 | 0.19 | 0.16 |
| Two copies and two read-backs | 43 / 72 | 0.13 | 0.13 |

The last row would also meet the targets, for two thirds of the writes. I kept three copies because p99 is the main figure.

| 2,000 commits/s of 64 KiB | `s3` | `s3-wide` | Bytes per payload byte |
|---|---|---|---|
| A hedge at the 78th percentile | 76 / 149 | 59 / 113 | 1.24 |
| **Hedges after misses too** | 66 / 111 | 43 / 86 | 1.21 to 1.24 |

Smaller segments were a wrong guess. With read-backs, 256 KiB in place of 512 gained 8 ms of p99 on `s3`, lost 2 on `s3-wide`
and doubled the writes.

## Real processes, and a store that makes writes visible late

The simulator applies a write at a uniformly random instant of its latency. Nothing here shows that S3 does, and a real
store may make an object visible only just before it replies. So I also ran a simulator that applies each write in the last
tenth. One node and one worker, by the [same method](write-policy.md#method). Cells are two runs, the second
on an otherwise idle machine, whose host withheld much CPU time in the 64 KiB run.

| Load | Effect | Before | After | USD per million commits, before and after |
|---|---|---|---|---|
| `hot` on `s3` | Uniform | 51 / 85, 49 / 79 | 42 / 68, 39 / 61 | 0.57, 0.98 |
| With three copies | Uniform | | 45 / 68, 43 / 68 | 0.57, 0.61 |
| `hot` on `s3` | Late | 45 / 68, 42 / 63 | 41 / 61, 38 / 57 | 0.55, 0.95 |
| 64 KiB on `s3-wide` | Uniform | 66 / 127, 69 / 175 | 48 / 97, 52 / 103 | 0.76, 0.82 |
| | Late | 62 / 106, 67 / 119 | 61 / 119, 66 / 126 | 0.75, 0.80 |

**On a late store read-backs gain nothing**, but copies then do give the fastest reply, so small commits are as fast on either.
The gain in the third row is that of five copies: in virtual time, read-backs alone leave 39 / 61 unchanged. The policy
sends less than a third as many reads there. The last row's loss is unexplained: virtual time gives 104 ms before and
101 after. On such a store, 64 KiB commits would have about half of SlateDB's p99, with no margin.

**Cost.** On `fleet`, 0.11 more reads a commit, 0.04 USD per million commits, and 4 to 7% of node CPU time.

**Result.** With three nodes on an otherwise idle 32-vCPU machine, one 10 s run each at commit 471cbdf:

| Workload | Latency | Compared with |
|---|---|---|
| `fleet`, 40,000 commits/s | 44 / 68 | One write: 42 / 103. It took 0.181 writes a commit and 1.01 USD per million |
| `hot` on `s3` | 41 / 71 | SlateDB: 73 / 270 |
| 64 KiB on `s3-wide` | 45 / 97 | SlateDB: 84 / 226. It took 1.22 bytes per payload byte |
