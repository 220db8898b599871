# Tolerating one wrong clock

## Problem

The log's safety uses no clock, but three features trusted a single one. These ran on one node and the store simulator, with
libfaketime:

| Fault | Release 0.1.0 | Now |
|---|---|---|
| CLI 31 days ahead, `expire --older-than 30d` | Removed versions that were seconds old | `clock_skew` |
| Node 31 days behind, the same command | Removed them | `clock_skew` |
| The same after correcting the node | Removed them | Removes nothing |
| One commit with the node an hour ahead, one after correcting it; `--as-of` now | Version 1, twice | Versions 2 and 3 |
| Store 31 days behind; `--as-of` | Right | Right |

The third feature is ledger trimming: a node that is 31 days ahead dropped every request id.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Compare the CLI with the node at expiry | Misses a clock that was wrong at the commit and has been corrected |
| A majority of nodes | There may be one node |
| The shard clock | It stops while no leader runs, so a store that is seldom open would never expire anything |
| Always use the store's time | It has a resolution of one second, and a self-hosted store's clock can be the wrong one |
| The median of node, store and request id | A saved id is hours old, and would be the median whenever a clock is behind |
| Bounds for deletion, and a vote for commit times | Chosen |

## Design

The `Date` header of each write's reply gives the store's time at no further request. Intersecting the intervals of
successive replies narrows its one-second resolution.

A deletion need not know which clock is wrong (R15). The true present is at least the lowest reading, and a commit's true time
is at most the highest. A manifest already holds its request id, so versions that 0.1.0 wrote have a second reading too. The
refusal above five minutes of skew is not needed for safety: without it, a slow clock would silently expire nothing.

A commit time needs a decision. The first draft let the client decide. But a client on the node's host shares its clock and
outvotes the store, so a jump against the monotonic clock now takes precedence. If that shared clock is wrong from the start,
it cannot be told from a wrong store clock; commit times are then wrong, and expiry stays safe.

Times that are already in the future must not be carried forward, which breaks the order that the search by time needs. Rewriting
those manifests is unbounded work. Instead the database's entry lists the last 16 versions at which time went back, and the search
starts at the newest that qualifies.

The filesystem adapter reports no time. A file's modification time comes from the node's own clock, and would confirm its errors.
