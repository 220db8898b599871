# A node without zstd or direct memory reported ready

Found by independent tests of limits and of the core.

## Symptom

If the temporary directory was full during a node's first seconds, every import stayed uncertain until a restart. A node whose direct memory was exhausted failed all large requests. Both passed `/readyz`.

## Cause

zstd unpacks its library at its first use, which came after the start-up checks, and the JVM never repeats a failed class initializer. `-XX:+ExitOnOutOfMemoryError` does not apply to direct memory.

## Fix

A node, an embedded one and a store reader load zstd first, and fail with an error that names `java.io.tmpdir`. `varve node` exits with code 3 once less than 4 MiB of direct memory have been free for 15 s, despite a collection.
A node in another program's JVM does not end that process.

## Test

`UnusableProcessTest`.
