# Usage in a period

## Problem

`varve usage` had the commits and block reads since a database's creation. A bill needs a period, bytes and CPU time. The figures must survive failovers, and a commit must not pay for them.
The rejected options were compared by argument.

## Where the figures live

| Option | Verdict |
|---|---|
| A metric for each database | 12,000 labels on each of 300 nodes, and a node's counters end with it |
| An object that each node writes each hour | A query reads 7,200 objects for one day, and tenants' names enter objects that no erasure covers |
| Sums over the manifests | They expire, and have no sizes |
| Counters in the database's entry, with samples | Chosen. A commit writes that entry anyway, so commits and written bytes are exactly as durable as the commit |

The first change of the counters in a minute stores their earlier values, and likewise in an hour and a day. A period is then one seek and a subtraction. The samples are rings of 180, 840 and 400 keys,
because a deletion would need a read in the commit, or a pass of its own. That bounds them to about 65 KB for a database that is always busy. The start of a period is rounded down, and reported.

The entry first had the sample's time in milliseconds and an id of the series of samples. The minute and the database's first version do the same, with 7 bytes less in each commit.

## Reads and CPU time

Reads make no decision, so the leader counts them in memory. It saves them after 10 s, where it was a minute, and before a handover. A crash loses those seconds. A durable count for each read would cost it a log write.

CPU time is the duration of a database's turns in the fair queues, which the scheduler measures already. A thread's CPU clock would be exact on an overloaded host, but it costs a system call twice a turn,
and it misses the table work that computes on another thread while it holds a turn. Network threads, store requests and checkpoints serve all tenants together, and are not counted.

Row conversions run on whichever node a client uses. Each node sums its workers' turns, and sends them after 5 s in one request for each shard. Less than 10 ms is not saved by itself, so that a watch does not keep an idle shard writing.

## Cost

A commit writes about 12 more bytes in its entry, and 8 more once the database has CPU time. Each turn reads the clock once more, and updates one map entry. The effect on a commit's latency and CPU time was not measured by itself.
