# The Kafka example failed on 1,000 partitions

Found by an independent test against vendors' documents.

## Symptom

Each start failed with `Offset count is 1001; the limit is 1000`. A poll of over 500 partitions failed likewise.

## Cause

One commit held the beginnings of all partitions, and one held all positions of a poll.

## Fix

A commit covers at most 500 partitions. The topic id comes with the last beginnings. Until then the offset `topic-id:TOPIC/start` names the topic, so a consumer that was killed in between continues.

## Test

`KafkaPositionTest.copiesMorePartitionsThanOneCommitCanAdvance`.
