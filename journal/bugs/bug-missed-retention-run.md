# A missed expiry was not made up

Found by an independent test of the operator's tools.

## Symptom

A node that ran at the same hours each day never applied `--retain 30d` to most databases.

## Cause

Each database is due at one time of day, and a new leader looked back ten minutes.

## Fix

A leader's first pass also expires each database whose oldest version is overdue by a whole period. Looking back a day was rejected: each takeover would start an erasure for every database.

The finder's script still fails, and must: it sets the clock of a node on `file://` 31 days ahead, which that node cannot tell from a wrong clock. On such a store, only the time with a leader counts as age.

No rule can do better. Compare a node that restarts after 31 days with one that restarts at once, with its clock 31 days ahead. Both read the same objects and the same time of day. File times come from that clock too, and the monotonic clock
does not survive a reboot. The node must act alike in both cases, and an expiry in the second loses versions for good.

## Test

`PolicyTest.makesUpExpiriesThatWereDueWithoutALeader`, which failed without the fix.

## Cost

One index lookup for each database with a retention, after each takeover.
