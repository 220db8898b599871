# On Azure, a node acknowledged commits on an empty server

**Found by** a fifth independent test of the operator's tools. A gateway led an Azure `endpoint` to an empty container for 10 s, and 36 of 69 acknowledged commits were unreadable afterwards. **It is partly fixed.**

**Cause.** Only the S3 adapter had the checks for a server that [restarts empty](bug-server-restarts-empty.md) or [is switched](bug-server-switch.md).

**Fix.** With an `endpoint` other than the account's default, the Azure adapter has them too (R30).

**What is left.** The JDK's HTTP client cannot send two requests on one chosen connection. After a change of a DNS record, a write can reach the new server and the marker's read the old one.
Closing that needs a transport of its own under the SDK, which was not built.

**Tests.** `AzureServerSwitchTest.emptyContainerConfirmsNoWrite` failed without the fix. `markerOnAnotherConnectionConfirmsNoWrite` is expected to fail.

**Cost.** As on S3, and only with an `endpoint`: a read after each write and listing, two for each deletion, and three requests a second from each node. Latency was not measured.
