# A re-send repeated the validation of its rows

A node lets a re-send share the conversion and validation of an attempt in progress, if the two requests are equal apart from their timeout and the client's time.
With the [witness](../rollback-witness.md), each attempt also carries the client's latest log position, which advances whenever the shard has another commit.
So the re-sends of a busy client were no longer equal, and each started the work again without extending the first attempt's timeout.

A review of the witness found it. In `TableWorkLimitTest`, a pool with room for one validation shed six of eight attempts that differed only in that position.

The position now counts as a field of the attempt. Each attempt reaches the leader with its own, so a missing position is still reported.
