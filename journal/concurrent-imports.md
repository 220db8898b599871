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
