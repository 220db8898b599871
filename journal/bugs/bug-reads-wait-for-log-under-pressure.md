# Reads on a busy leader waited for the end of a log outage

The manual admitted it, and an independent stress test showed it.

## Symptom

Reads of the latest version took as long as the outage.

## Cause

Under high pressure a stalled log never counted as stalled.

## Fix

Pressure extends the wait to at most 2 s, or 0.5 s while writes return errors. On a real node with a thirteenth of a core, on a busy machine, the slowest read of a 12 s outage took 5.0 s with the first limit alone, and 4.6 s with both. A later run met the target of 4 s.

Shed reads also wait in the client behind the re-sends of commits. A separate retry budget for reads was tried and removed: with it, five of eight seeds of `StabilityTest` exceeded the CPU time of I1, and without it none.

The restored case with four busy loops still fails, with 9.3 s for a limit of 4 s. The leaders answer, but shed most reads. A simulated thread loses its core between a task and the one that it submits to itself, so a shard gets about 80 turns a second. The case passed in an experiment, with that budget, in which the thread kept its core, as a real one does. It later passed with that model alone, but also without the fix, so that is no replacement of equal strictness. Keeping a quarter or three quarters of the retry budget from stalled re-sends left 7.9 to 11.5 s. Keeping block reads on the leader did not help (9.7 s).

## Test

`CompoundFaultTest.leaderUnderHighPressureAnswersReadWhileNoLogCanBeWritten` fails without the fix. `saturatedLeadersAnswerReadsWhileNoLogCanBeWritten` is expected to fail.

## Cost

A starved leader whose log stalls for 2 s also pays for reads from its replica.
