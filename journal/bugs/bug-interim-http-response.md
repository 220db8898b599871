# The S3 adapter took an interim response for the final one

**Found by** an independent test of the operator's tools, as a lead from the code.

**Symptom.** A request failed after a response with status 100 or 103. With `Content-Length: 0` the connection also returned to the pool, where the real response could reach the next request.

**Cause.** `HttpConnection` completed its request at the first response.

**Fix.** It skips every response with a status of 1xx.

**Test.** `S3ResponseTest.skipsAnInterimResponse`, which failed without the fix.

**Cost.** None.
