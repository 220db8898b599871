# The Kafka example stored records again behind an interceptor

Found by an independent test against vendors' documents.

## Symptom

With an interceptor from before Kafka 4.0, each restart stored the whole topic again.

## Cause

Offsets came only from `nextOffsets()`, which such an interceptor leaves empty.

## Fix

A partition's position is the higher of that offset and the one after its last record.

## Test

`KafkaPositionTest.advancesOffsetsBehindAnInterceptorThatOmitsThem`.
