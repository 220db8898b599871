# A named pandas index of evenly spaced integers was lost

**Found by** a third independent test of the clients. After `set_index("id")` with the ids 101, 102 and 103, an import of the frame's Parquet or Arrow file stored
null in every `id`. So did an append of its pyarrow table. With other ids, both stored them.

**Cause.** pandas makes such an index a `RangeIndex`, which pyarrow writes only as metadata. The suggested cause was right.

**Fix.** An import adds the index as the last column, as pandas does for any other index. The suggested refusal would have made success depend on the data.
Like pandas, it ignores a range of another length than the file, whose writer has already lost the ids. A column of the same name must have the same values.
Python refuses such a pyarrow table, because a sort would leave its metadata stale, and the caller can pass the frame.

**Test.** `WholeFileImportTest.storesNamedRangeIndexOfPandas` and `test_refuses_arrow_table_whose_index_is_only_metadata`. Files of 1.5 million rows in many row groups and batches kept each id with its row.

**Cost.** Such a file is read as a whole, and not in parallel parts. A table without the column refuses it. Speed was not measured.
