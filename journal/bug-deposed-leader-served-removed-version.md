# A deposed leader served versions that its successor had removed

**Found by** an independent test of the core.

**Symptom.** A leader was paused, and its successor acknowledged a drop and an expiry. When it resumed, it returned the removed blocks.

**Cause.** A read of a given version needs no proof of leadership, although a version can cease to exist.

**Attempt.** Requiring the proof for every such read fixes it, and adds a store round trip to each, even for a cached block. `SizeAndAgeTest` then counted three round trips instead of two. A standby's answers would need the same.

**Partial fix.** For 5 s after a pause of over 1 s, a leader confirms its leadership for every read. A leader that is replaced without such a pause still serves given versions until it notices.

**Tests.** `ReadAfterLeaderFailureTest.resumedLeaderServesNoVersionOfDroppedDatabase`, and one for the open case.

**Cost.** One shared store read for the reads after a pause.
