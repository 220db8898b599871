# `resolve` denied a prefix policy that some shards had

Found by an independent test of the operator's tools.

## Symptom

After a store outage and a kill, the id of the uncertain change was resolved as cancelled, and 7 of 12 databases lost their history to it.

## Cause

The change is one request for each shard. If none was confirmed, the error named one of them.

## Fix

The first shard's request goes alone, and the others follow its success. So its id is cancelled only if nothing was changed.

That alone was worse, as an independent review showed: `resolve` then said "committed" for a `--retain forever` that only one shard had. Now the ledger marks a prefix change, a lookup of an applied one stays uncertain, and both errors say to repeat it (`PolicyTest.oneShardDoesNotReportAPrefixPolicyAsCommitted`). Both finders' scripts now stop at that uncertain answer.

## Test

`PrefixPolicyOutcomeTest`, which failed without the fix.

## Cost

One more round trip.
