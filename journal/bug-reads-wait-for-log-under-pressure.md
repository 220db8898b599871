# Reads on a busy leader waited for the end of a log outage

The manual admitted it, and an independent stress test showed it.

## Symptom

Reads of the latest version took as long as the outage.

## Cause

Under high pressure a stalled log never counted as stalled. Once that was fixed, shed reads waited in the client behind the re-sends of commits, which had used up the retry budget.

## Fix

Pressure extends the wait to at most 5 s, or 0.5 s while writes return errors. With one limit of 2 s, the slowest read of a real starved node took 5.0 s, and five of eight seeds of `StabilityTest` exceeded the CPU time of I1. Reads have their own retry budget.

The restored case with four busy loops still fails, with 9.3 s for a limit of 4 s. The leaders answer, but shed most reads. A simulated thread loses its core between a task and the one that it submits to itself, so a shard gets about 80 turns a second. The case passed in an experiment in which the thread kept its core, as a real one does. That changes the model of every test, so it awaits an independent review. Keeping block reads on the leader did not help (9.7 s).

## Test

`CompoundFaultTest.leaderUnderHighPressureAnswersReadWhileNoLogCanBeWritten` and `SaturationTest.failingCommitsDoNotTakeTheRetryBudgetOfReads` fail without the fix. `saturatedLeadersAnswerReadsWhileNoLogCanBeWritten` is expected to fail.

## Cost

A starved leader whose log stalls for 5 s also pays for reads from its replica. A client can re-send 1 MB more in a burst.
