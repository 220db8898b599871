# A plain error preceded the commit of an earlier attempt

Found by an independent test of the engine.

## Symptom

After an uncertain commit of a keyed transaction, an invalid second commit got a plain error. The first then applied.

## Cause

`RunOutcome` let every refusal cover the earlier attempts. No leader decides an invalid commit, so it fences no sequence, and the resolve
that follows exempts the owner.

## Fix

A refusal covers earlier attempts only if they all have its request id, or a leader has just fenced their sequence. Otherwise the failure is
uncertain. That also fixes two cases found while reading: the replay of an old refusal after an attempt with another id, and a job whose
attempts have different ids. A resolve no longer exempts the owner if a node of another release may have accepted the invalid request.

## Tests

`FinalOutcomeTest.invalidCommitAfterUncertainOneIsUncertain`, `replayedRefusalDoesNotCoverLaterUncertainCommit` and
`refusalOfAnotherRequestIdDoesNotCoverUncertainCommit`, a rule mutation of R11, and the workload's abandoned commits.

## Cost

These failures need a `resolve`.
