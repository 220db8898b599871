# A resumed transaction lost its key, and the job committed twice

Found by an independent test of the core.

## Symptom

After `resumeTransaction(id, owner)`, the commit had no key. `resolve` said cancelled, and a rerun committed again.

## Cause

Only the first client knew the key and the saved request id.

## Fix

The begin request stores both with the transaction, and a resume adopts them. The leader refuses a commit without a key if the transaction
began with one, which covers a resume by another client library.

## Tests

`ReplayScenarioTest.resumedTransactionKeepsItsIdentity` and `keyedTransactionCannotCommitAsJobWithoutKey`.

## Cost

The fields `commit_key` and `commit_request_id`, and `Transaction.getIdentity`. A transaction that a client or a leader of 0.3.0 began has
neither.

## After the review

A resume that repeated only the key dropped the saved id, and a commit builder could replace the key. The first now adopts the id, and the
second is refused.
