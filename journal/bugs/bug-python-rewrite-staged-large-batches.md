# Python's upserts and deletes sent their blocks in requests that were too large

**Found by** an independent test of client histories. The second symptom was found by a delete from 100 million rows.

**Symptom.** An upsert of 24 MB failed with `TOO_LARGE` on a node of 128 MiB. A delete from 1.3 GB of rows that compress well failed on any node, because one request had over 1 GiB of content.

**Cause.** A rewrite staged all pending blocks as one batch, and only once their stored bytes exceeded 4 MiB.

**Fix.** It splits them into batches of at most 4 MiB, or 64 MiB of content, and sends those concurrently.

**Test.** `test_rewrites_of_large_rows`, and `python/tests/test_limits.py`, which also compares the client's limits with the node's.
