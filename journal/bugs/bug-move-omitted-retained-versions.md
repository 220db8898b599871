# A move omitted versions that its source retained

**Found by** an independent test of the operator's tools.

**Symptom.** The retention was lengthened between two steps of a move, or before a move back. The move succeeded, and the new cluster had 2 of the source's 7 versions.

**Cause.** A copy applied the retention of its last update, and an update kept the higher of the two horizons. A `varve expire` of the copy had the same effect.

**Fix.** It changes R88, and only adds a refusal. No policy expires versions of a copy that awaits its final version, because each update brings the source's horizon. An update without `--as` is refused if the copy's horizon is above the backup's.
The former source of a move keeps expiring, and may be a pass ahead of the backup. So versions that the backup's retention would expire by the lowest clock are accepted: the new cluster would remove them at its next pass.

**Tests.** Three in `RepeatedMoveTest`, and `CopyScenarioTest.updateOfACopyThatLacksRetainedVersionsIsRefused` with a rule mutation.

**Cost.** A copy that is no longer updated keeps its versions until it is dropped, expired or made writable. A refused move needs a full copy.
