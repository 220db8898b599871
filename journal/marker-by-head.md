# Checking the marker by HEAD

## The problem

With a custom endpoint, a node read its marker (R30) by GET after each write. In [the benchmark with 64 KiB blocks](real-size-benchmarks.md), that added about 27 ms to the median commit and raised the bill
from 1.28 to between 2.40 and 2.51 USD for a million commits. About 1.05 USD of that was listings: after one slow read, every check was a listing until the key rotated, at 12.5 times the price.

`varve store check` sent no marker checks, because its node writes under a prefix, and only a write under `nodes/` started the marker. So it predicted 45 ms where a node took 78.

## Why R30 is as strong as before

The check still follows the reply, on the same connection. Only its method changes. A reply to HEAD has no body, so it counts only if all of these hold:

- Its status is 200. An absent bucket and an absent key both give 404, and both fail the check.
- Its content type is not that of a document. GET accepted such a type with a binary body, so HEAD accepts less.
- Its ETag is the one that the marker's write returned. GET accepted any ETag.

If that write's reply was lost, the ETag is unknown, and the copy is read by GET. So is every marker of an adapter without `TokenReader`.

**A failed HEAD is not repeated by GET.** That was the first design, because GET could explain the error. But a 404 can come from an empty server that took the write, and the GET could then reach the original and confirm it.
The check fails instead, and later checks use GET. After each rotation, one HEAD that no check waits for tests whether HEAD works. A new process starts with GET too, so a gateway that refuses HEAD fails no write,
and a change of all ETags fails only the checks in flight.

## Slow keys without a listing

The listing had a purpose: a store can be slow for one key, and the marker is in the path of every write.

| Option | Result, by argument |
|---|---|
| Delete the hedge | One slow key stalls all writes, and also the rotation that would replace it |
| Read the same key again | It helps against a slow request, but not against a slow key |
| Rotate early | The rotation must first read the slow key |
| Read the previous marker | It doubles the age of a disk that passes |
| Keep one listing for each slow read, and then return to the key | Writes need a check on their own connection, so they would all wait for the slow key |
| **Two copies** | Chosen. It costs one more write a second for each node and server |

A rotation writes both copies and then checks the previous marker, on one connection, so both are on the same server. The spare is older by one write. If a read takes 100 to 200 ms, the node reads the other copy,
and prefers it if it answers first. As before, that hedge confirms no write that has a connection of its own. If both keys are slow, writes wait, as they did when the key and the listing were slow.

## Measurements

Commit `93451ef9` and its parent alternated on a fresh 32-core AMD EPYC virtual machine. Each run is `bin/varve bench fleet --block-size 65536 --rate 8000 --custom-endpoint --warmup 15s --duration 20s`,
which is shorter than the baseline's runs. No request failed or was uncertain, and verification found no violation.

| Build | p50 ms | p99 ms | Slowest, ms | USD/M | Listings a commit | Node µs | CPU seconds that the host withheld |
|---|---|---|---|---|---|---|---|
| Parent | 175.5 | 12,919 | 15,319 | 2.718 | 0.248 | 1,261 | 189 |
| | 101.3 | 145.3 | 208 | 2.399 | 0.197 | 1,073 | 1 |
| | 100.2 | 146.7 | 190 | 2.495 | 0.217 | 1,059 | 1 |
| HEAD and two copies | 91.0 | 143.1 | 194 | 1.489 | 0.002 | 1,163 | 72 |
| | 86.1 | 132.1 | 189 | 1.478 | 0.002 | 988 | 2 |
| | 84.7 | 130.1 | 174 | 1.481 | 0.002 | 956 | 1 |

The host disturbed the first run of each build, so the parent's 12.9 s is no evidence of a gain. In the other runs, the median and the p99 fell by about 15 ms, and the bill by about 40%.
The two changes were not timed separately. HEAD and GET have the same price, so the lower bill comes from the listings. The lower latency depends on the simulator's profile, in which HEAD takes 10 ms and GET 25.

## Related changes

- `varve up` declares its simulator `managed=true`, because it stands in for Amazon S3. That is no gain for any deployment. Its record of the store's last URI now ignores settings, or the new parameter would have caused an adoption.
- `varve store check` creates markers before it measures commits, and bills their requests.
- Some S3-compatible servers are reported to refuse a quoted ETag in `If-Match`. The start-up probe now names that cause. The adapter does not retry without quotes, which HTTP requires.

## Tests

`MarkerHeadTest`, the HEAD cases of `S3ResponseTest` and `AzureResponseTest`, and a rule mutation that accepts any ETag. `SwitchedServerTest` now makes one key slow, and no longer every read under `probe/`, which only a listing could avoid.
Two reproduction scripts counted and delayed only GET requests for the marker, so they were adapted to count and delay HEAD too.
