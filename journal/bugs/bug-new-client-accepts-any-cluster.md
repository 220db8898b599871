# A new client accepted whichever cluster answered first

**Found by** an independent review of the identity fixes, as two leads from the code.

**Symptom.** A new process committed to another cluster that had taken an endpoint. One that started while all nodes were down read from an outdated `readFallback`, and then refused the real cluster.

**Cause.** A client learned its cluster only from its first answer.

**Fix.** A process that knows only addresses has nothing to compare an answer with, so the fix needs an input: `clusterId` in Java, `cluster_id` in Python and `--cluster-id`. HTTP callers already had `receiver`.
Such a client asks for the status before its first read, because a node of 0.3.0 names its cluster only there. A review found that the first version ignored the option beside `--store`, and refused it before the subcommand.
Rejected by argument: leaving the fallback's cluster once a node answers. A snapshot would change its blocks, and a version read from one cluster would guard a commit in the other.

**Tests.** `ReplacedClusterTest`, `StoreIdentityTest` and `test_identity.py` use the new option. Without it, `StoreUriTest.newClientSkipsOtherClusterAtFirstEndpoint` is expected to fail.

**Cost.** One option, which must change after a restore.
