# `resolve` said that a change of a prefix policy had no effect

Found by an independent test of the operator's tools.

## Symptom

The error named one request. Its resolve said cancelled, while other shards applied the policy and expired versions.

## Cause

The change is one request for each shard. If none was confirmed, the exception had one shard's identity.

## Fix

The first shard is changed before the others, and the exception always names its request. If that is cancelled, no other was sent.

## Tests

`ClusterPoliciesTest`.

## Cost

One more write latency. No shard changes while the first is unavailable.
