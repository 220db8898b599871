# Store failures reach the log, the metrics and the caller

## Problem

With a read-only or full `file://` store, or every PUT answered 403, a node logged only `CancellationException` and callers
saw only a timeout. A write is retried until it is settled (R1), so no future ever failed with the cause. Reading the source showed
three more gaps: a throttled read gave up after 150 ms, listings and deletes were never retried, and a sweep sent all its
deletes at once although S3 counts each key as a write.

## Telling the caller

| Option | Result |
|---|---|
| Fail the write | Not tried. A 403 for one attempt says nothing about an earlier attempt without a reply |
| Refuse new mutations while a write fails | Not built. Under a file size limit only one large upload fails, and small commits take 13 to 16 ms. A refusal would stop them |
| Put the cause in the cluster status, for clients' probes | Not built. It reaches only the Java client |
| **Answer a stalled mutation with `TIMEOUT` and the cause** | Always true, because the code is uncertain, and it touches no request that makes progress |

- The first version set a timer only for requests that arrived during a known failure. The commit that caused the failure still
  had no answer after 12 s. A scan of pending mutations every 100 ms now answers it in 1.6 s. Its CPU cost was not measured.
- That scan then broke the test in which a commit outlasts a 20 s outage. The test was right: such a commit should wait and succeed.
  Hence the reason `REFUSED`, for errors that need an operator. Only those end a call that was already waiting.
- The client then reported its own last attempt's "No response" instead of the cause. One timeout no longer replaces another.
- Adding labels to `varve_store_errors_total` broke a test that reads the series as a dashboard would. The causes have their own metric.

## Throttling and deletes

A throttled request gets 14 attempts, about 7 s, with the same backoff as other errors, so one 503 still costs only 10 ms.

Eight sweeps of 1,000 keys used to send 8,000 deletions at once, against a quota of 3,500 writes a second. They now send at most 600
in the first second. A fixed rate could fall behind a busy node for good, so each written key permits one more deletion.
Pausing deletes after any 503 was rejected: at one 503 in 1,000 writes, a busy node would never delete. The base rate of 500 keys a second is
a judgement, not a measured optimum, and it is per node.
