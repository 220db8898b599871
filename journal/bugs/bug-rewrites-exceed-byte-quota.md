# Rewrites took a database above its byte quota without limit

**Found by** the design of [policies](../policies.md#quotas), which recorded it as a limit.

**Symptom.** 20 commits that each replace a database's only block left it with 21 stored blocks, under a quota of four.

**Cause.** A rewrite that did not enlarge the latest version was always allowed, and the replaced blocks count until their versions expire.

**Fix.** The usage entry counts replaced bytes. Above the quota, a rewrite is refused while they are over half of the stored bytes. The earlier argument against any ceiling was that it refuses some delete.
It does, but this refusal is never final: an erasure needs an expiry anyway, and after an expiry of all earlier versions the delete passes.

| Property | Argument |
|---|---|
| The size is bounded | Above the quota, stored less replaced bytes rise only by the growth of the latest version, which has its own allowance. Call their limit B. An admitted rewrite finds at most 2 B stored, and adds at most B |
| A full database can shrink | Each commit counts the lesser of its added and removed bytes, and each release is subtracted. A restore revives the removed blocks but then retires the added ones, so the count never exceeds what expiries can free |
| A leader of 0.3.0 subtracts nothing | The count is cleared if it would refuse a rewrite of a database with one version and no queued release |

**Rejected, and not built.** A ceiling in terms of the quota allows one delete for each expiry once an operator has set a tiny quota to stop a tenant's writes. Counting all removed bytes overstates the history for good after a restore.

**Tests.** `PolicyTest.byteQuotaBoundsTheHistoryOfRewrites` and five cases of `RewriteQuotaTest` failed without the fix. `QuotasTest` covers the outdated count.

**Review.** An independent review found that an automatic compaction was not repeated after this refusal, because only new blocks start a pass. It now waits for a change of the stored bytes or the policy
(`AutoCompactorTest.compactionThatTheQuotaRefusedContinuesAfterAnExpiry`, which failed without that).

**Cost.** One number in the entry of a database that has had a rewrite. Such a delete can now fail with `byte_quota_exceeded`, until an expiry and the release that follows it. Replacements under 0.3.0 are not counted.
