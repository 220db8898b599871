# A running write failed after a rename and an expiry

**Found by** a review of the manual, which admitted it. A test of the clients found that a rename alone fails a small append.

**Cause.** Only the history told a renamed column from one of a new table. A small append is sent again under its old names.

**Fix.** A block listing returns `table_generation`, made of the table's first block id and the database's last restore or creation. Java and Python
compare it if the history has expired. A small Python append follows a rename of the schema that it read itself.

**Notes.** Still open: a small append that uses a remembered schema cannot tell whether the rename preceded its call, and fails without effect.
Following every rename would let writers keep using old names.

**Test.** `RunningWriteTest`, and `test_running_append_follows_rename_after_expiry`.

**Cost.** One new protocol field. Against a node of 0.3.0 the write fails as before.
