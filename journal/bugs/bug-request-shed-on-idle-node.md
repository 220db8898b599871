# An idle node shed a valid commit on every attempt

**Found by** an independent test of the operator's tools, over HTTP. The second form was found while that fix was checked on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| With a heap of 256 MiB, an HTTP commit of 1.2 MB got `OVERLOADED` forever | A body of over 1.3 MB reserved 64 MiB for its JSON trees, even if it was one string. That never fitted beside the body | `JsonApi` counts the tokens first. A body that needs over a quarter of the heap gets status 413 |
| With 1 GiB, so did a commit of eight uncompressed blocks of 4 MiB | The verification's reservation had to leave as much free as its database held, which included the request itself | A request's own first reservation no longer counts against its later ones |

Status 413 is `NOT_ADMITTED`, not `INVALID`: a node with a larger heap may have applied an earlier attempt.

**Still open.** A request that needs over 28% of the heap is shed until its timeout, unless it is an HTTP body that cannot be parsed.
Admitting it would exceed the pool, and released clients know no final code for it that leaves earlier attempts undecided.

**Tests.** Three cases of `HttpMemoryTest` got status 429, and `LargeRequestMemoryTest.commitThatFitsThePoolIsAdmitted` failed, without the fixes.
Such a commit now [gets `TOO_LARGE`](../sender-memory.md). On a real node with 256 MiB, commits of 0.5 to 4 MB then succeeded.

**Cost.** One more pass over an HTTP body. With less than 736 MiB of heap, a body of very many tokens can get 413 where an idle node had just enough room.
