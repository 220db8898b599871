# One undecided renewal extended every lease of its shard

**Found by** two independent reviews, from the code.

**Symptom.** Index reads hung while one owner renewed its lease. After a takeover, the transaction of a dead owner had a new lease too. Repeated stalls and takeovers could keep it open without end.
The suggestion that one stall suffices for that was wrong: the saved time was fixed.

**Cause.** [The earlier fix](bug-lease-expires-after-failed-renewals-and-failover.md) saved one time for the whole shard.

**Fix.** The leader saves each undecided renewal's time under two bytes of the hash of its transaction and owner, still without an index read. An expiry reads only its own entry.

**Test.** `LeaseOrderTest.undecidedRenewalExtendsNoOtherLeaseAfterTakeover`, which fails without the fix.

**Cost.** One index lookup for each due lease, not measured. At most 65,536 small entries in a shard. One pair of owners in 65,536 shares an entry, which only defers an expiry.
