# An error page with status 200 counted as an answer

Found by an independent test of the stores and one of maintenance.

## Symptom

Commits were acknowledged while only a gateway's maintenance page answered. On Azure, such a page read as an empty listing, and an erasure was reported complete.

## Cause

The S3 adapter took any 200 with an ETag for an applied write. The Azure SDK parses an unknown document into an empty page.

## Fix

A confirmation must have no body and no other checksum. Requiring the echo everywhere would exclude compatible servers that send none, so it is required once a server has sent one. The simulator now echoes it. `ResponseValidator` checks Azure's responses before the SDK parses them.

Both adapters also returned such a page as an object. The read-back of an unclear write would have taken it for another writer's object. A read now fails if its type is HTML, XML or JSON.

## Test

`S3ResponseTest.rejectsAnErrorPageWithStatus200AndAnEntityTag` and `requiresTheChecksumFromAServerThatEchoesIt`; `AzureResponseTest.rejectsAnErrorPageWithStatus200` and `rejectsAConfirmationWithABodyOrAnotherChecksum`. Each failed without the fix.

## Cost

An Azure listing is scanned once more. Not measured.
