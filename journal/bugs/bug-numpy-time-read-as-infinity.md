# NumPy's last time was read as infinity

**Found by** an independent review of the conversions. A `datetime64[us]` of 2^63 - 1 was stored, and SQL returned `infinity`. Seconds, milliseconds, days and the negative ends did the same.

**Cause.** DuckDB uses those bits for its infinities. Nodes refused them only in nanoseconds.

**Fix.** Python refuses them in NumPy arrays and in pandas' own time dtypes, which have no infinity.

**Notes.** Other Arrow data and Parquet files keep them as infinities, because that is how DuckDB writes one, also in the result of `Database.sql`. Refusing
them on nodes would break those appends for the sake of dates beyond the year 290,000.

**Test.** `test_refuses_numpy_time_that_sql_reads_as_infinity` and `test_keeps_infinity_of_query_result`.

**Cost.** One pass over each such column. An infinity that went through `to_pandas` is refused. Speed was not measured.
