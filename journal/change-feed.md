# The asynchronous change feed

**Problem.** `pollAsync()` advanced the feed's position when the caller seemed to have received the versions. After a timeout of `allOf` around
`thenApply(List::size)`, it skipped versions.

**Cause.** A future cannot know whether its result reached the application. A run that processes the list and a run that discards it look the same.

| Option | Result |
|---|---|
| Advance when the reply arrives (0.3.0) | Any timeout skips versions |
| Infer the reception from waits, stages and reads of the list (0.4.0) | 264 lines in `FeedPoll` and `FeedPage`, and one case that no inference can fix |
| **`pollAsync(afterVersion)`, without state** | Chosen. Any poll can be abandoned, repeated or overlapped |

The blocking `poll` and the iterator keep their position, because a return is a reception.

**Lines.** The client lost about 330 lines. `ChangeFeedTest` abandons nine kinds of stage in three ways each.
