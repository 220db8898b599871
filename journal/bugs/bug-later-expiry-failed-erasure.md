# A later expiry made a waiting erasure fail

**Found by** an independent test as a user.

**Symptom.** `erasure --wait` failed with "cannot complete" once a policy had expired the version before a later upsert of another row. With continuous upserts and a retention, no erasure ever completed. A later expiry of a branch's fork version did the same.

**Cause.** A database had one blockage, from its first blocked position until no marked row of any expiry remained.

**Fix.** `get_erasure` takes the position and the horizon of the caller's erasure. Each deletion vector records the version of its first mark, and a blockage the lowest of those. It counts only for a horizon from that version on.
When the lowest version rises, the erasures that it frees wait for the release that did it. `--wait` expedites that release, and keeps waiting if the database's retention is shorter than its timeout.

**R62.** A row that was first marked in version m is shown by m - 1. If m is above an erasure's horizon, m - 1 was retained at its call, so the erasure does not cover the row.
A copy takes over the first mark version of its sources, unless its moves prove that it omits every row that the oldest retained version has marked. Without moves, and in vectors of 0.5.0, that version is zero, which blocks every erasure as before.

**Tests.** `ConcurrentErasureTest`, `BranchErasureTest.laterExpiryOfAForkVersionDoesNotBlockAnErasure`, and two mutations of R62.
Beside eight writers and a retention of 10 s, `erasure --wait` succeeded after 222 s.

**Cost.** A few bytes for each vector. A scan judges every marked block, where it stopped at a table's first blocking one.
