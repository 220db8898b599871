# An import stored 128-bit integers as bytes, and permuted tensors in another order

**Found by** a fourth independent test of the clients. The polars `Int128` 5 in a Parquet file became a `BLOB` of 16 bytes. A transposed fixed-shape tensor became the list of its untransposed elements.

**Cause.** Only the file's Arrow schema gives those values their meaning, and the import checked it for neither case.

**Fix.** Both are refused with the column's name. An Arrow file with such integers was already refused, but without that name. A tensor in row-major order stays a flat list, as the manual now says.

**Test.** `test_imported_types.py`, whose six cases failed before the fix.

**Cost.** Such files need a conversion first. Speed was not measured.
