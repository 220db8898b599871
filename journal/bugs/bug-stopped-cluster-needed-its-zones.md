# A cleanly stopped cluster still needed two of its zones

**Found by** an independent test of the log. The manual had advised turning the zonal log off first.

**Symptom.** After SIGTERM and the loss of two zones, a shard was unreadable for good, although the main store had all its commits.

**Cause.** The last leader left its release in the zones, and its stream open. Only two intact zones can show where an open stream ends.

**Fix.** A leader that stops without a successor writes one more checkpoint after its release, with the token of its own last swap, so R7 holds. The node then trims its stream, seals it and publishes the end.
A walker of such a stream reads only its record. If a store fails meanwhile, the node still exits, and the stream stays as before.

**Test.** `CleanStopTest`, which fails without the fix. It stops three nodes together and in turn, and empties all zones.

**Cost.** The last node of a zonal cluster needs a checkpoint and up to 4 s more to stop. Other nodes are not affected.
