# The rerun of a Python append of 0.3.0 raised although it had committed

**Found by** a review of the changelog, which admitted it. Release 0.3.0 committed a pyarrow table with a named `RangeIndex` under a key, and its rerun raised `ValueError`.

**Cause.** [The refusal of that index](bug-range-index-dropped.md) came before any request. So did every other new refusal of a frame, such as that of series with different indexes.

**Fix.** If the frame of a repeatable append cannot be converted, the call resolves its key, as Java's jobs do. A commit of the same rows without their refused index is replayed.
Any other commit raises `AlreadyCommittedError`. A saved id without a key is only looked up, so that the corrected call can use it.

**Test.** `test_upgrade.py` commits with the package of 0.3.0 from the git history. Its nine cases failed before the fix.

**Cost.** Such a refusal needs the cluster: two requests with a key, and one with an id. It supersedes the other runs of that key, and `append_async` reports it through its future.
