# Branches bypassed the byte quota

Found by an independent test of branches.

## Symptom

Sixty rewrites, each on a new branch, took a database with a quota of 3 MB to 61 MB.

## Cause

A branch's count of replaced bytes starts at zero, and a publication was exempt from the quota.

## Fix

Above the quota, a publication has the same two allowances as a rewrite, on the database's own counters. Its blocks are stored already, so they do not count again toward the quota itself.

## Test

`ByteQuotaBoundTest`. Its case with staged blocks is expected to fail.
