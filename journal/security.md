# Tokens, TLS and HTTP

## Problem

Nodes trusted every caller. The `Peer` service accepts block locations and standby updates, so reaching it means reading and changing
every tenant's data. Requests travel on streams that live for days, which rules out both checking a token only when a stream opens
(a revocation would never apply) and sending a token with each of 40,000 requests a second.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| What is a token? | 256 random bits, whose SHA-256 is in a file | Signed tokens still need a distributed list for revocation. Grants in the store would need no distribution, but could not be revoked during a store outage |
| When is it checked? | Hashed once for a stream; each request looks the hash up in the current map | Closing streams on a reload turns requests in flight into uncertain ones |
| How do nodes authenticate? | A server certificate one way, and a token with the permission `node` the other | Client certificates make every holder of a certificate from a shared authority a node, unless names are listed too |
| How does a client change its token? | The loaded credentials are part of the connection's key, so new requests open a new stream while the old one finishes | Reconnecting after a refusal fails probes, which looks like a dead leader |
| How are changes noticed? | Comparing file content every 250 ms | File notifications miss swapped symbolic links |
| Clear text? | A token implies TLS beyond loopback, decided for each address | Checking the configured endpoints misses the addresses that a client discovers |
| HTTP routes? | Derived from the fields of `Request` | A handler for each operation would be a second place to forget authorization |

## What a refusal proves

- An HTTP body that is malformed or too large is `NOT_ADMITTED`, not `INVALID`. It may be a truncated re-send of a job that has
  committed, and gRPC accepts larger requests than HTTP does.
- A client writes requests before it learns that the node refused the stream. A node sends headers before it reads any request, so
  a refusal without headers proves non-admission. Otherwise a wrong token would be retried until the timeout and end as uncertain.
- A refused node token reaches the client as `UNREACHABLE`, because the client's own token is valid and another node may work.

## Found on the way

- Keyed calls share one `get_log_position` for each shard. The shared request names one database, so a denial for that database would
  have made every other waiting call uncertain. Each now asks again under its own name.
- A filtered listing cannot return an empty page, because the continuation is the last name and would be another tenant's. The node
  reads on until it has a visible name.
- Guarding the node against web pages was not enough: the simulator behind a local cluster verifies no signature, and its bulk delete
  is a POST that needs no preflight request. It now checks `Host` and `Origin` too.
- A byte budget does not bound JSON parsing, whose tree is far larger than its text. Tokens are counted first, and large bodies are
  parsed one at a time.

## Cost

`bin/varve bench fleet [--tls] --warmup 18s --duration 10s --seed 1` at c4ac7f2, on a virtual machine with 32 AMD EPYC cores. `--tls`
covers clients and peers, tokens included, but not the store. Every run acknowledged 39,700 to 39,900 commits/s without an error.

| Run | TLS | Wait for host CPUs, s | Node cores | Worker cores | Simulator cores | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | no | 459 | 6.65 | 4.75 | 3.19 | 90.5 | 441.6 |
| 2 | yes | 377 | 7.00 | 4.87 | 2.77 | 74.4 | 146.1 |
| 3 | no | 362 | 7.22 | 5.12 | 3.03 | 63.2 | 112.6 |
| 4 | yes | 279 | 8.54 | 6.11 | 3.25 | 56.7 | 98.2 |
| 5 | no | 274 | 7.84 | 5.70 | 3.19 | 55.3 | 89.3 |
| 6 | yes | 174 | 9.41 | 6.95 | 3.40 | 52.2 | 85.4 |

The medians differ by 18% of node CPU, but the host became less busy with each run, and CPU use rose as it did. Runs with nearly equal
waits (2 and 3, 4 and 5) differ by -3% and +9%. Relative to the simulator, which has no TLS, the medians differ by 10% for nodes and 11%
for workers. So the cost is about a tenth of the CPU, within wide limits. Latency followed the host's load, which hid any effect of TLS.
