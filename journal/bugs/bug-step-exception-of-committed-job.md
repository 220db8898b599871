# The rerun of a committed job threw an exception that means "no effect"

Found by an independent test of the clients.

## Symptom

`runSteps` threw a bare `NumberFormatException` although the job had committed.

## Cause

Every `IllegalArgumentException` counted as a usage error, which skipped the resolve.

## Fix

It is resolved like any other exception. One case remains apart, so that exit code 2 leaves a saved request id usable: for
`IllegalArgumentException` itself, in a job with an unused saved id and no key, the job is only looked up. A commit is reported, but a
delayed attempt of an earlier run is not stopped.

## Tests

`FinalOutcomeTest.illegalArgumentInRerunReportsCommit` and `illegalArgumentInRerunStopsDelayedRun`.

## Cost

A usage error of a keyed job needs the cluster, and supersedes the other runs of that key.

## After the review

An independent review showed that such a delayed attempt commits after the exception. That case now throws `UncertainOutcomeException` with
the exception as its cause. The command line still turns it into exit code 2, which speaks only of this run.
