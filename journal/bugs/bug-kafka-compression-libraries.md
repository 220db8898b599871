# The documented Kafka command failed on lz4 and snappy

Found by an independent test against vendors' documents.

## Symptom

The consumer ended with `ClassNotFoundException` at the first such batch.

## Cause

The manual's class path lacked two runtime dependencies of the Kafka client.

## Fix

It names both.

## Test

`KafkaPositionTest.documentedClassPathHasTheCompressionLibraries`.
