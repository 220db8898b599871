# A partitioned store accepted a wrong server

Found by an independent test of the stores.

## Symptom

A node with one empty server in its list rolled versions back. One status 500 let a node start on a single server. A backup under the same prefix stopped every restart. A node started although one of eight servers ignored write conditions.

## Cause

The marker was empty, and only its presence on a single server was checked, by two commands, with a failed read taken as absence. The layout check sampled all keys, and only reads waited for it. The probe wrote five keys.

## Fix

`PartitionLayout` writes the store's id, the index and the count into each marker, and every operation waits for their verification. The S3 provider applies the check for a single server, so no command can omit it. The probe selects five keys for each partition.

The marker keeps its key, because 0.3.0 would take a new key for a misplaced one. Stores without identified markers are checked by a sample of Varve's own prefixes, and for an empty server. Until the first write of 0.4.0, a server of another old store with the same index and count still passes that check; its objects then fail by their cluster id.

The first version had no generation. An independent review showed that it accepted the outdated original of a server that had been moved. Now each writing process raises the generation on all servers.

## Test

`PartitionLayoutTest`. All 16 cases failed without the fix.

## Cost

One more round trip at the start of a process with one `endpoint`, and two with several. The markers gain content, which 0.3.0 ignores.
