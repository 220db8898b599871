# A delete was refused for blocks that a leader of 0.3.0 had released

**Found by** an independent review of the [bound on rewrites](bug-rewrites-exceed-byte-quota.md).

**Symptom.** Above its quota, a database refused a delete because replaced blocks took "at least 299735 bytes". It stored 121063, and none was replaced.

**Cause.** A leader of 0.3.0 lowers the stored bytes, and keeps the count of replaced bytes as an unknown field. That count was cleared only for a database without history.

**Fix.** The entry also has the stored bytes for which the count is valid. If they differ, the count restarts at zero, which is always a lower bound.

**Test.** `QuotasTest.releaseByEarlierLeaderRefusesNoRewriteWithHistory` failed without the comparison.

**Cost.** One more number in the entry of a database with replaced blocks. A commit under a leader of 0.3.0 restarts the count too.
