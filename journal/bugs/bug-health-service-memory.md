# Health calls ended a node

**Found by** an independent stress test: 15 calls of `Health/Watch` with names of 60 MiB, and a read-only token.

**Cause,** as reported. gRPC's health and reflection services had the message limit of commits, and keep what they parse.

**Fix.** `StandardServices` limits their messages to 2 KiB, while they arrive and again after decompression. The number of open calls is limited too.

**Test.** `CallerLimitsTest.healthServiceRefusesLargeMessages`. The limit on calls has no test of its own.

**Cost.** A node with 4 GiB accepts 131,072 open calls, and a token for some databases gets half. Speed was not measured.
