# Another cluster answered at a reused address

Found by independent tests of the log and of the operator's tools.

## Symptom

Another cluster took a former leader's address, and applied commits from clients and from forwarding nodes. If it refused the token, the Java client kept the route and failed. A node that restarted on a mistyped store reported a committed request as having no effect.

## Cause

No request named its cluster, and the client adopted any new cluster id.

## Fix

R17. A request names its receiver, `IdentityCheck` refuses it elsewhere, and the response confirms the check. A foreign node of 0.3.0 ignores the field and may execute the request, but its answer counts as a lost connection.

A client keeps its first cluster for its lifetime, and sends no mutation before it knows that. Keeping it for one call would have let the next call commit elsewhere. A learned route names the node. An endpoint must survive a restart of all nodes, so it is accepted by the hash of the store's location. A copy with the same URI at a configured endpoint cannot be told from such a restart.

Release 0.3.0 includes unknown fields in the digest of some mutations, so no mutation for such a node has a receiver. A denial of the token is final only when no other node is left.

An independent review found five faults in the first version. An idle client refused learned nodes that had restarted, so it now accepts them by store id when no other node answers. A client forgot a changed store URI, so it now keeps each address's last responder. A client that had met only nodes of 0.3.0 never learned the store id, so responses to its mutations name the responder too. Behind a load balancer, answers of the cluster's own 0.3.0 nodes were discarded. And a foreign `PERMISSION_DENIED` was final, so a probe now confirms the node first.

Callers that name no cluster are covered by an extension of R8: the `cluster` object has its creation time, and an older id is uncertain. The creation of a database is exempt, because a program that starts with its cluster begins with it. The history checker had to learn this outcome, since the workload shares ids between skewed clocks.

## Test

`IdentityScenarioTest`, of which nine cases fail without the checks, `test_identity.py`, and a rule mutation.

## Cost

Up to 57 bytes and one copy of the message header for each request and response, not measured. Clients need a restart after a move of the store. An HTTP caller whose clock is behind gets uncertain outcomes until the cluster is that old.
