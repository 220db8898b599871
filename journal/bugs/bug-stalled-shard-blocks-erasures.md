# One shard without a checkpoint stopped every erasure

**Found by** the design of [erasure](../erasure.md), which recorded it as a limit.

**Symptom.** While one shard had no leader or could not write its index, no erasure in the cluster completed, and its last leader deleted no log segment.

**Cause.** A stream is trimmed only below its first section that no root covers, and an erasure waited for the deletion of all segments of all streams.

**Fix.** An erasure waits only for the segments with content of its own shard. After two minutes, its node reads the remaining ones, and swaps each for a copy without the sections that roots cover (R37).
Copying the stalled shard's sections elsewhere was rejected: that needs a swap of its root, which may be what fails, and a new kind of extent.

**Why R37 is safe.**

| Risk | Argument |
|---|---|
| A needed section is removed | The condition is that of trimming (S5), applied to one section. A root that cannot be read covers nothing |
| The swap damages the other sections | Their records are under the footer's checksum. Their blocks are not, so the segment is read twice and compared. Offsets stay, so cached footers and locations remain valid |
| A late or concurrent swap | Every variant has all uncovered sections, because checkpoints only advance (R7) |
| The writer takes the new bytes for a seal (R1) | Only slots that the stream record declares durable are swapped |
| A walker with an earlier root omits commits | The redacted section starts after that walker's log ends. Release 0.3.0 checks that too |
| A read, a backup or `fsck` has located a block there | Its checksum fails, and the footer shows the range as redacted. It then counts as missing, and is read from its pack |
| An erasure completes early | It ends only at a complete listing in which each earlier key, at its listed size, is known to have no section of the shard. A late copy is a new key, or has the original size |

**Tests.** `StalledShardTest.erasureEndsWhileAnotherShardCannotCheckpoint` failed without the fix. `RedactionTest` searches all stores for the erased bytes, recovers the stalled shard, and detects three rule mutations.
120 seeds of the simulation passed with a delay of zero in place of two minutes. Their redactions were not counted.

On two real nodes with the default intervals, six of eight shards could not write their index, and a database of another was dropped. Its erasure completed in 238 and 247 s, in 244 s with a zonal log, and in 141 s without the fault.
No object had its values afterwards. On 0.3.0 it was incomplete after 480 s. `fsck` of both releases passed, a backup was created, and after both nodes were killed, the other databases had every block.
The load was 16 commits/s. Whether redaction keeps up with a busy stream was not measured.

**Review.** MinIO applies a swap to an absent key, so a late one can recreate a deleted segment. The redacting node now keeps sweeping that stream (`segmentThatALateSwapRecreatesIsDeleted`, which fails without that).
A retained segment with a damaged footer [stopped every erasure](bug-damaged-copy-blocked-erasures.md).

**Second review.** A patched build redacted every covered section of every stream each 400 ms, in 3,000 seeds of the simulation: 977,883 redactions, beside takeovers, zone losses, collection and `fsck`. Eight seeds failed, none through a redaction:
seven with a refused tag deletion or drop, as on the unpatched build, and one with a zonal log whose owner was not verified. `RedactionTest` now also holds the block reads of a backup and of `fsck` until after a redaction. Both passed at once.
Reading the code found [one false error](bug-redacted-block-reported-as-corrupt.md). On real processes, a node of this release redacted the stream of a killed node of 0.3.0 beside two stalled shards. No object kept an erased value, `fsck` of 0.3.0 passed, and a node of 0.3.0 then served all 50 blocks of the stalled shards.

**During an upgrade** no open stream was redacted, because its record declares no durable slot (S14). An independent test of the operator's tools found that too: its erasure was incomplete after 280 s.
The last segment's declaration now counts as well, for one more read of its copies in each pass, and that erasure completed in 141 s. `erasureEndsWhileAnotherShardCannotCheckpointDuringAnUpgrade` failed without that.
Nothing declares the last segment itself, so it waits for the node's next one. An idle node with 16 shards wrote that in time (`lastSegmentOfAnIdleStreamIsRedactedDuringAnUpgrade`).
An independent review showed that a node of 0.3.0 with only a stalled shard can stay silent for over 400 s. That delay stays: the writer may not have confirmed its last segment, and would take other bytes for a seal (R1).
`lastSegmentOfASilentWriterIsRedactedDuringAnUpgrade` is expected to fail.

**The shard's own erasures** stay incomplete, and no fix exists. The erased entries share index files with live ones, or are in sections that the shard's root still needs. Removing either without a new checkpoint loses commits, and
reporting completion would be false. `StalledShardTest.erasureEndsOnceItsOwnShardHasItsCheckpoint` checks that it waits, and then ends.

**Cost.** Only during such a stall: two reads and a write for each retained key, and a read by each other node with a waiting erasure. A segment gains one field.
A process of 0.3.0 with an outdated root can report a redacted block as corrupt, or fail one takeover.
