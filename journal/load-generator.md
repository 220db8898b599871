# The load generator

The generator shares a machine with the cluster, must offer 400,000 commits/s, and must be able to prove every reply
right or wrong. Figures are single runs on a shared 32-vCPU AMD EPYC virtual machine with JDK 17.

**One record for everything.** Each worker draws its schedule into an off-heap log of 72 bytes a request and fills in
the results. Percentiles, stalls, time series and verification are computed from these logs afterwards, so they cannot
disagree, and a worker keeps no statistics while it runs.

**Warm-up.** The first guess was 15 s and 8 workers. JIT compiler threads still used 10 cores in the measured window, and
`fleet` collapsed beside other work. With 4 workers their share fell from 4 to under 2 cores. The warm-up is now 30 s.

**Data.** Sizes are stored sizes, so the content changes only the workers' CPU. Time to compress and hash 2 KiB to about
1 KiB:

| Rows | Microseconds |
|---|---|
| Seven numeric columns, 48 bytes | 20 (on a busier machine) |
| Trace spans with 62 bytes of attribute text | 10 to 15 |
| Trace spans with a fixed-width name (chosen) | 5 |

The first would take 8 cores at 400,000 commits/s. Applications with such data pay that on their own machines.

**Capacity.** With the second kind of row, 8 workers offered 400,000 commits/s through the client to a server that
acknowledges at once and stores nothing. Lateness p99 was 0.5 and 1.4 ms in two runs, and verification reported all 9.6
million commits as violations. But the workers used 18 to 21 cores, 5 of them in the kernel. That led to the third kind
of row, and to a 1 ms tick for workers above 20,000 requests/s. The tick counts against latency and enlarges RPC batches.
