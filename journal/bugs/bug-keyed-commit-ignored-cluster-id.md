# A mutation hid a wrong cluster id, or ignored it

**Found by** an independent review, as a lead: with a wrong `--cluster-id`, a mutation said only "No leader answered". The test for that showed a worse bug: a keyed commit was sent to another cluster if its node
ignores `receiver`, as one of 0.3.0 does.

**Cause.** The timer of a mutation that waits for a shared request did not know that request's failures. And the Java client asked for a node's status before a first read or mutation, but not before
`get_log_position`. That answer of 0.3.0 names no cluster, and it bound the client.

**Fix.** The timeout names the client's last connection failure. A client with a cluster id asks for the status before that request too. The Python client already did.

**Test.** `UnsentTimeoutTest`. It fails without either half.

**Cost.** One round trip before the first keyed call or removal of a client with a cluster id.
