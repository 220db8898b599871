# Leases expired although their owner renewed them

**Found by** an independent test of maintenance. A node restarted while index reads were throttled, and 15 to 36 of 48 transactions expired.

**Cause,** as reported. Each renewal failed before any log write, so the shard clock ran on. When reads worked again, the timer came first.

**Fix.** `RenewalAttempts` remembers each renewal that reached the leader and was not decided, and the timer treats it as a renewal. Stopping the clock instead would let one transaction with a damaged page
stop all leases, quotas and sweeps of its shard. R13 holds, because this only defers an expiry.

**Test.** `LeaseOrderTest.renewalsThatFailAtAnIndexReadKeepTheLease`.

**Cost.** A shard remembers 8,192 attempts. Speed was not measured.
