# Serving 5,000 concurrent imports

**Problem.** `bench import --imports 5000 --batches 200 --batch-size 2048` staged about 10,000 batches a second, against a target of 40,000, and some imports timed out.
Each batch was a request, an upload, an object entry, a journal entry and a ledger entry, however small it was.

## Small batches join while they wait

| Option | Assessment |
|---|---|
| Batches of one database share an upload, as commits do | Not built. Each database sends 16 batches a second, so a wait of 8 ms collects none |
| Small batches travel in the log and in packs, as commits do | Not built. A batch keeps its decision and its entries, and its bytes are written twice, which alone is the 2 KiB of overhead that the target allows. The segments of all commits would carry 80 MB/s more. Each abort would repack other tenants' blocks, and backups would hold staged bytes |
| **The client joins a transaction's small batches while they wait for its budget** | Chosen. It removes the request and the entries as well as the upload |

A batch that waits has not been sent, so joining delays nothing, and a client without a backlog sends each batch at once, as before. The busier the cluster is, the larger the batches become, up to 512 KiB.
An object still holds the blocks of one batch, so R13, R14 and the storage format are unchanged.

A savepoint ends a batch, because a rollback removes whole batches. The benchmark has ten in each import, so 20 of its batches become one. A caller that awaits a savepoint after each small batch,
or one that sends `stage_batch` itself, gains nothing: each still costs a store write.

## Commits do not wait behind imports

Queues and memory limits shared the node between databases, so a commit waited behind the batches of its own. The batches of a database now have their own owner (`Requests.getOwner`), which separates them in every queue
with no further mechanism. Two limits are not by owner, and so exist twice: a client's window for a node, and a node's window for uploads. Batches also wait for a backlog of the index before commits do.

## A batch waits while others succeed

The timeout of a call suits one request, but a batch can be the last of 256 MiB on a slow link. A batch that times out is now sent again under its request id if another batch of the client has succeeded meanwhile.
Without a success of its own transaction, it fails after ten timeouts, so that an unavailable shard is still reported while the client imports elsewhere.

## Results

`bench import --imports 5000 --batch-size 2048 --warmup 8s` on 32 idle cores, three alternating runs. d53975b0 had `--batches 20 --duration 20s` and f9209d7b `--batches 200 --duration 34s`, so that both imported for about 14 s. No import or commit failed in either.

| | d53975b0 | f9209d7b | Target |
|---|---|---|---|
| Batches a second | 7,199, 7,022, 7,057 | 68,984, 66,869, 67,995 | 40,000 |
| Bytes written for each block, beyond the block | 7,351, 7,616, 7,442 | 1,309, 1,337, 1,249 | 2,048 |
| Store writes for each batch | 1.12 | 0.057 | |
| Other tenants' p99, during to before | 2.41, 1.91, 1.89 | **2.49, 2.68, 3.20** | 1.5 |
| That of the importing databases | 2.19, 1.89, 1.71 | **2.50, 2.36, 2.54** | 1.5 |

The whole gain in rate comes from joining: the nodes make about 3,400 uploads a second, half as many as before. The separate owners and the re-sends have only their tests in `ConcurrentImportTest`, and were not timed apart.

With `--faults` at full size and `--rate 400`, on four cores of a busy machine, 4,000 imports committed, the 1,000 of the killed owner did not, and none failed. The store had no orphaned block 145 s later. That was one run.

The import of 2 GB took 2.99, 2.77 and 2.85 s before, and 3.20 and 3.32 s after, with `--warmup 2s --duration 7s --databases 100`. With `--warmup 8s --duration 8s`, it took 2.86 s after.
The two slower runs each followed a run with ten times as many blocks, and the host withheld more CPU time from them. Its batches are too large to join, and about 22 a node are in flight. The difference is not explained.
On four busy cores, with 300 batches and four times the store's latency, alternating runs took 7.6, 7.2 and 9.2 s before, and 7.5, 8.3 and 8.4 s after.

### The limit of a node's staged uploads

Single runs with `--warmup 12s --duration 44s`. Each figure of the last two columns is the highest p99 of any 100 ms, and that is 50 to 70 ms without imports.

| Uploads at once | Batches a second | In the first 2 s, ms | Later, ms |
|---|---|---|---|
| 24 | 28,157 | 541 | 48 to 61 |
| 40 | 44,379 | 338 | 51 to 60 |
| **64** | 63,448 | 450 | 51 to 74 |
| 256, as before | 144,101 | 858 | 113 to 180 |

64 was the highest that left commits undisturbed. It also caps batches that cannot join at about 1,100 a second for each node, where 256 allowed 2,400.

### The missed p99

The ratio comes from the first two seconds alone, whatever the limit is. The benchmark then starts 5,000 threads in five cold JVMs on the nodes' machine, and each builds its first 20 blocks at once.
In a sample of the threads' CPU time, those processes used 11 s in the first three seconds, and the nodes' event loops, RPC and store threads 2.5 s.
With the five processes confined to four CPUs by `taskset`, one run had ratios of 1.03 and 1.05, at 53,589 batches a second. So the commits waited for the operating system's scheduler, and in no queue of the node.
The benchmark was left as it is, because workers do share hosts with nodes.
