# Connections without a token used up the file descriptors

**Found by** an independent stress test, after the manual had admitted it. With a limit of 500 files, 500 idle connections blocked clients and probes.

**Cause,** as reported: the gRPC port had no limit or deadline. The HTTP port's limit of 4,096 ignored the file limit.

**Fix.** `ConnectionLimits` divides the file limit. A new gRPC connection replaces the oldest one without an authenticated call, and such a connection is closed after 30 s. Authenticated clients have a limit too,
of which a token for some databases gets half. Peers have none.

**Tests.** `CallerLimitsTest.newConnectionsReplaceThoseWithoutToken` and `tokenGetsHalfOfTheConnections`. The 30 s have no test.

**Cost.** gRPC clients can use only half of the file limit. A flood of new connections can still displace one that is in its handshake.
