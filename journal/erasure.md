# Erasing expired values

## Problem

Release 0.1.0 deleted the blocks of expired versions, but a search of the store's bytes still found deleted rows' values:

| Location | Cause |
|---|---|
| The latest manifest | `delete` quoted its predicate in the message |
| Log segments | A segment that is kept for one block keeps all of its records, with column bounds and messages |
| Older index runs | A tombstone hides a value until a merge, which an idle shard never starts |
| Shared and narrowed index files | A live section keeps its whole file |
| Manifests that follow a tagged version | They were kept whole for their commit time |
| Journals, and uploads of lost attempts | They repeat bounds and blocks |

## Options

The rejected options were estimated, and not built.

| For | Option | Result |
|---|---|---|
| All | A key for each database, destroyed on drop | Does not erase single versions, or existing data |
| Segments | Repack those that expired manifests name | Misses journals and the steps of large commits, whose positions nothing records |
| | Read every footer at each expiry | Work that grows with history, each time |
| | Repack every segment once | Chosen. One read for each segment, and inline bytes are written twice |
| Index | Merge all runs of a family | New runs overlap every database, so each expiry rewrites the family |
| | Follow the tombstones | Misses overwritten values, such as a batch that is staged again |
| | Read the database's range, and rewrite the sections with a hidden value | Chosen. It reads what the release has just scanned |

Purge steps alternate with merge steps. Running both at once would let a merge copy a value out of a section just before the purge
replaced it.

The first version repacked segments only when an erasure needed it. On a busy shard that took 149 s after one minute of history
and 248 s after ten, so it would have passed ten minutes within the first hour. Repacking now also starts after 50,000 segments.

R16 orders the end of an erasure after the confirmed deletions. For that, the first sweep of a log directory has to wait until the
checkpoint has left it; before, its remaining slots waited for a later sweep that nothing tracked.

## A shard that cannot checkpoint

It holds back the trim position of its stream, so every erasure waited for it, until [segments were redacted](bugs/bug-stalled-shard-blocks-erasures.md).

## Measurements

One shard in virtual time: 375 databases, 1,250 small commits a second throughout, and store requests of 10 to 60 ms. Two databases
expire in turn. These are single runs, and no commit failed.

| History | Index | Erasures | Store requests/s before, and during each | Index MB/s before, and during each |
|---|---|---|---|---|
| 1 min | 17 MB | 149 s, 155 s | 437; 456, 490 | 0.7; 1.7, 3.1 |
| 10 min, just below 50,000 segments | 182 MB | 272 s, 190 s | 414; 598, 527 | 1.6; 2.8, 2.6 |
| 25 min | 623 MB | 173 s, 155 s | 483; 548, 510 | 2.6; 2.8, 3.2 |

Three node processes on the store simulator erased two of 300,001 rows and a dropped database in 122 s, although the leader was killed
after 18 s. Most of the time is waiting: for rounds of reclamation, and for the upload generation to retire.
