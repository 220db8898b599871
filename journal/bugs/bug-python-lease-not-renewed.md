# Python never renewed its lease

Found by an independent test of the core.

## Symptom

A `replace` whose scan took over five minutes always failed with `TRANSACTION_CLOSED`, without an effect.

## Cause

Only staging extended the lease, and a replacement stages its rows before it scans.

## Fix

A task renews the lease five times in its duration, from the begin of a transaction to its end.

## Test

`test_replace_renews_its_lease_during_a_long_scan`.
