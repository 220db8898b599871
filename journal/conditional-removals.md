# Removals name what their caller saw

## Problem

A drop, an expiry or a tag deletion can be delayed while another caller reuses the name. Release 0.4.0 promised that such a call
spares whatever was created after it began. The leader had to infer that moment from the caller's, the leader's and the store's time
of day, the shard's clock and the host's uptime. Each inference had two runs with equal readings and opposite right answers, such as
a slow request and a caller whose clock is ahead. Eleven tests were marked as expected failures, and simulation seed 1718 ended in a false conflict.

## Options

| Option | Result |
|---|---|
| Infer the start of the call (0.4.0) | 375 lines in the leader, 16 wire fields and 11 stored ones. It still took later data, or refused valid calls, under a wrong clock |
| The caller states what it saw | Chosen. Three comparisons, and no clock |
| A call by name retries after a conflict | It is linearizable, but a stalled call would remove a namesake that it could have spared, and a stalled `--retain 1s` would overwrite a later `--retain forever` |
| A call by name looks its saved id up first | Not needed. The request is sent even if the read finds nothing, with a value that matches nothing. The leader then replays an earlier run or records a refusal, which saves a step and its failure cases |

## The argument for R19 and R33

The versions of a name never repeat: a new database, and one that is restored under its own name, continue above their predecessor. So
"the observed version is at least the first version of the present database" holds exactly if the caller saw that database. A tag's id is the log position
of its creation, and an import gives each tag a new one. An unfinished restore has no version, so its drop names the log position of its first page.
Each check is a compare-and-swap on a value that never returns, and no delay changes its answer.

The observed version also bounds the horizon of every expiry rule. Otherwise a stalled `before_version` above the latest version, or an age on clocks that
are all ahead, would take versions that were committed during the stall.

A call by name whose condition fails has seen one target, and the leader a later one. The name was free at some moment in between, so the call reports
"not found" for that moment. A policy change by name can still have a conflict, but only with a change that really happened after its read. That read confirms the
leadership, because a deposed leader's position would make earlier changes look concurrent. A prefix policy reads the positions of all shards before it changes the first.

The new fields are outside the request's digest. A repeated command reads again, and must still be replayed. The ledger entries of earlier releases match for the same reason.

P1 and P2 are untouched. P3 holds because every refusal is recorded as before, and P4 because a removal now takes a subset of what its caller asked for.

## Data of earlier releases

- Every tag without an id has the id 1. A later tag of that name has a position of at least 2, because the creation of the database precedes it. The `log_position` that 0.4.0 stored with a tag
  could not serve: an imported tag kept the position of another log, which this log can reach later.
- Earlier releases did not record the version at which a restore from a backup ended. The last restore of any kind stands for it, and the next ordinary restore records that value first.
  Using the last restore always would have been shorter, but an ordinary restore would then refuse a concurrent expiry.

## What went wrong

- The retention pass builds its own expiry request. Without an observed version its horizon stopped at 0, so no policy expired anything. Four test classes caught that.
- A rule mutation of the validator was never detected, because the mutation runner does not reload the protocol module. `requestThatNamesNoTargetIsInvalid` covers that check without a mutation.
- A negative `log_position` made even a request without a key "superseded". It is now invalid.

## Evidence

`RemovalClockTest` runs 576 combinations of a stall, a restart and three clock errors against the engine, once with replaced and once with unchanged targets.
`StalledExpiryTest` runs 60 combinations through the client library, for the forms with arguments and by name. The simulation now sends drops and expiries with current and stale versions,
and reuses tag names, under its clock jumps. It sends no policy change, because that API only blocks.
The simulation's checks detect three of the four mutations of R19 within 100 seeds, without any scenario test. Seed 1718 passes, although the larger workload makes it another run.

The change added 779 lines of product code and deleted 884. The additions include the new forms in Java, Python and the command line.

The reproduction scripts of earlier bugs that send removals over HTTP needed the new fields in their set-up. Their checks are unchanged.
