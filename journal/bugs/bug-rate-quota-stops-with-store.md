# A store outage failed commits below the rate quota

Found by an independent test of the operator's tools.

## Symptom

During an outage of 8 s, about 40% of the commits of a tenant at half its quota failed with `rate_quota_exceeded`.

## Cause

The quota was refilled by the clock of leases, which stops while writes stall, although commits keep arriving.

## Fix

It uses the leader's uptime, which includes stalls. That has its own field: an independent test showed that a leader of 0.5.0 otherwise refused every commit in a rolling upgrade. Commits that waited for a paused or replaced leader still arrive as one burst, which the quota refuses above one second's worth.

## Test

`RateQuotaFaultTest`. Its case with a pause is expected to fail.
