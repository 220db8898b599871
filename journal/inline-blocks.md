# Inline against uploaded blocks

**Problem.** A block must be durable before its commit is acknowledged. Uploading it first costs a second round trip and
a store write for each commit. Putting it in the log segment avoids both, but larger segments are slower to write and
more expensive to hedge, and every commit of the shard waits for them.

**Measurement.** Real processes on the `s3` profile, by the method of [write-policy.md](write-policy.md#method); one run each.
Uploaded means `--node-argument=--inline-commit-bytes=0`.

| | Scaled `fleet`, inline | Uploaded | 2,000/s of 64 KiB, inline | Uploaded |
|---|---|---|---|---|
| p50, p99 in ms | 46, 71 | 90, 152 | 72, 121 | 89, 153 |
| Store writes a commit | 0.177 | 1.239 | 0.156 | 1.236 |
| USD per million commits | 0.98 | 6.30 | 0.86 | 6.23 |
| Bytes sent per payload byte | 3.61 | 1.76 | 1.25 | 1.10 |
| Node cores | 1.4 | 2.3 | 0.9 | 1.3 |

For small blocks, inlining saves a whole round trip. At 64 KiB it saves only 16 ms at the median: a 512 KiB segment takes
about 12 ms longer to write than a small one, and gets a delayed hedge instead of immediate copies. The larger gain there
is a seventh of the request cost, for 14% more bytes sent. Before [read-backs](read-backs.md), the same comparison gave
78, 137 against 94, 157 ms.

**Decision.** Commits of up to 1 MiB are inline. With that limit, 200 commits/s of 64 KiB to 4 MiB had p50 92 ms, p99 310 ms,
1.01 writes a commit and 1.10 bytes per payload byte. Other limits were not measured, so
1 MiB is not known to be the optimum.
