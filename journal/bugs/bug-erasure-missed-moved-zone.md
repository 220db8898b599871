# An erasure missed a zone that had moved

Found by an independent test of the operator's tools.

## Symptom

One zone's objects were moved to another prefix while the cluster was stopped. An erasure then completed, although that zone kept a segment with the dropped block.

## Cause

A configured zone was searched for old streams only if one of their recorded URIs failed. An empty prefix answers with an empty listing.

## Fix

It is searched for every stream that records a zone which is no longer configured.

## Test

`ZonalLogTest.erasureCoversZoneThatHasANewAddress`, with an empty old address, failed before the fix.

## Cost

After the replacement of a zone, each pass of the collector lists the new zone once more.
