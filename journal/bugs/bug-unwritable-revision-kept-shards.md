# A leader that could not write its revision record kept its shard

**Found by** an independent test of the core, as a lead from the code, before release 0.4.0.

**Symptom.** In virtual time, a node whose writes under `revisions/` failed kept the shards that it had taken over, although it sheds their mutations (S16).

**Cause.** [Trial writes](bug-unwritable-index-kept-shards.md) covered only the keys under `shards/`.

**Fix.** They cover revision records too: the record itself with its current content, or a key beside it if the shard has none yet. The limit of a quarter of the leaders applies.

**Test.** Both cases of `PartialStoreLossTest.nodeThatAloneCannotWriteRevisionsIsEvicted` failed without the fix. A record that no node can write moves no shard.

**Cost.** That of other trial writes, and only after a failed write.
