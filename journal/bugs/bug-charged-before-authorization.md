# A tenant's status requests were charged to another's database

**Found by** an independent stress test. Large `get_cluster_status` requests named a database that their token could not read, and all of its commits were shed.

**Cause,** as reported. Memory and turns went to `Request.database`, which a status request or a listing of databases does not have authorized. The network thread's meter and the printing of an HTTP denial did the same for any request.

**Fix.** `Authorizer.getOwner` is the database only if the token may make that request on it, and otherwise the token. The incomplete messages of a token for some databases share one owner too.

**Tests.** `CallerLimitsTest.statusRequestIsNotChargedToTheDatabaseThatItNames`, `AuthorizerTest.onlyAnAllowedRequestIsChargedToItsDatabase`.

**Cost.** Not measured.
