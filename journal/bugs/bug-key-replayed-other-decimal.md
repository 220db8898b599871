# A Python append replayed for other rows after a widening

**Found by** an independent test of the clients, from the code. A key had committed 1.5 in a `DECIMAL(10,1)`. After a widening to `DECIMAL(12,2)`,
an append of 0.15 with that key reported a replay.

**Cause.** The leader compares a digest of the stored bytes, and Python's digest omits the types. Java's has them. The suggested cause was right.

**Fix.** Keys store their digests forever, so the digest stays. If a receipt has another fingerprint of the rows, the client compares the decimal
types in that version with the current ones, and raises `AlreadyCommittedError` unless they are equal.

**Test.** `test_key_does_not_replay_other_decimal_with_equal_bytes`.

**Cost.** One read for such a replay. If the version has expired, a repeat with decimal columns must pass the same Arrow types as its first run.

**Review.** A second independent test of the clients showed the false replay when both appends follow the widening, because a node stores rows of the earlier
type in that type. A replay with another fingerprint now needs one scale among all stored types of each column, as `test_key_does_not_replay_decimal_of_other_stored_type`
shows. After a change of scale, a repeat must therefore pass the same Arrow types as its first run.
