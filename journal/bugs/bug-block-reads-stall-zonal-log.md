# Unanswered block reads stalled the zonal log

Found by an independent review of the code, as a lead.

## Symptom

In virtual time, with 1,200 slow reads of blocks that were still in their segment, a commit to another database stalled.

## Cause

A zone has 1,024 permits for unanswered reads. Block reads took them all, so the marker reads that confirm each segment failed.

## Fix

Each top-level directory of a zone has its own permits. Segments and markers are in different ones.

## Test

`ZoneReadBurstTest`, which failed without the fix.

## Cost

A silent zone can hold twice as many unanswered reads.
