# Placement that sees links

## The problem

A node's capacity came from its CPU count alone. On three virtual machines with links of 200 to 250 MB/s, one node acknowledged at most 1,015 commits/s of 64 KiB, while its default share was 2,667.
With links limited by `tc tbf`, 16 nodes got 60% of what their links carry. Only 8 led, and 11,096 and 12,213 of 48,000 commits failed in two runs, with 132 and 201 takeovers. With `--min-leaders 16` none failed.

## How a node learns its link's rate

Only the chosen option was built. The others were rejected by calculation.

| Option | Assessment |
|---|---|
| The speed that the interface reports | A virtual interface reports none, or one that it does not reach |
| A burst to a peer at start-up | It measures a cold JVM and a cloud's burst allowance, and fills a leader's link during a rolling restart |
| The highest rate of recent writes, as in BBR | It is only about 1.3 times the mean, so a cluster that keeps its links half full would never find that they are faster |
| Only the rate during a saturation | The first load always overloads a few cold leaders. 40,000 commits/s would start on 15 |
| **That rate, and until then an assumption that starts at 1 Gbit/s and grows with the rate sustained for ten minutes** | Chosen. The load starts on 98 leaders. On fast links, the surplus logs cost store requests for about an hour. On links below the growing assumption, one leader saturates its link briefly, and again after six hours |

## Wrong guesses

- **A capacity for each node.** The first node to measure 9 MB/s was compared with peers that still assumed 125, and gave them 10 of its 11 shards a moment before they measured the same. All links now count as equal, and a single slow one is an overload.
- **Slow writes mean a slow link.** A node that was short of CPU time measured 1 MB/s. It now measures nothing under high pressure.
- **The planner only needed more leaders.** A donor served one target at a time, and a moved shard stayed for a minute, so a second wave of spares could get nothing from the first. A donor that is far above its capacity and the others is now exempt from both rules.
- **The load's mean was fast enough.** It needs 3 s, which is a whole ramp. It now follows a surge within a second if spares exist.

## Results in virtual time

Each figure is one seed.

| Case | Result |
|---|---|
| 130 nodes and 256 shards. The load rises for 4 s to what needs about 100 leaders | 63 lead at the end of the ramp, 83 a second later, and 99 after 5 s. The slowest commit takes 208 ms |
| 8 nodes with 10 MB/s, of which 3 lead, get 60% of all links at once | All lead after 5 s, and no stream is sealed |
| 3 such nodes get three times their capacity | No shard moves in 20 s, and no outcome is uncertain |
