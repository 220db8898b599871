# A store outage failed commits below the rate quota

Found by an independent test of the operator's tools.

## Symptom

During an outage of 8 s, about 40% of the commits of a tenant at half its quota failed with `rate_quota_exceeded`.

## Cause

The quota was refilled by the clock of leases, which stops while writes stall, although commits keep arriving.

## Fix

The leader's uptime, which includes stalls, was not enough: commits that waited for a paused or replaced leader arrive as one burst. So a database stores how far the clock of leases lags the time of day.
When that lag has grown, the difference refills the bucket beyond its size, by at most 60 s and for 10 s. A wrong clock can only add that credit.

## Test

`RateQuotaFaultTest`, and `RateQuotaTest`, which adds a failover and checks that the quota applies again.

## Cost

After a fault, a tenant that was idle can use that credit too.
