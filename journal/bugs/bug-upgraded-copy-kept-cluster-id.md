# An upgraded copy kept the cluster id of its original

An independent test of the operator's tools rehearsed an upgrade: it copied a bucket, and ran 0.4.0 and then 0.5.0 on the copy. The copy had production's cluster id,
acknowledged commits that were meant for production, and answered "cancelled" for one that production had. `store fork` refused it as the original.

A store kept its id if 0.4.0 had recorded its URI and fingerprint, and a node of 0.4.0 writes that record into a copy too.

A copy also has its original's record. So a store now keeps its id only if all records have its own fingerprint, and no other recorded URI leads to an image with that fingerprint.
That narrows R42: the original cannot have a record of its copy, so at most one store keeps the id. Probing the other fingerprint's URI would prove nothing, because a rehearsal
often cannot reach production, and production may have moved since. The legacy streams of a store with a provisional id are now all undecided (R18), so it claims no zone through them.

`store fork` accepts such a copy, also one that 0.5.0 has already upgraded. A node refuses the latter if it reaches the original, and finds that upgraded and with the same id.
Otherwise it starts, because the store equals one that 0.4.0 moved, whose clients have that id by now. That check costs each start on a store from 0.4.0 one listing, and up to 5 s if an earlier location is silent.

The cost: a store that was moved or rewritten under 0.4.0 gets a new id in its upgrade, and needs `store adopt` if it has a zonal log. `LegacyCopyTest` shows the bug.

A copy that 0.5.0 has upgraded, and that cannot reach its original, still starts under the shared id. Its objects equal those of a moved store whose old address is gone, so `LegacyCopyTest` has an expected failure for it.
