# A new leader forgot the renewals that its predecessor could not decide

**Found by** an independent review of [the earlier fix](bug-lease-expires-during-index-failure.md), as a lead. Its three attempts on real processes expired nothing.

**Symptom.** Index reads hung for 30 s while the owner renewed a lease of 10 s. The shard was handed over, and its new leader expired the transaction within 4 s.

**Cause,** as suggested. The shard clock was saved, and the attempts were only in memory.

**Fix.** If a renewal is undecided after 1 s, the leader logs the shard clock in counter 23, which needs no index read. Its successors count every open transaction as renewed at that time. The leader itself still defers
only the affected transaction, so one damaged page stops no other lease. This only defers an expiry, which R13 permits.

**Test.** `LeaseOrderTest.renewalsThatFailAtAnIndexReadKeepTheLease` with a change of leader, which fails without the fix.

**Cost.** At most one small decision a second during such a fault. After a change of leader, a dead transaction can last one more lease. Earlier releases ignore the counter.
[A later fix](bug-undecided-renewal-extended-all-leases.md) limits this to the renewed transaction.
