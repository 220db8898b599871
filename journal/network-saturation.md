# Large blocks on a limited network

**Problem.** `fleet` with 64 KiB blocks ran at 5,000 commits/s on 4 virtual machines and collapsed at 40,000 on 14,
with more than half of the CPU idle. Loopback had never limited bandwidth. Each figure below is one run.

## Wrong guesses

- **Cold code.** A warm-up of 50 s instead of 16 s collapsed too.
- **Enough bandwidth.** I measured the links only after five failed runs: 240 to 355 MB/s one way, through a tunnel.
  2,500 commits/s a node need 175 MB/s in and 215 MB/s out. Even a single node failed at that rate.

## First amplifier: every node replays every log

In the collapse the simulators sent 1.4 GB/s and received 0.3 GB/s. By the code, a block read goes to any node, which
asks the leader for the location and after 100 ms replays the shard's log instead. Replay read the last 128 KiB of each
512 KiB segment, nearly all of it block bytes. Two changes followed, and were measured only together:

- `SuffixEstimator` sizes the read from the records of earlier segments.
- A block read probes a slow leader, and postpones the replay by 1 s if the leader answers. The cost is that a block
  read can wait that second for a leader that answers probes but cannot reach the store.

| 2,500 commits/s offered a node | Store reads a node, MB/s | Acknowledged a node and second |
|---|---|---|
| Before, 4 nodes | 116 | 1,220 |
| After, 8 nodes | 17 | 1,290 |

The read traffic fell, but the collapse remained.

## Second amplifier: re-sends (not fixed)

64 nodes reached 40,000 commits/s at the end of the ramp and collapsed within 3 s. The generators then sent 12.9 GB/s
for 2.6 GB/s offered, and nodes made 19 store reads for each acknowledged commit. 300 nodes behaved alike.

The likely mechanism is in `RetryLoop`. After 200 ms of silence, which one TCP retransmission timeout produces, the
client re-sends every pending request to another node, outside the retry budget. Earlier attempts stay queued, and
the other node forwards the payload to the same leader. Re-sends after `OVERLOADED` carry the payload too.

Options not yet tried: re-send a pending mutation only after the leader has changed, count the retry budget in bytes,
and limit the bytes in flight to each shard.

## Method

Two results were lost by stopping machines too early: the 300-node run's verification and the report of
a failover with 10,000 clients. On one shared machine that failover ended twice without a report, because a restarted
node came back too late for the next signal.
