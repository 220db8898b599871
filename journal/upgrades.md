# Upgrades stop all nodes

## The problem

Up to 0.4.0, nodes of different releases could form one cluster. A node inferred a peer's release from an empty field, and each new feature needed a gate for the leader that would ignore it.
That cannot be made complete. An old node that is paused until its record expires looks like a dead one, and can lead again afterwards. The README had two known issues for that, one of them a job that
commits twice, and clauses in eight more. Five tests were expected to fail because of it.

## Options

| Option | Result |
|---|---|
| One more gate for each case | Each gate needs to know that no old node can return, and the store has no trace of one whose record has expired |
| A feature level that is raised after a rolling upgrade | It needs the same fence of paused nodes as a migration, and keeps both behaviors in the code as well. Not built |
| Stop all nodes, and migrate the store | Chosen. It costs one stop for each format version |

## The migration (R40)

A leader commits without reading its root (R4), so a new root alone does not stop it. A seal alone does not either, because the old node opens another stream and takes the shard over again.
For each shard the migration therefore reads the root, seals the log that it names, and swaps that root by its token. If an old node has taken over in between, the swap fails and the shard starts again.
After the swap, the last old leader is sealed, and every old candidate refuses the root. That argument needs no clock, and holds at every step, so any number of nodes can migrate at once and die at any time.

The first plan was to seal all streams, and then swap all roots. That has a gap: a node that resumes between the two passes leads from a new stream under a root that is then swapped. The rule mutation
"A migration ends when its swap of the root fails" shows the same gap. A stream that no root names as open needs no seal, because its writer needs a root before it can commit there. Leaving those alone also means that
the zones of a long-dead node cannot block the upgrade.

A shard with a damaged root or log is skipped with a warning. Failing the start would stop the healthy shards, after the old release has already been locked out. A later takeover seals and swaps that shard as usual.
An unreachable store or zone does fail the start, and the next start continues.

## Refusing to start beside an old node

This only protects against a rolling upgrade by habit. Safety does not depend on it.

| Evidence | Result |
|---|---|
| The node answers at the address in its record | A copy of a store has the records of the original's nodes, so a rehearsal would be refused. It also needs a client for the old protocol, with the old credentials |
| Its record in this store changes | Chosen. After a crash it delays the start by one heartbeat interval and 2 s, which is about 4 s in a small cluster. After a clean stop there are no records |

The check is skipped once the `cluster` object has been rewritten. Otherwise a resumed old node could keep a half-migrated store from ever being finished.

## The protocol version

| Option | Result |
|---|---|
| A field in each request | An old node discards it and executes the request, without the conditions that it does not know |
| A new gRPC method for each version | No round trip, but the version is then in every program's method name |
| A header, and the client waits for the node's | Chosen. It costs one round trip for each connection. Every release sends its headers before it reads a request, so nothing reaches an old node |

Clients of version 1 are still served. Each request that is no longer safe lacks a required field, and is refused with that field's name. So the removal of a 0.1.0 client's predicate from its commit message stays.

## What went wrong

With all objects in format version 3, **a rehearsal on a copy stopped the original for good**. A zonal stream of 0.3.0 does not name its main store, so a node on a copy must seal it: it may be the original, with a paused leader.
The original's nodes then could not read the seal, and every takeover failed. Only a run with the real release showed that. A zonal seal now has format version 2, and the rehearsal costs the original one failover.
A stream of 0.4.0 names its store, and a copy writes nothing to its zones.

A walk of a log of 0.1.0 read 32 slots ahead in each epoch, and the migration's seal adds one epoch to every shard. With 256 shards on a busy machine, 260 takeovers timed out, and the nodes were ready after 51 s.
The read-ahead now grows from one slot. In one further run, no takeover timed out, and they were ready after 17 s.

## Checks

- `StoreMigrationTest`, in virtual time: a crash after each store request, with and without zones, beside a running old leader. Three rule mutations.
- `UpgradeTest`, with the real releases 0.1.0 to 0.4.0: the refusals, a node that is paused under load and resumes, backups, readers without a node, and the rehearsal.
- By hand, for each release on the simulated S3 with 256 shards and 12 clients: one of three old nodes was killed and two were paused. Three new nodes were killed during the migration, one old node resumed in the middle of it, and
  the other afterwards. Every acknowledged commit kept its version, every job applied once, and `fsck` passed.

## Lines

| Product code | Added | Deleted |
|---|---|---|
| The code for mixed releases | 61 | 388 |
| The migration, with the [revision record](bugs/bug-old-root-during-takeover.md) and its repair | 798 | 163 |
| The protocol version | 141 | 103 |
