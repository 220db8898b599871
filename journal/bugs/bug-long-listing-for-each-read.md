# Each read without a leader listed the whole log

Found by `varve bench failover`, whose verification did not end, during the work on release 0.4.0.

## Symptom

After all nodes were killed under load, reading 12,000 databases from the store had not ended after 100 s.

## Cause

S15 made every walk list its stream. A dead leader's stream is never trimmed, and its pages of 1,000 keys are read one after the other. Slot numbers are not padded, and listings have no order, so a listing cannot start at the gap.

## Fix

A reader remembers the gap that a listing confirmed, for 500 ms for each page after the first. Meanwhile it reads that slot, the next one and then the record, and lists again as soon as one of them shows progress.

A fixed period was rejected: it would bring back 0.3.0's blind second for short streams, where a listing is cheap. What remains needs a long stream whose writer confirms three more segments
but no swap of its record, and a store that loses the first two of them. A reader then refuses the shard only at its next listing. A takeover and `fsck` reuse nothing. `UndeclaredSegmentLossTest.readerOfLongStreamFindsLossAtOnceWhileItsRecordIsStalled` is the expected failure for that.

## Test

`LostSegmentTest.readerDoesNotRepeatLongListingOfUnchangedStream` fails without the fix. `readerOfLongStreamFindsLaterLoss` covers each of the three kinds of evidence.

## Cost

The same verification took 10 s, in one run at 8,000 commits/s on a shared machine. The first read after a quiet stream resumes takes one more round trip.

The reuse is gone since a walk [lists only the tail](../tail-listing.md).
