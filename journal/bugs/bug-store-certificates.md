# Some certificates of a store were refused, and no refusal named its cause

Found by an independent comparison with the vendors' behavior. Both were regressions of 0.5.0.

## Symptom

No node could reach a store with an Ed25519 or P-521 certificate. An unknown authority or another host name read "General OpenSslEngine problem".

## Cause

The S3 adapter had moved to BoringSSL, which offers neither signature algorithm, and for which Netty has no such setting. That engine keeps a refusal's reason in the exception's cause, and the adapter printed only the outer message.

## Fix

A store with an `endpoint` uses the JDK's TLS, and only Amazon S3 uses BoringSSL. An error includes the messages of all its causes.

## Test

`S3EnvironmentTest.acceptsTheKeyTypesOfTheJdk` and `HttpTransportTest.failureNamesTheReasonForARefusedCertificate`.

## Cost

An `endpoint` loses [the gain](../store-requests.md#tls) of BoringSSL, an estimated 25 µs a commit on JDK 17.
