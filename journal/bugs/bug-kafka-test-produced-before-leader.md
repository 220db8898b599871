# The Kafka test produced records before its broker led the partitions

Found by CI, on an overloaded machine.

## Symptom

`KafkaToTableTest` timed out while it waited for its last records.

## Cause

The test's producer never delivered them. Its log shows that the broker refused the first batch of two partitions as `NOT_LEADER_OR_FOLLOWER`, and then every retry as `OUT_OF_ORDER_SEQUENCE_NUMBER` for two minutes.

## Fix

The set-up asks for the latest offset of each partition, which only its leader answers. The workload and the limits are unchanged.

## Test

The same test. The race was seen once, and was not forced.

## Cost

None.
