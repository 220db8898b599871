# The curl example could never commit a key after one refusal

Found by an independent test of the clients.

## Symptom

Each run got `SUPERSEDED`.

## Cause

It sent no `log_position`.

## Fix

It calls `get_log_position` first.

## Tests

`HttpExamplesTest.curlCommitsAfterRefusal`.

## Cost

One more request.

## After the review

That alone let a run commit after a resolve that had preceded its first reply. The example now also sends `run_start`, which needs Bash 5.
