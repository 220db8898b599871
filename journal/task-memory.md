# The memory of table work

**Problem.** A node plans upserts, scans and changed rows, copies blocks, compacts and publishes for its tenants. Independent tests ended nodes in six ways with that work, and
stopped a database for a minute in five. There were three causes:

- A task reserved memory as its database, and then read through a client whose requests needed memory of the same database. They were shed and re-sent for 60 s, while the task held its bytes.
- A reservation that was alone in its stage could grow without a limit.
- Structures that grow with a table were not reserved at all.

## The rule

| Part | Mechanism |
|---|---|
| No task waits for memory while it holds some | Tasks have their own stage, `table_work`, and wait in the `TaskQueue` before they start. A task that cannot grow at once releases everything, waits for twice its need, and runs again |
| Its reads belong to its reservation | `TableScan` reserves each block before its fetch. `TaskClient` marks each request, so that this node reserves nothing more for it. If another node sheds it for memory, the task ends |
| Its reads belong to its deadline | Each run has its own client, which is closed at the deadline |
| What grows is paged | Windows, chunks, samples, histories and compaction steps are shares of `WorkMeter.getMaxBytes`, a quarter of the heap |
| The rest is reserved | The listings of `TableSnapshot` reserve each block unless the caller asks for a stream. `RowSet`, `KeyHashSet` and `HashCounts` reserve in their own code |
| Only what can never fit is refused | A need above that quarter is `TOO_LARGE`, also on an idle node. A `plan_scan` then returns no filter, because a filter only saves reads |

A publication runs on its shard's event loop, and not as a task. It reserves its plan after each turn, and is shed if it cannot.

`ReservedHeapTest` notices a structure that escapes: it collects garbage throughout a request, and compares the live heap with the pool. It knows no structure, so a new one needs no new
assertion, but a new dimension of input needs a workload.

## Options

| Option | Why not, or why |
|---|---|
| Fail a task at its first shed read, and change nothing else | It ends the deadlock, but 64 tasks would shed each other forever, and one large task would still shed its database's reads |
| A fixed budget for each task | The largest need is a quarter of the heap, so two tasks would run at a time |
| `MemoryQueue`, whose waiters hold memory and overdraw in turn | It has one order for all tenants, and a task can hold its memory for minutes |
| **Admit by an estimate, grow if that needs no wait, otherwise restart** | Chosen. A plan only reads, and an interrupted compaction commits nothing, so both can run again. The doubling bounds the restarts |
| Abort tasks when the heap is nearly full | It would catch any structure, but it depends on the collector, and hides the mistake |

The mark on a task's requests is an unknown protobuf field. Nodes discard those when they parse a request, so neither a tenant nor a peer can set it, and a forwarded request loses it.

## 100 million rows

One node with the default heap, a Python client with a timeout of 600 s, and three integer columns. These are single runs on a shared machine with two to three runnable threads for each core.
The ordered upsert took 58 s in two other runs.

| Call | Seconds | Peak of `table_work`, MiB | Slowest commit of another database, ms |
|---|---|---|---|
| Upsert of 1,000 random keys | 5 | 11 | 40 |
| `ORDER BY id DESC LIMIT 1` | 0.6 | 7 | 20 |
| Ordered upsert of 1,000 keys that match all rows | 101 | 89 | 70 |
| Delete of every hundredth row | 16 | 179 | 40 |
| The changed rows of that delete | 121 | 148 | 120 |

## Wrong guesses

- A stage of its own was not enough. The stream had reserved 4 MiB for the response of each waiting plan, and the leader then shed the plan's listing for lack of that stage. Plans now reserve for their
  response when it exists, as watches do.
- Exact reservations were not enough. A node of 128 MiB still ran out of memory on 900,000 keys, with 32 MiB reserved. Its heap has 16 regions, a hash table of 16 MiB takes three adjacent ones, and each
  network thread kept a buffer of two. The table now has pages, and the buffers scale with the heap. The two were changed together.
- The first comparison of undeclared deletes hashed row by row. It did not finish 12 million rows within 30 s on a busy machine, and does by column.

## What stays

- An upsert, and one version's changed rows, are each planned in one request on one thread. Two of the calls above therefore exceed Python's default timeout of 30 s.
- A single task may use what other stages are guaranteed and leave unused. If they then take it, the pool exceeds its capacity until the task ends.
