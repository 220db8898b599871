# A reset of offsets made KafkaToTable skip records or lose its epoch

**Found by** an independent test of the clients, from the code. A consumer that started after the topic id was reset, but before the partitions'
offsets were, used the old offsets for the new topic. A running consumer never stored an epoch again that had been set to 0.

**Cause.** Offsets without a topic id were taken as this topic's. The periodic refresh compared only the partitions' offsets. Both suggestions were right.

**Fix.** A consumer does not start from offsets without a topic id. The refresh compares all three parts of a position.

**Test.** `KafkaPositionTest.refusesRecreatedTopicUntilAllOffsetsAreReset` and `runningConsumerStoresResetEpochAndTopicIdAgain`.

**Cost.** Offsets of 0.2.0, and those that are set before the first start, need the topic id too. The error gives its value.

**Review.** A third independent test of the clients read that a running consumer skipped the check, so a restore into an unfinished reset skipped records. It now stops too, as
`runningConsumerRefusesRestoredOffsetsWithoutTopicId` shows.

**Second review.** That fix also stopped a running consumer whose topic id alone was reset, and the test's case for it had been removed. The case is back, and failed before this change.
A consumer stores the id again if the history has every version since it last saw its id, and none is a restore. That takes one listing, and its commit conflicts with a later restore.
