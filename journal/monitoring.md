# Monitoring without cost on the commit path

A commit has a budget of 40 µs of CPU. Metrics may take at most 0.5 µs of it, and the engine must stay deterministic.

## Where to measure

The RPC server already added one stage to each request, to turn an exception into a response. `GuardedHandler` uses that stage for
the metrics too, so there is no new future. Series are resolved at start-up from enums, which also bounds the labels. Store requests
are measured by a decorator in `NodeServer`. Leadership counters and the reclamation backlog are read on their own event loops at
each scrape, so they need no shared state and no timer, and a simulation runs as before.

Thread CPU time for a request that a stub completes at once: 2,000,000 calls a thread, three alternating rounds after one of warm-up,
Java 17, 32 cores at load average 30.

| Threads | Exception stage only | With metrics |
|---|---|---|
| 1 | 52 to 87 ns, 104 bytes | 200 to 213 ns, 122 bytes |
| 8, doing nothing else | 54 to 66 ns, 104 bytes | 399 to 402 ns, 121 bytes |

That is 0.15 µs, or 0.35 µs under far more contention than a node has, so the Prometheus client's histogram stayed. The effect on
`fleet` was not measured.

## Busiest databases

A label for each database is unbounded and shows tenants' names to every scraper. A Space-Saving sketch needs a lock for each commit.
Instead a node samples about 1,000 commits a second into a capped map and keeps ten such maps. The names are filtered by the token
before ranking, so a small tenant sees its own list.

## Readiness

"Every shard has a leader" is what a rolling restart must wait for. But as a permanent check, one crash would make all nodes unready
at once. So the check stays passed once it has passed. Three nodes on the simulated store under 3,000 commits/s were restarted in turn,
gated by `/readyz`, and one was then killed: 224,413 commits were acknowledged, none failed or ended uncertain, and the slowest took 926 ms.

## Logs

One rate limit for all outcomes would let overload refusals hide an uncertain outcome, so each outcome has its own. The lines are
written by the monitor's thread, because a full pipe would otherwise block a shard. Logback's `%kvp` does not escape quotes, which
let a database name imitate a `request_id` field in the first version. Values are now quoted as JSON in both formats.

## The page's token

The listener's Basic challenge would work without any code, but it asks for a user name that does not exist, and the browser keeps
the token. The page's files are public, and it sends the token itself with `credentials: "omit"`, which suppresses that dialog.
