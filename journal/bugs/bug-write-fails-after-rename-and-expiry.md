# A running write failed after a rename and an expiry

**Found by** a review of the manual, which admitted it. A test of the clients found that a rename alone fails a small append.

**Cause.** Only the history told a renamed column from one of a new table. A small append is sent again under its old names.

**Fix.** A block listing returns `table_generation`, made of the table's first block id and the database's last restore or creation. Java and Python
compare it if the history has expired. A small Python append follows a rename of the schema that it read itself.

**Notes.** A small append that uses a remembered schema cannot tell whether the rename preceded its call, and following every rename would let
writers keep using old names. An independent review showed that this is Python's usual case. If the table lacks one of its names, Python now reads the
schema as of the call's start time. Java's small append and a swap of names were [fixed later](bug-append-followed-swapped-names.md).

**Test.** `RunningWriteTest`, `test_schema_changes.py` and `test_running_append_follows_rename_after_expiry`.

**Cost.** One new protocol field. Against a node of 0.3.0 the write fails as before.
