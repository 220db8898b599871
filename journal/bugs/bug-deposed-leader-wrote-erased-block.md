# A deposed leader wrote an erased block again

**Found by** an independent test of the core.

**Symptom.** A leader lost the store while it wrote a pack. Its successor completed an erasure. When the outage ended, the old leader's next attempt stored the pack, until a later sweep.

**Cause.** The writes of packs outlast their epoch, so that a handover can finish the last one, and a write is repeated without a deadline.

**Fix.** Ending those writes with the epoch would miss a leader that is paused or cut off, because it learns of its successor only when the store returns. So a leader's creation of a pack, an index file or a repacked object
reads the root before any attempt that comes 5 s after its start or its last check (`WriteGuard`), and gives up if the root has a later epoch. No successor erases before its epoch is in the root (R16).

**Tests.** `DeposedLeaderErasureTest` covers packs, index files and log segments, with an outage, an isolation and a pause. A mutation of R16 removes the check.

**Cost.** One read of the root for each such attempt. A request that is already on its way can still arrive late, which the manual lists.
