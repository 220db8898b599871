# Batching requests on gRPC streams

## Problem

The peak target is 400,000 commits/s at 40 µs of node CPU for each commit, everything included. With a unary gRPC call
for each commit, one connection saturates below 90,000 requests/s and uses a quarter of that budget.

## Design

Requests share a long-lived `Exchange` stream. A sender appends to a lock-free queue, and the socket's own event loop
writes whatever has accumulated as one message. There is no batching timer, so a lone request waits for nothing. The
handler and response callbacks run on that event loop. One sweep every 20 ms replaces a timer for each request.

- A request leaves the queue only when the stream is ready. That is what lets a failure be `UNREACHABLE`, never sent,
  in place of `CONNECTION_LOST` (R11).
- Each reconnection builds a new channel, at most once a sweep, because gRPC's own backoff starts at one second.
- Probes, standby updates, small requests and bulk requests have separate connections. Choosing by size alone was a
  mistake: it split a leader's updates between connections, which can reorder them.
- The server reserves memory for a response before it dispatches the request, and stops reading a stream at the limit.
  A block read reserves 4 MiB unless it declares `max_stored_size`, which scans do.

## Measurements

`RpcBenchmark` in the server's test sources: a handler that answers at once, evenly spaced requests of 1 KiB from one
sender thread, loopback, JDK 17, a 32-core AMD EPYC virtual machine with two configurations running at a time. CPU is
thread time, kernel included. The client column includes the sender's pacing. Ranges cover three runs of 2 s.

| Mode | Connections | Server threads | Requests/s | Server µs | Client µs |
|---|---|---|---|---|---|
| Unary | 1 | 4 | 79,000-87,000 (saturated) | 9.7-11.6 | 14.0-15.3 |
| Exchange | 1 | 4 | 400,000 | 1.7-2.0 | 2.8-2.9 |
| Exchange through `VarveClient`, with compression | 1 | 4 | 224,000-279,000 (saturated) | 2.5-3.1 | 7.0-8.8 |
| Unary | 32 | 8 | 13,000 | 67-78 | 107-123 |
| Exchange | 32 | 8 | 13,000 | 54-55 | 131-134 |
| Exchange | 32 | 2 | 13,000 | 44-49 | 125-147 |
| Exchange | 32 | 8 | 76,000-88,000 (saturated) | 50-56 | 102-110 |
| Exchange | 32 | 4 | 95,000-98,000 (saturated) | 35-37 | 81-85 |
| Exchange, 64 KiB | 1 | 4 | 2,000 | 121-128 | 213-223 |
| Exchange, native epoll | 1 | 4 | 400,000 | 1.7-1.8 | 2.8 |
| Exchange, native epoll | 32 | 8 | 13,000 | 52-55 | 98-101 |

## Conclusions

- A busy stream is five to six times cheaper than unary calls.
- The wrong guess was that streams would be cheap for quiet connections too. When each message holds one request, the
  server saves only a quarter and is above the budget. Most of that cost is below gRPC: a bare `java.nio` echo server
  took 34-70 µs with the same traffic on a loaded machine, where `Exchange` took 77 µs. Thread wake-ups in the virtual
  machine are the likely cause, since fewer threads cost less. The server therefore has four threads and not eight.
- Native epoll gained nothing on the server, and a quarter on quiet clients. It would need a second code path for other
  systems, so both ends use NIO.
- Not tried: polling sockets at a fixed interval, to share wake-ups between quiet connections. It would add that
  interval to every commit.

A later change spaces the writes of busy streams: see [threading.md](threading.md).
