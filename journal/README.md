# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes the code of its time, and
[the manual](../docs/README.md) describes the present. [bugs/](bugs) has an entry for each bug.

## Outcomes and safety

- [Why outcomes belong to jobs](jobs.md)
- [Why the ledger is keyed by issue time](ledger.md)
- [How leases expire and uploads are reclaimed](leases.md)
- [Tolerating one wrong clock](clocks.md)
- [Why offsets are part of a version](consumer-offsets.md)
- [Restore by lineage, and expiry without reference counts](restore-and-expiry.md)
- [Restoring single tables](table-restore.md)
- [Erasing expired values](erasure.md)
- [Bounded repacking](bounded-repacking.md)
- [Usage and policies](policies.md)
- [Usage in a period](usage-periods.md)
- [Online backup](backup.md)
- [Moving a tenant, and refreshing a copy](tenant-moves.md)
- [Tokens, TLS and HTTP](security.md)
- [Cancellation in Python](python-cancellation.md)
- [The asynchronous change feed](change-feed.md)
- [Commits from a pipe](pipes.md)
- [Connections and request ids name their cluster](cluster-ids.md)
- [A store declares its cluster and its locations](store-identity.md)
- [Clients witness a rollback](rollback-witness.md)
- [Removals name what their caller saw](conditional-removals.md)
- [A superseded run has its own outcome](superseded.md)
- [Upgrades stop all nodes](upgrades.md)
- [The changelogs of releases 0.1.0 to 0.4.0](changelog-0.1.0-to-0.4.0.md)

## The log and the store

- [Why databases share a log](shards.md)
- [Why leaders are fenced by seals](seals.md)
- [Listing only the tail of a stream](tail-listing.md)
- [Claiming a shard before its epoch has ended](early-claim.md)
- [Where a failover's time goes at full load](failover-at-full-load.md)
- [The slowest failovers](failover-tail.md)
- [One log stream for each node](log-streams.md)
- [Serial, pipelined and hedged log writes](write-policy.md)
- [Confirming a write by reading it](read-backs.md)
- [The latency and the bill of a 64 KiB commit](real-size-latency.md)
- [Writing an object without joining its parts](store-requests.md)
- [Several keys for one log slot](slot-keys.md)
- [A store that is slow for some keys](slow-keys.md)
- [One budget for speculation](speculation.md)
- [A log on a quorum of zonal stores](zonal-log.md)
- [Inline against uploaded blocks](inline-blocks.md)
- [Not decompressing trusted blocks](trusted-blocks.md)
- [Writing a large block once](shared-uploads.md)
- [Large packs](large-packs.md)
- [The steady state](steady-state.md)
- [A disk cache for the index](disk-cache.md)
- [Who uploads a block](upload-policy.md)
- [One tenant's uploads on a throttled bucket](throttled-bucket.md)
- [The index](index.md)
- [Why a large commit runs in steps](large-commits.md)
- [What grew with size and age](size-and-age.md)
- [The S3 adapter uses the SDK's signer over its own Netty connections](s3-client.md)
- [Real stores: a check for operators, Azure and S3 Express](cloud-stores.md)
- [The filesystem adapter swaps with revocable claims](filesystem-adapter.md)
- [Store failures reach the log, the metrics and the caller](store-errors.md)
- [Checking the marker by HEAD](marker-by-head.md)
- [One component owns each store attempt](store-attempts.md)

## Failover, placement and overload

- [Shortening failovers](failover.md)
- [Placement and failure detection without a master](placement.md)
- [Placing shards by load, health and proven capacity](load-placement.md)
- [Placement that sees links](narrow-links.md)
- [Telling a silent leader from a slow store](client-failure-detection.md)
- [One flow controller in the client](client-flow-control.md)
- [Credits, paced probes and known nodes](credits.md)
- [Cold start and backpressure](cold-start.md)
- [One pool and one fair queue](flow-control.md)
- [Overload](overload.md)
- [Isolating the tenants of a shard](isolation.md)
- [Stability under overload](stability.md)
- [Hundreds of small, uneven hosts](large-clusters.md)
- [The shard count for 900 TB](shard-count.md)
- [Stores with a limit for each key, and idle watches](store-limits.md)
- [Large blocks on a limited network](network-saturation.md)
- [Log streams and placement on real machines](real-machines.md)
- [The full load on real machines, and where its time goes](full-load.md)
- [Memory that a sender holds](sender-memory.md)
- [Shards leave nodes that have lost a part of the store](shard-evacuation.md)

## Speed

- [CPU for each commit](commit-cpu.md)
- [CPU time of a real-size commit](real-size-cpu.md)
- [What a small commit costs at a high rate](peak.md)
- [Few busy threads](threading.md)
- [Batching requests on gRPC streams](rpc-batching.md)
- [Compiler and collector options](jvm-options.md)
- [Scanning blocks at 1 GB/s](block-scans.md)
- [How an import is pipelined](import-pipeline.md)
- [Serving 5,000 concurrent imports](concurrent-imports.md)
- [Monitoring without cost on the commit path](monitoring.md)

## Tables

- [Typed tables: exact values and repeatable scans](tables-design.md)
- [Which of DuckDB's optimizers run](duckdb-optimizers.md)
- [One rule for the memory of table work](task-memory.md)
- [Column types, validation and schema changes](table-types.md)
- [How table transactions detect conflicts](table-transactions.md)
- [Deletion vectors](deletion-vectors.md)
- [Changed rows and holds](changed-rows.md)
- [Branches](branches.md)
- [Keeping the bounds of blocks narrow](clustering.md)
- [A scan's filters, and changes from Python](scan-filters.md)
- [Table work on nodes](table-work-on-nodes.md)
- [The speed of import and scan](tables-speed.md)
- [Where a scan's time goes](scan-speed.md)
- [Encoding and fetching columns separately](column-encoding.md)
- [Reading CSV with one parser](csv.md)
- [The Python client and one-call appends](python-client.md)
- [A table handle binds its column names](column-binding.md)
- [The Trino connector](trino.md)
- [The Spark source and sink](spark.md)

## Measuring

- [Baseline](baseline.md)
- [Measuring a bad day](disturbance-baseline.md)
- [The load generator](load-generator.md)
- [Keeping the store simulator out of the measurements](store-simulator.md)
- [Measuring peers fairly](peers.md)
- [The figures of release 0.1.0](release-0.1.0-figures.md)
- [The figures of releases 0.2.0 to 0.4.0](earlier-releases-figures.md)
- [Benchmarks with blocks of the real size](real-size-benchmarks.md)
- [A benchmark for many machines](many-machines.md)

## Testing and reviews

- [Modules, the public API and the testkit](layout.md)
- [CI in parallel stages](parallel-ci.md)
- [The history checker](history-checker.md)
- [One model test of the whole product](model-test.md)
- [A black-box audit of the promises](audit.md)
- [Design and usability review](design-review.md)
- [Statements that contradicted each other](contradictions.md)
- [Bugs found by the fault tests](bugs-found-by-fault-tests.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)

## Leads that were examined

- [Leads about the log and backups](leads-backups.md)
- [Leads about identity that gave no new bug](leads-identity.md)
- [Leads about memory and maintenance that needed no fix of their own](leads-maintenance.md)
- [Leads about outcomes that led to no fix](leads-outcomes.md)
- [Leads about failover and overload](leads-stability.md)
- [Leads about values that needed no change](leads-values.md)
