# A keyed Python append of 0.3.0 was not replayed

**Found by** an independent review of the conversions. The repeat of an append whose dictionary had a series with a named index raised `AlreadyCommittedError`.

**Cause.** Release 0.3.0 dropped that index. [It is now a column](bug-python-changed-values.md), which changes the fingerprint of the rows.

**Fix.** Such a call also accepts the fingerprint of its rows without the index. This reverses the earlier decision: a replay promises the original result of the
same call, and the changelog tells users that the index is missing.

**Test.** `test_replays_keyed_append_that_dropped_series_index`.

**Cost.** Such a call hashes its rows twice. It also replays a key that committed the same values as plain arrays, because the two commits are identical. Speed was not measured.
