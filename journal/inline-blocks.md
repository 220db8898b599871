# Inline against uploaded blocks

**Problem.** A block must be durable before its commit is acknowledged. Uploading it first costs a second round trip and
a store write for each commit. Putting it in the log segment avoids both, but larger segments are slower to write and
more expensive to hedge, and every commit of the shard waits for them.

**Measurement.** Real-size, 2,000 commits/s of 64 KiB on one database, on the simulator's `s3` profile, with 12 s of warm-up
and 10 s measured. One run each at commit 958b938, on a 32-vCPU AMD EPYC virtual machine with JDK 17. Inline is the first
run of `bin/varve bench blocks`; uploaded adds `--block-size 65536 --node-argument=--inline-commit-bytes=0`.

| | Inline | Uploaded |
|---|---|---|
| p50, p99, p99.9 in ms | 78, 137, 161 | 94, 157, 203 |
| Store writes a commit | 0.164 | 1.176 |
| USD per million commits | 0.85 | 5.93 |
| Bytes sent per payload byte | 1.24 | 1.09 |
| Node cores | 1.5 | 1.6 |

Inlining saves 17 ms at the median, much less than the 41 ms of one store write. A 512 KiB segment takes about 12 ms
longer to write than a small one, and gets a delayed hedge instead of [immediate copies](write-policy.md). The larger gain
is a seventh of the request cost, for 14% more bytes sent.

**Decision.** Commits of up to 1 MiB are inline. With that limit, 200 commits/s of 64 KiB to 4 MiB had p50 92 ms, p99 310 ms,
1.01 writes a commit and 1.10 bytes per payload byte. Other limits, and uploading small blocks, were not measured, so
1 MiB is not known to be the optimum.
