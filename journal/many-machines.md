# A benchmark for many machines

## The problem

The intended load has 300 hosts that share 12,000 databases. With `--endpoints`, each generator had databases of its own, so no tenant had workers on several hosts.
The generators were aligned by their wall clocks, a failed run printed no figures, and nothing showed which resource had limited a run.

The machines share no files and cannot run commands on each other. They reach only the nodes and the simulators.

## Decisions

The options below were compared by estimate, not measured.

**Barriers are objects in the first simulator.** Barriers in a Varve database would fail exactly when the cluster collapses, which is when the report matters most. A start time would need equal clocks.
Each host starts when its polling finds all hosts ready, so the windows differ by about half a second. Each quiet database has one writer among all hosts, so verifying a conflict compares times of only one clock.

**The hosts verify, and the merge adds up.** Five minutes at the full rate leave 13 million records of 72 bytes, or 930 MB.

| Option | Assessment |
|---|---|
| The merge reads all records and the store | The machine that merges would need a route to the simulators, which would have to outlive the run |
| The reports hold all records and all histories | Gigabytes to copy, and a second verifier that works on files |
| Each host gets all records of its share of the databases (chosen) | It uses the existing verifier, and reports are small. It costs one object for each pair of hosts: 90,000 for 300 |

The merge compares the number of commits sent with the number checked. The choice has a cost: a lost host takes its records with it, and the run is then not verified at all.

**The link's capacity is a required option.** A virtual interface reports no speed, or one that it does not reach. A default would make the report name the wrong resource.

## What has run

Only a few machines as processes on loopback, at low rates. There, a block that is committed a second time, a database that loses its commits, a killed host and a missing report each fail the verdict.

One run had three hosts, two stores, 12,000 databases and 150 commits/s, on eight cores of a machine that was overloaded by other work. It collapsed: 858 commits failed and 22 were uncertain, and the reference writes had a median of 824 ms.
All five reports were complete and named `cpu,steal`, with 42% of the CPU time withheld. Verification found no violation in 4,707 versions.

The thresholds for saturation are assumptions. The benchmark injects no faults.
