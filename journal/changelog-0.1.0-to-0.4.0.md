# The changelogs of releases 0.1.0 to 0.4.0

These are the notes as they were released. Some of their upgrade steps no longer apply, so follow [the current changelog](../CHANGELOG.md).

## 0.4.0

This release only fixes bugs. If you have run 0.3.0, [check your data](#check-data-that-030-wrote), then follow the [upgrade steps](#upgrading-from-030).

### Check data that 0.3.0 wrote

| If you | It may have | To check |
|---|---|---|
| Ran on `file://` while its volume was absent, with a wrong, empty or outdated server behind an `endpoint`, or behind a gateway that sends errors with status 200 | Lost acknowledged commits, or reported an erasure with its blocks still stored | Run `varve fsck`, and compare `varve history` with the versions that clients received |
| Used `--retain` on a `file://` store, and started a node with its clock ahead | Expired versions early | Compare the oldest version in `varve history DB` with the retention. Only a backup has expired versions |
| Lost objects under `log/`, or restored a root or a zonal store from an old copy | Taken the gap for the end of the log, dropped the later commits, and reused their versions | `fsck` does not show this. Look up the request ids or keys of the commits that were acknowledged just before the next change of leader |
| Dropped a table in the commit of a transaction that had staged blocks for it | Acknowledged blocks that no version has | Look in `listHistory` for a change that is dropped and has added blocks, and load them again. The next expiry frees their bytes |
| Pressed Ctrl-C on `varve commit --add -`, or sent it SIGTERM | Committed a part of the input, even with exit code 1 | Compare the sizes in `varve blocks` with the input |
| Ran a job again after "cancelled", `undone` or an asyncio `TimeoutError`, or resumed a keyed transaction without its key | Committed the job twice | Look for both commits in `varve history` |
| Put a timeout on `ChangeFeed.pollAsync` | Skipped versions | Compare the consumer's versions with `varve history` |
| Updated a backup from a copy of a bucket, or in a store with a damaged object | Left a backup that cannot be restored | Run `varve backup create` of this release, which verifies every object |
| Continued with 0.3.0 a database restore that 0.2.0 began | Skipped blocks | Restore the backup under another name, and compare `varve blocks` |
| Started a node while a `--log-store` did not answer | Used that store unchecked, and lost commits at a failover if it ignores write conditions | Run `varve store check` on each log store. If it passes, nothing was lost |
| Used a `MAP` with a struct key, or appended a list of structs to a `MAP` | Moved values to other fields, also in a compaction after a widening | Compare with the source, or with a version before the widening |
| Imported bytes as text, a geometry as `BLOB`, a `VARIANT` as `JSON`, a JSON `""`, `1.500` beside decimal commas, `'=` text, nested text from Python, floats as other numbers of a `MAP` or `UNION`, or dates with `%Z`, `%j` or weeks | Stored other values, or nulls | Import the files into a new table, and compare with `EXCEPT ALL`. `LIKE '%\x%'` finds escaped bytes |
| Imported changing, damaged or big-endian files, pandas periods, or Spark dates before 1900 | Stored other values, or a part of the rows | Import the files into a new table, which now fails |
| Appended a `MultiIndex` with missing values, or a dictionary of pandas series | Rounded integers above 2^53, paired values of different rows, or omitted the series' index, which a replay does not add | Compare with the source |
| Appended, with pyarrow 20, strings or bytes that were sliced by arrow-rs, as in DataFusion, or cast from a slice of `fixed_size_binary` | Stored the values of other rows | Compare with the source |
| Ran a delete while another client replaced blocks, or dropped and added a column | Deleted newer rows | Compare the delete's version with the one before it |
| Appended a dictionary that had a data frame as a column, such as `{"city": frame[["city"]]}` | Stored the frame's labels in place of its values | Look for rows that hold the column's name |
| Imported a polars `Int128` from Parquet, or tensors with a permutation | Stored the integers as a `BLOB`, or the elements in another order | Import the files into a new table, which now fails |
| Reused a Python append's key for other rows after widening a decimal's scale | Replayed it without storing them, if their digits were equal | Compare with the source |
| Wrote to a file during `varve commit --add` | Committed parts of both contents | Compare `varve cat` with the file |
| Gave a column's name to another column while clients appended | Written the appends in transit to that other column | Compare the versions just after the change with the source |
| Appended the first or last time of a NumPy dtype, or `007` in a nested `BIGNUM` | Stored an infinity, or 7 | Search with `isinf`, and compare with the source |
| Started `KafkaToTable` while resetting the offsets of a topic that was created again | Skipped the new topic's first records | Compare the least `kafka_offset` of its rows in each partition with Kafka's |
| Exported the doubles 2^81, 2^91 or 2^807 as CSV | Written other digits | Export again |
| Ran keyed jobs again after a restore under a database's own name | Replayed them without their rows | `varve outcome` shows `undone`. Run those jobs under new keys |
| Ran another cluster on a former node's address, or a node on a copy of a bucket | Acknowledged commits that went to the other store. A node on a copy also deleted the original's zonal log | Look for your commits in `varve history` of the other cluster, and look up recent keys with `varve outcome` |
| Restored into an emptied bucket while a node of the old cluster was running or paused | Deleted index files of the restored cluster | Run `varve fsck` |
| Ran `backup create` without `--store`, where the cluster's URI names another store | Backed up that store | Restore the backup, and compare `varve db list` |
| Set a policy after an earlier change of it had timed out, or expired by age after a store outage | Kept the earlier value, or expired versions early | Read `varve policy list`, and compare the oldest version in `varve history DB` with the retention |
| Ran a job with several tables again after `undone` | Doubled the rows of the tables that had kept them | Compare the tables of both commits in `varve history` |
| Ran `varve delete` of 0.1.0 against later nodes | Kept its predicate in the commit message after an erasure | Look for `Delete where` in `varve history`, and expire those versions too |
| Called `to_pandas` on a result with a repeated column name, or `to_polars` on one with unnamed fields, or appended 32-bit floats to a `DECIMAL` from Python | Changed `007` to 7, kept only the last field, or stored 0.1 as 0.10000000149011612 | Run the query again, or compare with the source |
| Imported concatenated Parquet or Arrow files, or a pandas frame with a named index of evenly spaced integers, or appended its pyarrow table | Stored only the first file, or omitted the index | Compare the row count and the ids with the source |

### Fixed in 0.4.0

| Area | Change |
|---|---|
| Stores | An absent, replaced or restored `file://` directory, a wrong server of a partitioned store and an error page with a success status are errors. The start-up probe covers every server. A backup under the prefix of a partitioned store no longer stops it |
| Stores | No error quotes a store URI. `store check` repeats a check after a transient delete error. The simulator refuses a damaged directory instead of truncating it |
| Policies | On a `file://` store, a clock that is ahead no longer expires versions. Time in which no node runs counts towards a retention there only on Linux, and not across a reboot |
| Policies | Deletes and compactions could take a database above its byte quota without limit |
| Reads | A listing that took over 45 s on a store reader, or on a node that did not lead, could miss recent versions |
| Log | A lost segment is no longer taken for the end of the log, even if it is the last: the shard is refused, and `fsck` names the key. A takeover keeps a commit that only one zone still has. A hung listing no longer stalls readers |
| Log | Release 0.2.0 refuses the zonal streams of this release |
| Outcomes | A resolve of a key stops every earlier call, in any process. No plain error or "cancelled" is reported while an earlier attempt, an open transaction or another shard's policy change can still apply |
| Outcomes | Lookups are right for upper-case transaction ids, and for keyed transactions after a restore. `undone` is true only after a restore, a drop or a truncation, and by whichever identity |
| Transactions | A resumed transaction keeps its key and request id. One with a saved id can commit after a failed batch, and replays a plain commit. A late copy of a conflicting commit no longer fails its job. A commit cannot drop the table of its staged blocks |
| Removals | A drop or an expiry removes no more than its prompt showed, and nothing of a database that was created after the call. An expiry by count and a tag deletion spare later versions and tags, also after a stall, a failover or a step of the leader's clock, and over HTTP. The ledger keeps no offset values |
| Java client | A poll that times out or is cancelled skips no version, also if its own future is passed to `allOf`, `anyOf` or `thenCompose`. A mutation that reaches no node names the cause. An `IllegalArgumentException` in the rerun of a committed job reports the commit |
| Python | A timeout around `gather`, `wait_for` or `async with` raises `UncertainOutcomeError` if it interrupts a mutation |
| Commands | No attempt starts after Ctrl-C or SIGTERM, and an import from a pipe names the signal. An interrupted backup or restore exits with 4. The curl example commits after a refusal |
| Backups | A run verifies the objects that it reuses, and deletes only its own. It refuses a destination that holds a cluster, or the backup of another copy of the store. A database's backup has nothing of a dropped one of the same name |
| Restores | A commit in a backup does not apply again after a wrong clock. A restore under the own name ends with a zone down or a pack lost, and refuses the backup of another copy of the store. A node that starts beside a cluster restore cannot make it succeed empty. Damage in a dropped block stops no backup or erasure |
| Zonal log | A zone is used only if it serves reads and enforces write conditions, also if it was down when the node started. A takeover succeeds with one zone lost and another slow. `fsck` and backups wait at most 20 s for zones that disagree |
| Tables | Reading a list column no longer fails other calls, compactions and replays. Java reads a column whose name has another case. Table calls end in callbacks |
| Tables | A long rewrite finishes beside automatic compaction. A restarted delete keeps all newer rows. A rename with an expiry fails no import. An upsert finds every spelling of a key |
| Import and export | The conversions above are exact or refused. `INT96` converts to any unit, and Arrow files may have dictionary deltas. Large keyed imports of 0.1.0 replay, and its unions keep their members |
| Queries and Python | Absent and null columns take bounded memory. A Python iterator that has failed keeps failing. A NumPy time never binds as an integer |
| Queries and Python | A key does not replay other decimals after a widening. NumPy's last time is not stored as an infinity. A nested field of only nulls no longer fails an append |
| Tables | An append, or an appender that is opening, follows a rename during its call, and fails without effect if another column takes the name. A column's type may have a quoted `=` |
| Import and export | Python's `None` in a CSV list never becomes a string. `varve sql` casts every double to the right text, with DuckDB 2.0.1 |
| Kafka | `KafkaToTable` refuses an unfinished reset of its offsets, and stores a reset epoch or topic id again |
| Policies | `resolve` of a prefix policy change says cancelled only if no shard has it, and is otherwise uncertain. An expiry that was due while a shard had no leader is made up |
| Identity | Nodes, clients, `readFallback`, `fsck` and backups verify the cluster and the store that answer. A node on a copy of a bucket neither joins the original nor changes its zonal log. A new cluster does not deny an older commit |
| Identity | A copy is told from the original even under the same URI. A client can be given its cluster id. A node deletes nothing of a cluster that was restored into its bucket, and refuses another cluster's main store as a zone |
| Stores | A node acknowledges nothing on a server that an `endpoint` has switched to, whether that is empty or has an old disk. The S3 adapter skips interim HTTP responses |
| Configuration | A boolean flag no longer turns off the same setting from the file or the environment |
| Failover | A node whose connections are refused takes no shard from the majority. A standby that is killed during a takeover is replaced at once. A leader without its store or its zones is evicted, also while the store has slow periods |
| Failover | A busy leader answers reads during an outage of the log. A node checks its own token even if its advertised address is not reachable yet |
| Restores | `resolve` does not deny a lost commit from a clock that was up to five minutes ahead, and it stops a keyed re-send without a request id |
| Stores | A node deletes nothing on a server that its endpoint has switched to. A zone with a new disk, or with all its servers emptied, is used again without a restart |
| Zonal log | A cluster that was stopped with SIGTERM survives the loss of all zones. A node exits with 1 if the store does not confirm that, also without `--log-store`. An erasure stays pending, and `fsck` names the key, if a stream's list of zones is lost. It also waits for segments that a copy of the main store left in the zones |
| Log | After an earlier copy was written over a stopped store, a leftover pack could replace the blocks of new commits |
| Restores | A restore refuses a host whose clock is behind the backup's store. A backup to a directory takes `backup_time` from the source's clock if the host's is ahead |
| Log | An old copy of a root is refused, and no longer rolls its shard back. A new leader's first commit waits for one more write |
| Memory | Failing checkpoints, or many large transactions that expired together, ended every node with `OutOfMemoryError`, and again at each restart. Such a store now opens with the same heap |
| Overload | Older calls get their share of the Java client's window, also after a change of leader. Latency recovers within seconds after an overload of the link to the store |
| Memory | Repacking, rollbacks, health calls, HTTP connections and reads, blocks of 4 MiB and a paused client's change feeds no longer end a node. Nor does the replay of a long log with a small heap, or the listing of a log that a damaged shard retains |
| Memory | An idle node no longer sheds an HTTP commit of 1.2 MB with a heap of 256 MiB, or one of 32 MiB of uncompressed blocks with 1 GiB |
| Isolation | A request is charged to a database only if its token may make it there. Idle watches no longer stall other requests. Connections without a token are limited |
| Transactions | A lease no longer expires while the leader cannot decide its renewals, and a change of leader no longer restarts it. A short `--sweep-interval` no longer fails large commits |
| `fsck` | It no longer fails with "the leader changed", or falls behind, while versions expire. It no longer misses a damaged block that a commit removes during the check |
| Log | Dropping a database whose block is damaged in a log segment lets its shard checkpoint again |
| Policies | A delayed change does not overwrite a later one. An expiry by age allows for a commit's wait for the store, also after a failover |
| Reads | A replaced leader or a lagging standby serves no version that has been expired or dropped |
| Outcomes | A key compares `metadata_required` too. A keyed resume of a forgotten transaction is uncertain. A key that a restore lost stays cancelled after a drop. A large commit that continues another's steps checks the schema of all batches |
| Python | A timeout raises `UncertainOutcomeError` if it discards the result of a mutation, in `gather`, in a task group of AnyIO or on a busy event loop |
| Failover | A leader that alone cannot read a part of the store, or write its checkpoints, is evicted. A node is no longer evicted for the first second of its saturation, or for the work of its takeovers. A takeover sends fewer requests, so it delays busy nodes less. Slow block reads no longer stall a zonal log |
| Memory | Listings and expiries no longer keep the metadata of all removed blocks in memory. A commit that removes many blocks with large metadata no longer takes minutes |
| Erasure | A node resumes the trimming of its log if a shard that it has released gets no checkpoint. A shard that has no leader or cannot write a checkpoint no longer stops the erasures of other shards. A delete by the command line of 0.1.0 stores no predicate. A purge also removes tombstones. An erasure completes although its shard fails over every minute, and after hours of waiting for a zone. A failed takeover of a damaged shard no longer stops the trimming of the candidate's log |
| Queries and Python | `to_pandas` keeps the types of columns that share a name. `to_polars` refuses unnamed fields and 39 digits, which it lost. An appended float enters a `DECIMAL` only as its exact value or its shortest text. JSON output keeps the numbers of JSON within a tuple |
| Tables | An append notices a swap of names during its call after a restore, an expiry or a step of the leader's clock too. An import accepts deltas to every Arrow dictionary, and refuses a polars `Int128` and a permuted tensor |
| Arrow | An import refuses an unknown codec, a footer that omits a batch, and a damaged view, which changed or lost values. Imports and Python accept a `decimal256(39,0)` as a `HUGEINT` |
| Python | A data frame or a `bytearray` as a column is refused. The rerun of a committed append reports its commit, even if its frame is now refused |
| Import and Python | Concatenated Parquet or Arrow files are refused. An import stores a named pandas `RangeIndex`, and the unit of an unnamed duration. An infinite time never becomes a finite one in a data frame |

### Upgrading from 0.3.0

| Change | Step |
|---|---|
| A node that commits writes its stream record up to 10 times a second. Each failover, and each read without a leader, lists the log | None. Expect those requests on the bill, and a failover that is slower by that listing, and fails without it |
| The wider resolve and the bounds on removals need both clients and nodes of 0.4.0 | Upgrade the nodes first |
| A commit cannot replace the key of its job or transaction | Set the key only at the beginning |
| A `Job` begins at `newJob`, and a later resolve of its key stops it | Create the job after such a resolve |
| An `IllegalArgumentException` from the steps of a keyed job resolves the key, which stops the job's other runs | Check arguments before `runSteps` |
| Over HTTP or from a client of 0.3.0, a drop, an expiry or a tag deletion is refused if its request id is older than the database, and an expiry by count keeps the versions after that id | Keep that caller's clock right to a second, or pass `log_position` |
| A node refuses a store that has both a `cluster` and a `backup` object | Direct the backups to another URI, and delete the object `backup` |
| A later backup reads all objects in its destination | Allow it the time of a full read |
| The restore of a database from a cluster's backup cannot be continued by another release | Finish it with the command line that began it |
| An import removes the apostrophe of `'=1+1` only from an export of this release, which then quotes its header | For other files pass `--unescape-formulas` or `--exact-text`. An earlier export with text such as `3,5` may need `--decimal-separator .` |
| An import keeps the spaces and escapes of a JSON value on one line. `export` refuses a JSON format for a value with a line break | Compare such values with `json()`. Use `sql --format` to write spaces for line breaks |
| Imports refuse Arrow streams without an end marker, files that change, and ambiguous zones such as `CST`. Imports and Python refuse `pandas.Timestamp.min` and `max` | Close the writer first, name a region, and use another sentinel |
| Python stores the named index of a dictionary's series, and refuses different indexes | Pass `series.array` to pair by position |
| HTTP refuses a number, a boolean or an array for a bytes field. Its text was decoded as base64 | Send a base64 string |
| An upsert finds `JSON` keys equal that differ only in spaces or escapes | Use a `VARCHAR` key to tell them apart |
| A new map cannot have keys that SQL finds equal, such as 0.0 and -0.0 | Merge those entries. Stored maps are read as before |
| Nested text cannot have an unquoted string that Python prints for another value, such as `None` or `nan` | Quote it as `'None'`, or export the table again |
| Python refuses the first and the last time of a NumPy or pandas dtype | Pass an infinity as Arrow data, or as the text `infinity` |
| `varve commit --add` refuses a file that changes while it is read | Close its writer first, or pass it on stdin |
| An import refuses UTF-16 JSON without a byte order mark | Pass `--encoding`, such as `UTF-16LE` |
| `KafkaToTable` does not start from offsets without `topic-id:TOPIC`, such as those of 0.2.0 or those set before its first start | Set that offset to the number in the error |
| An `INTERVAL` of 0.1.0 with over 292 years of hours is read with whole days for them | None. SQL finds the two equal |
| After a restore under a database's own name, a key that was committed after the backup applies again | Do not run again the jobs that the restore was meant to remove |
| Only nodes and clients of this release verify who answers | Upgrade the clients after the nodes. The first upgraded node takes up to 15 s longer to start |
| The zonal streams of 0.3.0 name no owner, so a node deletes them only during a rolling upgrade | If you stop all nodes of a zonal cluster for the upgrade, start them with `--adopt-zonal-log`, or erasures stay incomplete. Remove it after an hour, and never use it on a copy |
| A client keeps the cluster and the store location of its first answer | Restart the clients after a restore, and after a move of the store, even one that keeps its URI |
| With an S3 or Azure `endpoint`, a node reads a marker under `probe/` after each write | Expect one read more in each commit's latency, and three requests a second from each node to each server. Delete nothing under `probe/` while nodes run |
| A request id that is older than its cluster is uncertain | Make saved ids after the cluster exists, with a right clock |
| After a crash of all nodes, a zonal log is deleted only once a node advertises its writer's host | Advertise stable names, or start the new nodes with `--adopt-zonal-log` for an hour |
| A zonal log belongs to the URI of its main store, and a new cluster refuses zones that hold segments | Follow these steps to move a store. Give each cluster, also a restored one, its own zone prefixes |
| Each takeover and checkpoint also writes `revisions/<shard>`, which readers read. A node writes under `locations/` when it starts and stops | If a store policy names the prefixes under the store's URI, add `revisions/` and `locations/`. Without `revisions/`, every mutation is shed |
| A database has at most 100,000 open transactions. Further begins are shed | Commit or abort transactions, or shorten their leases |
| gRPC clients may use half of a node's file limit, and HTTP clients a quarter | Set the limit to at least four times the number of connections |
| Above its byte quota, a database refuses a delete or a compaction while replaced blocks are over half of its stored bytes | Set `--retain` with the quota, or expire versions and repeat the call |
| A policy change is refused with `VERSION_CONFLICT` if one of its settings got another value after the call began | Check the policy, and repeat the call |
| A drop, an expiry or a tag deletion takes 250 ms longer, and up to 2 s just after a failover. A leader that cannot read the store stops serving cached versions after 2 s | Allow for that in timeouts |
| A backup records the location of its source | After you move the store, pass `--adopt` to the next `varve backup create`. Also pass it once if a backup of an earlier release is refused, as on Azure |
| While a node is of 0.3.0, a cluster does not restore a database that has the idempotency keys of a dropped namesake | Restore it after the upgrade. If it is still shed, as after such a node vanished with its host, restart the others |
| `undone` can hold for one table of a commit, while the others keep its rows | Apply only what is missing |
| A commit cannot replace the saved request id of its job or transaction, unless that run had a plain error | Set the id only at the beginning |
| After a restore from a backup, a new run of a refused or resolved key needs a request id | Send one over HTTP. The clients always do |
| A commit without a `Job` that removes blocks under expected metadata stores `Delete rows` for a message that starts with `Delete where` | Word such a message differently |
| An erasure that has waited two minutes for log segments overwrites them with redacted copies | Allow writes with `If-Match` under `log/`, in the zones too |
| `fsck` fails if one read of a shard's state takes 30 minutes, where it could run without end | Run it closer to the store |
| A node of 0.3.0 refuses a drop or an expiry that was confirmed at a prompt, and ignores the order of policy changes | Upgrade the nodes first, or stop the writers and pass `--yes` |
| A feed advances past a `pollAsync` only when its list is read, a wait for the poll or its stage succeeds, or a stage's function polls again. A wait for `allOf` or `anyOf` does not count | Read the list before `getLastVersion` and the next poll |
| A rename raises `varve.rename_count` in the table's metadata. Clients of 0.3.0 read such a table, but their schema changes remove the count | Upgrade the clients and nodes before you reuse a column's name beside writers |
| An import stores a named pandas `RangeIndex`, so a table without that column refuses the file. Python refuses a pyarrow table that has one only as metadata | Add the column, or write with `index=False`. In Python, pass the frame, or call `replace_schema_metadata()`. A repeated append of 0.3.0 is still replayed |
| If Python cannot convert the frame of an append with a key or a saved id, it asks the cluster whether the job has committed. That resolves the key, and `append_async` reports the error through its future | Read the future's result |
| After a restore, the first small append of each Java `Table` or Python client is sent twice | Reuse those objects |
| `to_pandas` and `to_polars` refuse an infinite date or timestamp, and an append refuses the first and last time of polars | Replace it in the query, or use Arrow data |

## 0.3.0

Read [the notice below](#data-loss-in-020-check-your-tables) if you have run 0.2.0, then follow the [upgrade steps](#upgrading-from-020).

### Data loss in 0.2.0: check your tables

A compaction (automatic, `varve compact` or `--dropped-columns`), an upsert or a `--replace-where` import could **silently lose rows** if the version that it was
reading expired meanwhile. An upsert or a replacement could also keep rows that it should have removed. `fsck` does not see this. Appends, plain deletes and raw
tables were not affected, nor was a database whose versions never expired, by `varve expire` or a `--retain` policy. A short retention, such as the
`--keep-versions 1` of an erasure, made it likely. Now such an attempt starts again, and every rewrite proves its row counts before it commits.

To tell whether a table lost rows:

1. Stop expiring: run no `varve expire`, and set `varve policy set DB --retain forever`.
2. `varve history DB` lists the retained versions. For each version V with removed blocks, run `varve sql DB "SELECT count(*) FROM T" --at-version N` for V-1 and V.
   A compaction must not change the count. An upsert or a replacement must change it by its printed `row_count` minus `replaced_row_count`.
3. After upserts, `SELECT KEY FROM T GROUP BY ALL HAVING count(*) > 1` shows rows that were not replaced. After a replacement, count the rows that match its predicate.
4. Versions that have expired leave no trace of a loss. For those, compare the table with its source, a tag or a backup.

To recover, copy the missing rows from V-1, a tag, or a backup that you restored with `--as`:

```sh
varve export DB T --at-version 402 --file before.parquet      # V-1
varve export DB T --at-version 403 --file after.parquet       # V
varve db create repair
varve import repair before before.parquet
varve import repair after after.parquet
varve sql repair "SELECT * FROM (FROM before EXCEPT ALL FROM after) WHERE NOT (day = 1)" --file lost.parquet
varve import DB T lost.parquet --idempotency-key repair-403
```

The `WHERE` clause leaves out the rows that were removed on purpose, here by the replacement of `day = 1`; a compaction needs none. Leave out rows that you deleted or
replaced after V too. Then run a damaged upsert or replacement again, under a new key. Rows that no retained version, tag or backup holds must come from their source.

### Added and changed

| Area | Change |
|---|---|
| Overload | A slow node is no longer treated as a failed one, so a cluster recovers from overload without a fall in load. One planner moves shards, and evicts a node that is much slower than the others |
| | A store that is slow for some keys rarely stops the log, which moves on to further keys |
| | A node needs about a tenth less CPU time for small commits. It warms up its takeover code at start-up, and its commit path after 20 s in an idle cluster |
| | A new store has 256 shards by default. An existing one keeps its count |
| | The Java client spreads block reads over its endpoints, and sizes its window by the `queue_delay_ms` of responses |
| Tenants | Nodes reserve memory for validating, converting and compacting rows, do so in fair turns, and stop at the request's timeout. Automatic compaction works on several databases at once |
| | A tenant's listing or search reads only its own databases. `list_databases` has a `prefix` |
| Zonal log | Nodes leave a lost or silent zone within seconds. `varve_log_redundancy_reduced` shows when the cluster would survive another loss. The main store replaces that zone in the quorum. A zone that serves reads but fails writes is detected, and its errors reach the log, the metrics and the caller |
| Backups | Everything that is copied is verified. A dropped database can be restored under its own name. A cluster's backup, restore and `fsck` work on up to 64 shards at once |
| Erasure | `varve erasure` and `Erasure.getRetainedVersions` name the versions and tags that remain |
| Monitoring | The status page shows usage by database, and keeps a failed node's past. Its verdict covers failing block reads, throttling by the store and stalled checkpoints (`varve_shard_checkpoint_stall_seconds`) |
| Operations | `deploy/kubernetes` has a Dockerfile and a manifest. `policy set --max-bytes` takes units, such as `10GB`. `varve status` summarizes by node, and `--shards` adds the table of shards |
| Stores | `varve store check` detects suspended S3 versioning, Azure's versioning and soft delete, and storage in a single zone. Failed deletes keep their cause. Access points of directory buckets work, and `HTTPS_PROXY` applies to Azure |
| Python | `varve.aio` has the same calls for asyncio. Columns can hold `uuid.UUID` objects, and a column of nulls fits any type |
| Kafka | `KafkaToTable` also stores keys, timestamps and headers, and adds those columns to an existing table |
| Java | `Job.runStepsAsync`, `Job.findReplay`, `Database.readLatestVersion`, `TableSnapshot.readBlocks`, `Outcome.explanation`, and `ForwardingObjectStore` for adapters |
| Testing | `varve model-test` runs every feature at once on failing local clusters, and compares each version with a model. `varve bench operations` measures backups and policies beside `fleet`, and `bench fleet --lose-zone` the loss of a zone |

### Fixed

Lost or changed data:

- **`delete --where`, `--replace-where` and `SqlFilter` with `COLUMNS(...)` tested only the first of its columns, and so deleted rows that did not match.** Such a predicate is now refused. If you used one, compare the table with the version before the delete.
- **A query, delete or replacement could miss matching rows** if a `BETWEEN` had a bound with a `COLLATE` clause or a floating-point type. Run such a delete again.
- A replacement whose predicate reads the whole row (`t = {...}`) could delete rows that had a column added meanwhile.
- `backup create --to URI DB` replaced the backup of a dropped database with that of a new one of the same name. It now refuses.
- The shared-topic consumer in the streaming guide dropped fields that the first record of a batch lacked. Update your copy.
- An open append could commit its values into another column, if the table was truncated and given a new schema, or if it was restored or replaced and another column was then widened. An upsert into a table that was created and had its columns swapped meanwhile could match the wrong column.
- With a zonal log, a paused leader could acknowledge a commit that no version had, after two zones had returned empty at different times. With an idle leader, the shard stayed unavailable.
- A backup or restore could copy a damaged index file and succeed. The next `backup create` checks the index files of a cluster backup from 0.2.0 once, and names any that is damaged.
- A database that was being restored while its shard migrated from 0.1.0 lost its tables. A node started an empty cluster on a database's backup or an unfinished restore.
- Python stored changed values: memory addresses for a polars `Object` column (an 8-byte `BLOB` column shows it), text as bytes or numbers as times in columns of mixed objects, nulls for NaNs inside lists, NumPy strings and fixed-width bytes cut at a NUL, and times of a pandas categorical without their zone.
- `KafkaToTable` skipped records of a topic that was created again, and records that Kafka deleted before their partition had an offset.
- A table transaction could create a concurrently dropped table again, without a schema.
- A CSV import could take a title above a header with numbers as the header, and read a quoted `"1.200"` beside decimal commas as 1.2. An import rounded some large integers in a nested `FLOAT` or `DOUBLE`.

Wrong answers:

- A call without a key could fail as invalid although a node of another release had committed its unanswered attempt. It is now uncertain.
- `resolve` of a key could report "cancelled" while an earlier call of the same Java or Python client committed later. Cancelling `Table.appendAsync`, or interrupting a Python call, now stops all further sends.
- Commits of a backup were reported as cancelled, refused or undone before or during the database's restore, and one from a client clock that was far ahead could apply twice. Create backups of single databases again if their host's clock was ahead.
- After a restore, the id of a lost commit from a clock that was ahead was reported as cancelled, and `resolve` of a key did not stop a run of the source cluster that had no request id.
- A key with a request id that had committed without it was reported as `replayed`, and could apply again. That pair now fails with `request_id_reused` (exit code 5).
- A repeated import failed as having other arguments after a column change. With the same files and options it is now replayed, whatever has happened to the table.
- Python: a timeout around `asyncio.wrap_future(table.append_async(...))` raised `TimeoutError` although the append could commit. It now raises `UncertainOutcomeError` then.
- A restore that failed after it had changed its destination exited with 1, and now exits with 4.
- A replay or a lookup omitted `undone` once the commit's version had expired. Commits made by earlier releases can still omit it.
- `varve delete` could report a version that still had the rows. The status page could say that a committed transaction had no effect.
- An erasure could be reported complete while an unreachable zone, or a restored cluster's index files, still held the data. Clusters that 0.2.0 restored delete those files after the upgrade.
- Python SQL cut off the nanoseconds of `TIMESTAMPTZ_NS` columns and of parameters, misread a `Decimal` parameter such as `1E+3`, and returned wrong `TIMETZ`, `BIT`, `BIGNUM` and `UHUGEINT` results, and wrong intervals above 292 years of hours. It rounded the elements of some list parameters, and used the calendar of the locale.
- `read_count` counted a block twice if a query read only some of its columns.

Failures:

- One small typed block could end every node. A large compaction or removal held its database's appends.
- A query of some columns, or a large upsert, failed with "Store key ... must consist of" on blocks that had just been committed.
- Appends, imports, column changes and `offset set` failed with `version_expired` if the latest version expired while they read it.
- Rewrites could take a database above its byte quota without limit. `--compact off` did not stop a pass in progress.
- Compressing a block above 4 MiB stalled a node's other requests.
- With one zone down, `fsck`, backups and store readers failed until the leader wrote again.
- Renaming or widening a column failed a running upsert. A database above its byte quota could not always delete rows, and a restored rate quota refused every commit.
- `read_rows`, and so Python, could not read large blocks of integers that were widened.
- A CSV export could hang at a row of nulls or an error, and two unusual kinds could not be imported again.
- `KafkaToTable` stalled at a large aborted transaction, reported a false loss after retention removed a transaction marker, and ignored `VARVE_CACERT` and the token variables.
- Python sent a token for a loopback node through `https_proxy` in plain text. **Rotate the tokens of clients that ran that way.**

### Upgrading from 0.2.0

1. Keep a copy, because an upgrade cannot be reversed: `varve backup create --to URI`. From 0.1.0, stop all nodes, copy the bucket, and follow [those steps](#upgrading-from-010) too.
2. Stop all nodes, copy the new `conf/` and `deploy/varve.service`, and start the new nodes. This is not a rolling upgrade. Nodes, `--store` commands and `StoreReader` of 0.2.0 refuse the new log streams, so upgrade them together.
3. Upgrade the clients and the command line, and check the programs that these changes affect:

| If you | Then |
|---|---|
| Create stores without `--shards`, and need 32 | Pass `--shards 32` |
| Write to a database during its restore | Expect `UNFINISHED_RESTORE` (not admitted) instead of `DATABASE_NOT_FOUND` or `DATABASE_EXISTS` |
| Delete or replace rows by a predicate with `COLUMNS(...)` | Name each column |
| Upsert from JSON | Write `null` where you mean it. An object that lacks a key of another is refused, because that erased the stored value |
| Import CSV with an unnamed column after the first | Pass `--column-name POSITION=NAME`, or `--skip-lines` for a title |
| Send rows or blocks whose schema exceeds 2 MiB | Use fewer columns; they are refused |
| Rely on erasure for table names | An idempotency key now keeps the names of the tables that its commit changed |
| Use an Azure `endpoint` with a path and no port | Add the port, as in `https://host:443/account` |
| Give two `--log-store` with the same zone, bucket or Azure account, or a directory bucket as `--store` beside them | Use three zones and a regional `--store`; the node refuses to start |
| Correct an invalid request that had a saved id | Send it under a new id, because the client has resolved the old one |
| Read the table of shards in the text of `varve status` | Pass `--shards`, or use `--output json` |
| Pass Python SQL a parameter that DuckDB would change, such as `[1, "a"]` | Convert it; it raises `ValueError` |
| Restore a cluster from a host whose clock is over five minutes off the store's | Correct the clock |
| Append a pandas frame whose index is unnamed and not of integers, or is named like a column with other values | Call `rename_axis(NAME)` or `reset_index(drop=True)`. Such an index was dropped, and is now refused |
| Call `to_pandas` | Expect `timedelta64` for intervals without months, and an Arrow dtype for a float column that holds a NaN |
| Import Python classes from submodules | Import them from `varve` |
| Run `KafkaToTable` | Allow it to describe its topic. When you set a partition's offset, also set `leader-epoch:TOPIC/PARTITION` to 0 |
- Concurrent commits of one database share an upload. A database that dominates its node sends 1.24 store bytes for each payload byte instead of 2.2, for about 13 ms more latency and 1.6 times the request cost.
- `bench blocks --burst` measures a tenfold rise of mixed block sizes.
- Fixed: a delete or a replacement failed without effect if its predicate exceeded 32 KiB, as with a list of 5,000 ids.
- Fixed: a takeover could drop later commits if the store had lost several consecutive log segments.

## 0.2.0

This release writes storage format version 2. Follow the [upgrade steps](#upgrading-from-010).

### Added

| Area | Change |
|---|---|
| Log | A node writes one stream for all its shards, so more shards add no log writes |
| | An optional zonal log commits on two of three single-zone stores: `--log-store` for nodes, and `--log-zones 3` for `up`, `bench` and `fault-test` |
| Load | Flow control shares a node's memory and CPU time between databases, and sheds only the one that causes a backlog. A database is no longer capped at 48 MiB/s. Nodes stop work after `Request.timeout_ms` |
| | Placement moves shards by the load and health of nodes, and only as many nodes lead as the load needs |
| Stores | Azure Blob Storage and S3 Express directory buckets. For S3: encryption headers, a proxy, and role credentials with an `endpoint`. `EmbeddedVarve` opens any `ObjectStore` |
| | `varve store check` tests a bucket's safety, latency and request cost |
| Operations | A smaller archive for nodes. Any node's status page shows the whole cluster |
| | `varve backup` copies a running cluster or one database incrementally, and restores it with its history, tags, keys and offsets |
| | Policies set retention, automatic compaction and quotas for a database or a name prefix. `varve usage` reports each database's stored bytes, commits and reads |
| | A node's log is asynchronous, and reports slow commits by stage |
| | Expired and dropped versions are erased from log segments and index files too. `varve erasure` waits for that |
| Jobs | Every command that changes a database takes `--request-id`, and `delete`, `compact` and `table` take `--idempotency-key`. A repeated command returns its first result, with `undone` if a later version removed its changes. In Java, see `Job` and `WriteOptions` |
| | Consumer offsets store each record of a stream exactly once. There is an example for Kafka |
| Tables | Table transactions append, upsert, replace and delete rows of several tables in one version. `import` takes `--upsert-key` and `--replace-where` |
| | Columns can be renamed, widened and dropped without a rewrite. `compact --dropped-columns` lets an expiry erase their values |
| | New blocks take less space, a scan fetches only its columns, and `count(*)` fetches no block |
| | CSV imports take `--column-name`, mixed line endings, UTF-16 with a byte order mark and rows of 16 MiB, and report `skipped_blank_rows`. `sql --format` writes Arrow, Parquet, CSV or JSON |
| Python | A package appends and queries pyarrow, pandas and polars data |
| Java | `VarveSql`, in `varve-sql`, imports, exports and queries. `Table.append` and `appendAsync` commit rows with one call |
| | The client re-sends a lost message after about twice the usual latency instead of 2 s, and drains a backlog sooner. Block reads avoid a restarted node, and a `StoreReader` bounds its store requests |

### Fixed

- `resolve` could report "cancelled" for a job that committed, and "committed" for a transaction that did not.
- A command could exit with 1 after a change, and with 4 after a plain denial. `ChangeFeed.getLastVersion` ran ahead of its iterator.
- A lost log segment ended the log without an error. Requests and `fsck` now name its key.
- One wrong clock could expire recent versions, trim the ledger early, or misdirect `--as-of`.
- A `delete` could remove rows that were appended and compacted while it ran.
- An import could lose CSV rows, or those after the end of a gzip member or an Arrow stream, and still succeed. Valid large CSV files were refused.
- A CSV import could take a title above a header of years as the header, and read `1.200` beside decimal commas as 1.2.
- Parquet, Arrow and JSON imports and exports rounded or changed some values, and some nested values could not be read back.
- A client could make a typed table unreadable, and an import could put a schema on raw blocks. Nodes now validate every
  block and schema, and errors and `fsck` name invalid data that is already stored.
- One listing, truncation, malformed request or burst of reads could stop a shard or crash a node, and idle connections could fail health checks.
- A large commit held its database's appends for seconds. An incompressible block of 4 MiB was refused.
- The cause of a failed store write reached neither the log, the metrics nor the caller. Throttled reads, listings and deletes are now retried,
  and deletes leave write quota for commits.

### Upgrading from 0.1.0

This is not a rolling upgrade, and it cannot be reversed: 0.1.0 cannot read the new format.

1. Run `varve store check` with a node's credentials. A node no longer starts if it cannot list or delete, or if the store applies two racing
   conditional writes. An access policy that lists prefixes must allow `log/` and `streams/`.
2. Stop all nodes. One of 0.1.0 that still runs is fenced, but disrupts the others.
3. Start the new nodes, which convert the store. It keeps its shard count. A node that does not use the options
   in `conf/` needs `--add-opens=java.base/java.nio=ALL-UNNAMED`.
4. Upgrade the programs that read the store directly (`--store`, `fsck`, `StoreReader`). Storage adapters need no change.
5. Only now upgrade the clients and the command line, because a node of 0.1.0 misreports the outcome of a transaction's id. Upgrade the readers of
   typed tables before their writers, because clients of 0.1.0 cannot read new table blocks.

#### Nodes

| Change | What to do |
|---|---|
| Leaders repack the log segments of 0.1.0 in the background: one read for each, and their blocks are written again | Allow for those requests. `varve erasure` waits for them |
| The S3 adapter honors `HTTPS_PROXY` | To keep a direct connection, add the store's host to `NO_PROXY` |
| Only some nodes lead, so each of those has more shards and traffic | Check the sizing, or raise `--min-leaders` |
| Tenants' errors omit the store's address, keys and messages | Use an admin token for all databases to see them |
| `expire --older-than` fails with `clock_skew` if the clocks of the client, the leader and the store differ by over five minutes | Synchronize them. In Java, use `ExpiryRule.olderThan` instead of computing a version from the local clock |
| `delete` no longer quotes its predicate in the message. A message of 0.1.0 that starts with `Delete where` becomes `Delete rows` once the previous version has expired | Save `varve history` first if you need those predicates |

#### Requests and commands

| Change | What to do |
|---|---|
| A commit may carry 1 GiB of uncompressed blocks and 8 MiB of table metadata | Stage the blocks in a transaction, or set the metadata in several commits |
| A gRPC batch may have 10,000 requests, and a gRPC-compressed message 8 MiB | Send smaller batches, without gRPC compression |
| `db drop` without a terminal requires `--yes` | Add it to scripts |
| A commit with a key or a saved id that nodes only shed ends with `UnavailableException` before its timeout, and not as uncertain | Run the job again with the same key, or with a new id |
| `resolve` of a transaction's exception aborts the transaction if it has not committed | Commit again before resolving, or run the job again |
| A resolve of a key, or a failed run of its job, stops every transaction that began with that key | Run the job again, or resume the transaction |
| A lookup of a fenced key reports `cancelled`. Under a name that never had a database it fails with `database_not_found` | Treat both as "not committed" |
| A key that is re-sent with other block metadata gives "already committed". Keys of 0.1.0 replay as before | Send the same metadata in every run |

#### Tables, imports and exports

| Change | What to do |
|---|---|
| Nested values, `TIME`, `TIME_NS`, `INTERVAL`, `UUID`, 128-bit integers and `TIMESTAMPTZ_NS` have their own Arrow types, also when read from old blocks | In Java, use those vectors, or pass text through `ArrowRows.convertRows` |
| A new column cannot be `VARIANT` or `GEOMETRY`, or have a non-canonical type name such as `INT` in Java. Existing ones still work | Use `JSON` or `VARCHAR`, and the name that `table describe` prints |
| A CSV export escapes formulas with an apostrophe, which an import removes. It also quotes semicolons, tabs and vertical bars | Pass `--exact-text` if another program reads or wrote the file |
| A CSV file with an ambiguous delimiter is refused, an ambiguous `1.500` is no number, and `--date-format` needs a year | Pass `--delimiter` or `--decimal-separator` |
| A Parquet duration becomes `INTERVAL` in a new table. A Parquet UTC time of day in nanoseconds is refused | Pass `--type COLUMN=BIGINT` for the count. Write such times in microseconds |
| `export` refuses JSON formats for a table that holds the JSON value `null` | Use another format, or `sql --format json` |
| Repeating a keyed import of 0.1.0 exits with 5 if the file now gives other values, or if it has a column with a new Arrow type and its blocks were rewritten and expired | Treat it as done. It is not applied again |

#### Java and the build

| Change | What to do |
|---|---|
| `WriteOptions` has no `requestIds()`, and no constructor with a supplier of ids | Use `WriteOptions.DEFAULT` with `withMessage`, `withIdempotencyKey` or `withRequestId` |
| The records `CommitResult`, `RewriteResult` and `RequestIdentity` have more components | Add them to constructor calls and record patterns |
| `ColumnType` is a class instead of a record, with the same constructor and `name()` | Replace record patterns |
| The modules moved into `api/`, `core/`, `adapters/`, `apps/` and `dev/` | Select one as `-pl :varve-client` |

## 0.1.0

The first release. It writes storage format version 1.

- Exactly-once commits with request ids and idempotency keys, on S3, S3-compatible stores or a local directory.
- Staged transactions with leases, savepoints and automatic reclamation.
- Snapshots by version, time or tag; diff, restore, a change feed and explicit expiry.
- Typed tables with import, export and read-only SQL.
- A Java client, embedded mode, gRPC and HTTP/JSON.
- TLS, scoped tokens, Prometheus metrics and a status page.
- Load shedding, and isolation of a shard's databases from one tenant's overload.
- Benchmarks, fault tests, a deterministic simulation and `fsck`.
