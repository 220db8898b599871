# Memory that a sender holds

## Problem

Three faults had one cause: the sender, and not the node, decided how much memory a request held, or for how long.

| Fault | How it was known |
|---|---|
| 120 workers vanished in the middle of a commit of 4 MiB. Their incomplete messages filled the `requests` stage, and the node refused commits for 236 s, until its keepalive closed the connections | An independent test on a node with 512 MiB |
| A stream that waits for memory is not read, and its HTTP/2 window then fills with 8 MiB of direct memory. Nothing limited the sum | An expected failure |
| A request that needs over a quarter of the heap was shed on every attempt, and reported as overload after its timeout | An expected failure |

## Incomplete uploads

| Option | Result |
|---|---|
| A short keepalive | It would disconnect every worker that is paused for a few seconds, with its other requests |
| Close stalled uploads above a watermark | Dead senders keep the memory below it, and an HTTP owner's share ends at about that point |
| Close a stalled upload once the pool has refused other work | Chosen. It needs no threshold of memory, and costs the refused request one retry |

`StallTimer` serves gRPC and HTTP. A stall is less than 64 KiB in 2 s, so that a trickle does not evade it. It counts its own checks, so a pause of the node stalls nobody. It closes the connection and not the call,
because gRPC frees a call only after it has written its pending responses.

In the same test, with 109 MiB held by dead senders, all 24 commits of a healthy worker succeeded 30 s later, and the stage was empty afterwards (one run).

## Windows

| Option | Result |
|---|---|
| Divide a budget among the connections' windows | With 10,000 connections each gets 26 KiB, which limits a commit of 4 MiB to that much for each round trip |
| Reserve a whole window whenever a stream waits | Ordinary scans wait often, and would be shed |
| Stop reading the socket | The client's window updates would not arrive either, and the stream waits for exactly those |
| Charge the bytes that are in the windows, and stop waiting above a limit | Chosen. A window is empty while its stream is read, so commits are not affected |

Release 0.4.0 assumed that the node cannot see how full a window is. Netty's flow controller reports it. The first attempt read the connection's window, which was always empty: gRPC refills it at once.
So each of a connection's 128 streams could hold 8 MiB, and the known issue had understated the fault.

The measurement first replaced the whole window that a stream is charged once it has read nothing for 2 s. Stalled readers then stayed below the watermark at which they are disconnected, and `StalledReaderTest` failed. That charge is back, less the measured part.

## Requests that are too large

`TOO_LARGE` is not admitted, like an overload, because a node with a larger heap may have accepted an earlier attempt. A client with a key or a saved id resolves it before it reports a plain error.

Refusing every request above the quarter would be simpler to explain. But an empty stage admits one request of any size, and programs on small idle nodes rely on that. So a request is too large only once its reservation has failed.
The first version still broke the simulation, whose pools of 32 KiB made every read too large. The limit is now at least that of the smallest heap.

Two paths never reached that reservation. An HTTP request had to fit beside its own body, which is now released after the parse. And a gRPC message that the node could not even assemble ended its stream, which the client took for an uncertain attempt.
The node now announces its limit in a response header, and the Java and Python clients refuse a larger request themselves.
On real nodes with 128 MiB, Python's commits of 20 and 56 MiB failed with `TOO_LARGE` within half a second, with and without a key, and those of up to 12 MiB succeeded.

## Cost

A stream that receives large messages has one timer, which runs at most twice a second. Each read of a socket sums the windows of its streams. Throughput was not measured, because the machine was busy.
It added about 480 lines of product code, and deleted about 40.
