# A partitioned store accepted an outdated copy of a server

**Found by** a second independent test of the operator's tools, from reading the code.

**Symptom.** A server was copied while the nodes ran. After they had stopped, a list with that copy was accepted, although it lacked their later writes. The original list was refused from then on, and the manual named no repair.

**Cause.** A process raised [the generation](bug-partition-identity.md) only before its first write.

**Fix.** It also does so when it closes the store. The manual gives the repair for a wrong list.

**What stays open.** A copy is still accepted if no writing process has started or stopped since. If nothing was written either, it equals a moved server in every byte, and must be accepted.
Beside running or crashed nodes it may be outdated. Raising the generation on a timer would shorten that, and was rejected by argument: each of hundreds of nodes would swap one key on every server, and MinIO locks a key for 30 s when a writer is cut off.

**Tests.** `PartitionLayoutTest.refusesAServerThatWasCopiedBeforeTheLastWriterStopped` failed without the fix. `refusesAServerThatWasCopiedBesideARunningWriter` is expected to fail, and `deletingAllMarkersReadmitsTheOriginalList` shows the repair.

**Cost.** A process that has written to a partitioned store takes at most 2 s longer to exit. Not measured.
