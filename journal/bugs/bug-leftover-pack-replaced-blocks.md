# A pack of a discarded run replaced the blocks of new commits

**Found by** an independent test of the operator's tools.

**Symptom.** A complete copy was written over a stopped store by a tool that deletes nothing. `fsck` passed, and the node acknowledged new commits. After its next restart, their blocks were corrupt, and then in no object.

**Cause.** A pack is named by its log position, which the new run reaches again. Its leader noticed the other bytes and ended its epoch. The next one took any stored object for the pack, and trimmed the segments.

**Fix (S5).** A pack's footer names the stream of its blocks. A leader accepts a stored pack only with that stream and the log's size, and otherwise replaces it with a swap.
A run that began after the copy has another stream, whose id is random. One that continued in the same stream has the same first blocks, so equal sizes mean equal blocks.
A check of the pack's checksum sum was rejected by argument: it reads every inherited pack during a failover, and passes the same blocks in another order.
A review showed that a backup failed on the leftover until a checkpoint had replaced it, so it now reads the segments of an unsettled pack that is damaged.
It omits the footer, so that its copy of a pack does not depend on whether it was read from the log.

**What stays open.** A leftover whose name the new run never uses survives an erasure. No index names its database, and above the log's end it looks like a later leader's pack. No fix was tried.

**Test.** Both cases of `LeftoverPackTest.packOfDiscardedRunReplacesNoBlock` failed without the fix. That class has the expected failure.

**Cost.** Nine bytes in each pack, which release 0.3.0 ignores. Its packs have no footer, so a successor writes those after its last checkpoint again, from the segments. That was not measured.
