# A delayed drop removed a tenant that was copied again

**Found by** an independent test of the operator's tools.

**Symptom.** A move was cancelled by a drop of the copy, which timed out and was repeated. The idle tenant was moved again, and committed. The first drop then arrived, and removed it.

**Cause.** R19 assumed that a name's versions never repeat. A move keeps the numbers, so a copy onto a dropped one, or a move back, can end at the version that the drop had observed. Expiries had the same gap.

**Fix.** It changes R19, and only adds refusals. Snapshots and estimates return the log position of the last import, which never repeats. Removals by name and by estimate send it, and the leader compares it if they name the import's version.
For callers that give only a version, an import records that it has repeated one. That version is then refused: always if the name had a dropped database or a former source, and from the first commit on if the same copy was only updated.

Refusing only after a later commit was rejected, because an idle tenant may be the only copy too. An empty version at each move was rejected, because the histories of the two clusters would differ.

**Tests.** `RepeatedMoveTest`, and `CopyScenarioTest.onlyARemovalThatSawTheNewCopyRemovesIt` with a rule mutation.

**Cost.** Until its next commit, a tenant that came to a cluster twice at one version cannot be dropped or expired with `--observed-version`, or by a client of 0.5.0. An import that 0.5.0 made has no such record.
