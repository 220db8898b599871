# A rate quota kept a retention from erasing replaced rows

**Found by** an independent test of the operator's tools.

**Symptom.** With `--max-commit-rate 1` and 20 tables with upserts, 12 to 16 tables still held replaced rows after five retentions.

**Cause.** The rewrite of a marked block adds as many blocks as it removes, so the quota charged it. The first refusal ended the leader's pass, and only a higher horizon started another.

**Fix.** A commit that changes no row, keeps the number of blocks and lowers the number of marked rows is exempt. That covers the rewrites of `varve expire` too, which an exemption for the leader's own commits would not.
Exempt commits still end without a charged one, because each lowers the number of blocks, or keeps it and lowers the number of marks. A rewrite that adds blocks can still be refused, and its pass then starts again.

**Test.** `AutoCompactorTest.retentionAppliesTheMarksOfMoreTablesThanTheRateQuotaAdmits`.
