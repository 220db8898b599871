# Two workers of one key can supersede each other without end

Known from [jobs](../jobs.md). It is still open.

## Symptom

Two workers run one job, and each run begins before the other's ends. After one failure, each worker finds its run superseded, resolves the key,
and so stops the other. None of twenty runs committed in virtual time.

## Cause

A resolve is final: if it says cancelled, no run that has begun may commit. It cannot answer at once and also spare the other run.

No implementation can pass the test and keep that promise. The first run began before a resolve, so it must not commit. If no run has committed, each later resolve must say cancelled, and the next
run has begun by then, so it must not commit either. By induction, none does.

## Alternatives

None of these was built.

- Answering a superseded run from the existing fence lets the other run commit after "cancelled". That trades a delay for an untrue outcome.
- Letting the resolve wait for the other run keeps it true. But the leader does not know of a run without a transaction, and a dead worker would delay
  the resolve for its whole lease.
- Answering "uncertain" while another run is open ends the loop, but has both faults of waiting, and fails the usual resolve after a worker's death.
- Beginning a superseded run again inside the client commits a call that began before "cancelled", which is the untrue outcome again.
- A random delay before the resolve makes the overlap less likely for independent workers. The proof uses only the order of the calls, so no delay prevents it. To help, the delay must be about as long as a run,
  which can be far above the call's timeout.

A superseded run has no effect and needs no resolve, and its error now says to run the job again without one. The next run then commits.

## Tests

`OverlappingWorkersTest`. The case with resolves is expected to fail.

Release 0.5.0 replaced this with [another design](../superseded.md).
