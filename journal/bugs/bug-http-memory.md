# HTTP connections and block reads ended a node

**Found by** an independent stress test: 465 idle connections that had each committed 4 MB, and 400 concurrent block reads.

**Cause,** as reported. Resetting a `ByteString.Output` keeps its last buffer. A block's reservation ended before it waited for a thread to print it.

**Fix.** Each request gets a new buffer. `JsonApi` reserves a response while it waits, five copies of its text while it is printed, and then the reply. Reserving all of that at once would have
admitted only about six reads on a heap of 1 GiB, by calculation.

**Tests.** `HttpMemoryTest`.

**Cost.** A burst of reads gets status 429 sooner. Speed was not measured.
