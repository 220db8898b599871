# Four checks accepted more than new behavior required

Found by an independent review of this release's changes to the checkers. Each exemption was wider than its reason.

| Check | It accepted | It now requires |
|---|---|---|
| `AvailabilityCheck`, `FinalReadCheck` | `ABORTED` for any call, also a final block read | The call is a transaction's commit, which the workload cancels |
| `RefusalCheck` | Any current version in a drop's conflict | A version that was possible during the call |
| `UncertaintyCheck` | An id that precedes the cluster, until the first receipt of its database | Only until the first receipt of any database |
| `RefusalInvariant` | A refused delivery with a key or a transaction as unrefused | Every refusal counts |

`AvailabilityCheckTest.findsUncertaintyWithoutCause` covers the first row. The others have no test of their own.

Three were still too wide. The history now records which commit is cancelled, and only that one may be `ABORTED`. A drop's conflict needs a version that may be a creation during the call.
`VersionLog` takes the identity from the receipt of a resume if its transaction began without a key. Each has a test in `TransactionCheckTest` or `OutcomeCheckTest` that failed before.
