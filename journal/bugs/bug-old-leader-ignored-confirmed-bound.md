# A leader of 0.3.0 removed more than was confirmed

**Found by** an independent review of [the bound on removals](bug-removal-exceeds-its-target.md). With a leader of 0.3.0, a confirmed drop or expiry removed versions that were committed during its prompt.

**Cause,** as suggested. Release 0.3.0 discards the unknown field `max_horizon`, and executes the rest. A node of 0.3.0 that only forwards the request discards it too.

**Fix.** The gRPC transport, of clients and of forwarding nodes, moves such an operation into `bounded_drop` or `bounded_expiry`, and a node moves it back when it parses the request. An earlier release finds no operation
and refuses it. So every attempt is either bounded or not admitted, whichever node gets it, and digests do not change.

**Alternatives.** Checking the leader's release or the latest version first leaves a race with a failover or a commit. Release 0.3.0 has no conditional drop. An expiry could be sent as `before_version`, but its
digest would then differ from that of a rerun with `--yes`.

**Tests.** `PendingCallTest`, which fails without the fix, and the confirmed removals of `InterruptedCommandTest`. The reviewer's script first needs a confirmed drop to succeed on 0.3.0, so an adapted copy was run.

**Cost.** Two request fields. A removal with a prompt fails without effect while it passes a node of 0.3.0.
