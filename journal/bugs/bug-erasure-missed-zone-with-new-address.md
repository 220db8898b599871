# An erasure missed a zone that had got another address

Found by an independent test of the operator's tools, as a lead.

## Symptom

In virtual time, an erasure was complete while a configured zone still held the segments of an earlier stream.

## Cause

A stream names its zones by URI. One that no longer answered and was no longer configured counted as removed.

## Fix

Such a stream is also listed, and deleted, in each configured zone that it does not name.

## Test

`ZonalLogTest.erasureCoversZoneThatHasANewAddress` fails without the fix.

## Cost

One more listing for each collection pass after a zone was replaced.
