# Bugs found by the fault tests

None of the process runs lost a commit, applied one twice or gave a false plain error.

| Finding | Evidence | Cause | Fix |
|---|---|---|---|
| `getTransaction` of a forgotten transaction threw `IllegalArgumentException` in place of `UncertainOutcomeException` | `UNEXPECTED_ERROR` 11 times in 200 simulated seeds, once the workload had transactions | The exception formatted a request identity, and this read has neither an id nor a key | The exception names the transaction id |
| Every read waited 250 ms on a node whose takeover was stalled | Slow reads in `failover`'s blocked takeover. In virtual time each took 258 ms | The node counted as the local leader, and got that leader's long hedge delay | It reads the store at once until it leads. `LeaderlessReadTest` requires 90 ms |
| The Javadoc of `RejectedException` promised that no earlier call with the key could commit | Found while writing the fence check, which could not be stated that strongly | A call that is paused before it reads the log position is, to the leader, a new call (R10) | The text now covers calls that had sent their commit |

## Unexplained

In one blocked takeover before the second fix, listing a version took 2.3 s, on a heavily loaded machine and just after a
node restart. That is close to the client's 2 s re-send interval. The scripted scenario did not reproduce it.

## Found by fuzzing: an unreadable block was acknowledged

Nodes trusted the content hash of a compressed block. `RequestFuzzer` flipped one bit after about 460 inputs, the
commit succeeded, and `fsck` reported a corrupt block. Nodes now decompress and check each block unless its sender sets
`verified`. The Java client sets it, because it makes the frame and the hash from the same bytes.
