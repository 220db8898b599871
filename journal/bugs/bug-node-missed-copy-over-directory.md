# A running process missed a copy over its `file://` store

A review of the journal found that 0.5.0 had [lost a case](../store-identity.md#a-change-of-every-etag) of [the detection of a restore](bug-directory-restored-in-place.md). `cp -r` overwrites files in place and gives them new times.
If the copy's tokens have no order, as in one of another cluster or one that 0.3.0 wrote, only the modification time of `cluster` had shown it, and that check was gone. The adapter then confirmed writes.

Restoring that check would stop nodes after a `touch`. Such a copy also differs in the token of `cluster`, so each operation now reads that token, and fails if it is an earlier one or that of another object.
A copy with the same `cluster` has ordered tokens, which the other checks compare. One that changes nothing but times has undone no swap.

The median read of an absent key took 72, 71 and 83 µs instead of 67, 67 and 69, on a busy host. Both cases of `RollbackCheckTest.refusesACopyWithUnorderedTokensByItsClusterObject` show the bug.
