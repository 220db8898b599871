# A reset of offsets made KafkaToTable skip records or lose its epoch

**Found by** an independent test of the clients, from the code. A consumer that started after the topic id was reset, but before the partitions'
offsets were, used the old offsets for the new topic. A running consumer never stored an epoch again that had been set to 0.

**Cause.** Offsets without a topic id were taken as this topic's. The periodic refresh compared only the partitions' offsets. Both suggestions were right.

**Fix.** A consumer does not start from offsets without a topic id. The refresh compares all three parts of a position.

**Test.** `KafkaPositionTest.refusesRecreatedTopicUntilAllOffsetsAreReset` and `runningConsumerStoresResetEpochAgain`.

**Cost.** Offsets of 0.2.0, and those that are set before the first start, need the topic id too. The error gives its value.

**Review.** A third independent test of the clients read that a running consumer skipped the check, so a restore into an unfinished reset skipped records. It now stops too, as
`runningConsumerRefusesRestoredOffsetsWithoutTopicId` shows. So it also stops if the topic id alone is reset, or if it commits a partition's first records just after a reset of all offsets.
