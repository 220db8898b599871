# A table handle binds its column names

## Problem

An append names its columns, and an operator can swap two names while it is in transit. Release 0.4.0 used the names of the moment at which the call began. It dated that moment
by the client's and the leader's clock, and kept the times of a database's last eight name changes. A clock that was ahead made an append write to the swapped columns, and one that was behind
refused valid appends. Eight tests were marked as expected failures. The rule was also of little use: the same program's next append used the swapped columns without any error.

## Options

| Option | Result |
|---|---|
| Date the call (0.4.0) | Wrong under a wrong clock, and it protects only the calls in transit |
| The handle binds each name to the column's first stored name | Chosen. It needs no clock and no history, and protects every later call of the handle |
| Bind only from a read of the table | Each new handle would take three round trips for its first append instead of one. The manual's Python examples open a handle for each append |
| A handle forgets its bindings when it renames a column itself | Another thread of the program may still use the old names |

A first append therefore still guesses the schema, and a commit confirms the guess, because the leader compares the metadata. A replay confirms nothing, so the handle reads the table then. Binding a replay's
guess would refuse a restarted job forever on a table whose names were once swapped. If two first appends overlap a swap, the earlier meaning wins, and later appends fail.

A first append that overlaps a swap can use either meaning. That is linearizable, and no design can do better for a program that starts during the swap.

## What went wrong

- A stored name identifies a column only within one table, so a handle follows a rename only if the table's generation is unchanged, or the column was created with that name. A new test showed that
  the generation did not change when an empty table was dropped and created again. A handle then followed a "rename" into an unrelated column. The generation now includes the versions of the creation and the last truncation.
- The first rule refused every name whose id differed. That broke a writer whose table was dropped and created again with the same names, which 0.4.0 supported. A table never forgets a stored name except by a
  restore, so one that lacks the bound id, with no restore since, is a new table and binds the name again.

The Kafka example adds a dropped column again, so it now opens a new handle afterwards.

The change added 444 lines of product code and deleted 716.
