# Credits, paced probes and known nodes

## Problem

On 24 virtual machines, 2,400 clients sent 2,000 commits/s of 64 KiB to one database. The leader carried 1,650/s, got a queue of 0.5 s, and was replaced. For two minutes its successors then decided 50 to 500/s,
while the cluster received and shed 6,000 to 12,000 blocks a second. Each host had 9,000 connections. 81,529 commits failed, and 6,268 were uncertain.

All flow control was in the client, and had been tuned with four busy clients. With 2,400 that each send one commit a second, every limit for one client is no limit at all:

| Limit of one client | For 2,400 clients |
|---|---|
| A window of at least 2 calls, re-sent every 150 ms | 32,000 blocks a second |
| A retry budget of 1 MB, and then one re-send every 500 ms | 36,000 blocks at once, and then 4,800 a second |
| A probe every 100 ms, and every 20 to 120 ms to the standby | 24,000 a second on the slow leader, and more on its successor |
| One node after another while attempts fail | Every client connects to every node, and each of those becomes slow too |

## Decision

**The node says who may send bytes.** A client asks for a credit before it re-sends a mutation of 16 KiB or more, and before any such mutation while the node reports a queue. The request is small, and waits on the node in `CreditGate`.
It names the request id, so a copy of a mutation that is still in progress waits for the original. A client that meets no trouble never asks.

| Option | Assessment |
|---|---|
| A retry delay that grows with the node's backlog | It works for every client, HTTP too, and needs no new message. But each turn still sends the blocks, and the node must know its rate. Not built |
| A small HTTP/2 window | Probes and reads share the connection, and the smallest useful window times 2,400 is 150 MB. Not built |
| A credit for every large mutation | One more round trip and request in the calm case. Not built |
| **Credits after the first sign of trouble** | Chosen |

This is one more control loop, and the only one that sees all clients. Its limit rises by half of each prompt response, falls by half of each late one, and by twice each shed one.

**The node paces probes.** Each answer gives the client a time for its next probe, 0.5 ms after that of the previous client. A few clients never notice it.
On 300 hosts, a leader with 280 commits/s also got 1,600 probes a second, because the usual latency there exceeded the probe delay of 100 ms. A client with few mutations on a node now waits four times their usual latency.

**A client stays with the nodes that it knows** (`DetourNodes`). It no longer connects to a standby, because its own endpoint forwards requests and learns of the new leader.

## Safety (R11)

A request for a credit has no effect, so it is no attempt: it neither makes an outcome uncertain nor proves anything about an earlier attempt. Only an answer to the mutation ends a call.
The seeded simulation's blocks are too small for credits. With the threshold lowered to one byte, 600 seeds had no violation. A rule mutation counts a failed request as a refused attempt, and a scenario detects it.

## Results

`LightClientsTest`, in virtual time, has 600 clients and 12 nodes. Each row is one seed, and names the change that it shows.

| Case | Change | Before | After |
|---|---|---|---|
| Twice the link's capacity: blocks sent in 15 s, and commits acknowledged | Credits | 9,518 and 3,380 | 3,161 and 3,618 |
| Its uncertain outcomes | Credits | 4,162 | 0 |
| The store is 100 times slower for 6 s: blocks sent for 5,600 commits | Credits | 13,824 | 7,324 |
| Its pairs of a client and a node | Known nodes | 3,894 | 1,396 |

The run on 24 machines then had no failed commit and a p99 of 413 ms. That is one run, which also had changes to evictions and to the choice of uploaders.

## Wrong guesses

- **A shed returned its credit at once.** A shed takes a millisecond, so the same credits were granted and shed 4,000 times a second, and more blocks were sent than without credits (15,642). A shed credit is now held for 250 ms.
- **One queue for the node.** A blocked shard then held the whole limit, and its sheds shrank that to one credit. The largest holder no longer counts against the other shards.
- **The wait for a credit as the window's queue delay.** That turned off the window's rule for links, and new commits took 300 to 400 ms after an overload.
- **The window needs no change.** Without sheds it grew to 78 calls, which all waited on the node, and from its minimum it grew by only a tenth a round beside an idle link.
  It now grows by one with each prompt credit while new calls wait, and shrinks by a half with each queued one.

## Left

- Python and HTTP callers ask for no credits. They are shed as before.
- Small commits have no credits, so thousands of light clients still re-send those every 100 to 200 ms.
- A caller that asks for credits and does not use them delays others' credits by up to 500 ms at a time.
- `OverloadTest.boundsLatencyOnSaturatedStoreLink` failed for 1 of 20 seeds before, and fails for 2 of 24 now. In the seed that was traced, a window had raised its target latency after two noisy rounds.
- The cost of credits for the stall of a failover with large blocks was not measured.
