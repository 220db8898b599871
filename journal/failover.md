# Shortening failovers

**Roofline.** After detection, a takeover needs three store writes in sequence: the seal, the root swap and the
first segment. That is about 120 ms on the `s3` profile.

## Warm against cold standby

The real `Shard` in virtual time, at 1,000 commits/s, on a store whose requests take 10 to 60 ms. The time runs from
the takeover call to the first acknowledged commit, over 21 seeds and phases of the checkpoint.

| Candidate | Median (range), ms | Store requests, median |
|---|---|---|
| Cold: replays the log since the checkpoint | 425 (267 to 566) | 372 |
| Warm: has received the leader's records | 85 (47 to 122) | 44 |

A cold candidate cannot meet 350 ms. A warm one costs the records' bandwidth, and memory for one checkpoint interval.

Real processes confirm it: `bench failover` at 10,000 commits/s on 8 shards, by the method of
[write-policy.md](write-policy.md#method). A cold candidate gets no records and reads nothing before its takeover. Cells
are three runs: with no other work, and at load averages of 55 and 108. Both clusters shared the machine.

| Candidate | SIGTERM stall, ms | SIGKILL | SIGSTOP | Commit p99, ms | Node cores |
|---|---|---|---|---|---|
| Cold | 377, 362, 511 | 926, 1,332, 3,210 | 871, 955, 1,337 | 653, 1,021, 2,623 | 4.6, 5.9, 5.8 |
| Warm | 128, 181, 155 | 506, 511, 810 | 672, 737, 791 | 245, 340, 695 | 5.3, 5.9, 5.8 |

## Real processes

The first `bench failover` at full load had two problems that virtual time does not show. Reads reached a p99 of 0.7
to 1 s while a leader was paused, and writes stalled for 0.6 to 1.1 s when a restarted node took its shards back.
Each comparison below is three alternating runs on a 32-core virtual machine. Its host withheld up to 5 cores on
average in half of the runs, so only consistent differences count.

| Change | Figure | Before, ms | After, ms |
|---|---|---|---|
| Reads without a leader go to the standby; new standbys read the log a second later; records are applied while seals are in flight | Read p99 during SIGSTOP | 752, 1,047, 936 | 735, 630, 699 |
| The same, in the second comparison | | 828, 935, 621 | 575, 579, 581 |
| Rejected: a busy node hands over one shard a second | Write stall at a rejoin, undisturbed runs | 590 to 724 | 422 to 694 |
| A node runs the commit path on a memory store for 0.7 s before it joins | The same, in the one undisturbed pair | 504, 733 | 285, 358 |

The first three changes were measured only together. Before them, any node with a block read replayed hundreds of
segments from the store, just when the new leaders needed it.

I guessed that a new process was overwhelmed by eleven shards at once. It stalled as long with one, so the cost is
first use of the code. Spacing the moves also kept the node cold until the next failure: the SIGKILL stall rose from
298 and 325 ms to 474 and 605 ms. The commit "Shorten failovers under load" has that version.

## Reads during a pause, and a node's return

After those changes, read p99 during a pause was 643 ms and a restarted node stalled writes for up to 911 ms.

| Finding | Change | Its own effect |
|---|---|---|
| The client waited 200 ms for the leader, and the next node 100 ms more, for each request of a read | Nodes skip a leader whose probe is overdue, and the standby catches up meanwhile | Slowest read in virtual time: 575 to 701 ms, then 386 to 563 |
| The standby read the store even for a version that it held | It answers at once, as a leader does | 366 to 519 ms, then 255 to 321 |
| A read that waited for an index page made the takeover apply the log twice | The takeover fails that read, and the new leader answers it | Not measured alone |
| A node that had just joined was the standby of most shards, with no log. A SIGKILL then took 570 to 680 ms a takeover | The leader sends the log tail, and the former standby keeps its turn for 8 s | Not measured alone |
| The 0.7 s warm-up ran only 200 to 400 commits on a busy machine: it loaded classes and compiled little. A takeover took 110 ms, and the shard then answered nothing for 700 ms | 5,000 commits, and then one shard every 150 ms. A node that is offered only idle shards skips both | Slowest commit at a return, one run each: 916 and 621 ms, then 416 and 386 |

Together, three runs of `bench failover --warmup 12s`. The earlier figures come from a quieter host and from 30 s runs,
not from alternating ones. This host withheld 2 to 3 cores on average.

| ms | Before | After |
|---|---|---|
| Read p99 during SIGSTOP | 589 to 686 | 298, 313, 315 |
| Stall at the return after SIGTERM | 324 to 499 | 185, 216, 255 |
| Stall at the return after SIGKILL | 298 to 911 | 189, 263, 271 |
| Stall after SIGTERM | 177 to 225 | 162, 185, 217 |
| Stall after SIGSTOP | 751 to 827 | 827, 829, 965 |
| Stall after SIGKILL | 268 to 339 | 436, 468, 484 |

The cost is that a restarted node gets its shards about 3 s later, and serves block reads while it is still cold.

## Why SIGKILL is not instant

Linux frees a killed process's memory before it closes the sockets. For an idle JVM with a touched 4 GiB heap that took
48 and 56 ms with huge pages, and 756 ms without. The stall is that time plus about 160 ms. A probe round also ignored a close that
came after it had asked the witnesses, and ran to the failure timeout. With a close after 260 ms, the slowest commit in
virtual time was 578 to 621 ms, and is 409 to 431 ms now. The runs above precede that fix. Two runs after it, at a load
average of about 60, stalled for 576 and 617 ms, so **the 350 ms target is not confirmed**. In the first, detection took 308 ms
and the takeovers 119 to 194 ms. In a traced kill, the sockets closed after 150 ms and the verdict came 237 ms later, with a
node that had just started as the only witness. After a refused reconnection a witness now gets 40 ms instead of 200; that
is tested only in virtual time. The takeover's three writes stay in sequence, because a leader may write only after its root swap.

## Block reads behind the response budget

A read of a block of unknown size reserved 4 MiB of the node's response budget, which then admitted about 90 at once.
Any slow period left a backlog that took seconds to drain. `readBlockAsync` now declares 256 KiB until the client has met a larger
block. In one run each, block read p99 fell from 2,703 to 142 ms, and read p99 during SIGSTOP from 1,389 to 302 ms.
The first run also had a shorter warm-up (4 s against 10 s).

## 10,000 clients

A client had up to three connections to a node, so 10,000 would exceed 20,000 file descriptors. A quiet client now
sends probes on its request connection, and closes an idle block connection after 15 to 30 s. Each waiting client also asked
the standby for the new leader every 20 ms: 60,000 requests a second from 1,200 clients (calculated). One with a single call
now asks every 120 ms. A run with the 20 ms interval, on a machine busy with other work, reached a load average of 700 and
did not finish. [Scale](release-0.1.0-figures.md#many-nodes) has the result on an idle machine.

## A run that collapsed

One of three runs at ec5a578 failed 67,306 commits, with the simulator and the generator behind too. Six more runs were made to
reproduce it, and none did, so its cause is unknown. Three of those six stalled for 410 to 654 ms after SIGKILL, whereas three runs of
7b77a9d had stalled for 262 to 341 ms on another machine. The two commits were not compared alternately.
