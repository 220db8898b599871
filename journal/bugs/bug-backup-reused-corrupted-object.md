# A backup succeeded over bytes that its destination had corrupted

The manual of 0.5.0 admitted it: a later run [compared only sizes and version tokens](../backup.md#reusing-objects-without-reading-them), so it exited with 0 although the backup could not be restored. Release 0.4.0 had noticed such bytes.

| Check of a reused object | Verdict |
|---|---|
| A checksum from the store | It is recorded at the write, like the token, and does not change with the stored bytes |
| A sample of the objects in each run | It finds damage some runs later, so exit code 0 still proves nothing |
| A full read | Chosen. Only the bytes show whether they have changed |

A run now reads every object that it reuses. It replaces a damaged page of one database, and fails with the key of a cluster's damaged object.
`--trust-destination` restores the behavior of 0.5.0, for large clusters and for the steps of a move, whose update verifies each page that it uses.

The cost is one read of the whole backup in each run. On a busy host, with the backup in the page cache, three runs over an unchanged database took these times, including the start of the JVM:

| Database | Default | `--trust-destination` |
|---|---|---|
| 2 MiB | 1.0, 1.1, 1.5 s | 1.0, 1.2, 1.9 s |
| 1,000 MiB | 2.4, 2.2, 2.4 s | 1.9, 1.6, 1.6 s |

`BackupCommandTest.laterBackupFindsCorruptedBytes` shows the bug.
