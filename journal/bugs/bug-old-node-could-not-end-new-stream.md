# A node of 0.3.0 could not take over from a crashed node of 0.4.0

Found by an independent test of the log, before release 0.4.0.

## Symptom

During a rolling upgrade, an upgraded leader paused briefly and was then killed. 8 of 16 databases committed nothing for the 45 s of the test.

## Cause

S14 swaps the stream record without changing its trim position. Release 0.3.0 adopts a newer record only if that position rose, so it swapped the end with a stale token forever.

## Fix

While a member is of 0.3.0, the durable slot is not published. A separate key for it was rejected: the swap of the end would no longer prove that no later slot was declared durable.

## Test

`UpgradeTest.streamRecordChangesOnlyWithItsTrimPositionBesideOldNode`, with a real node of 0.3.0, fails without the fix.

## Cost

Until the upgrade is complete, the loss of a stream's last segments is detected only through S15.
