# A full simulator looked like a collapse of the cluster

Found by an independent run of the benchmarks.

## Symptom

`bench disturbance` with all events filled the simulator's memory after 310 s, and reported 1.6 million failed commits without a cause.

## Cause

The simulator refused those writes before it counted them, and the benchmark did not look.

## Fix

It counts them, and a run with any such refusal fails and names the cause.

## Test

`FullStoreTest`, which failed while the refusals were not counted.

## Cost

None.
