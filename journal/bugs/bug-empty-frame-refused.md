# A frame without rows was refused for its types

**Found by** an independent test of other projects' bug reports.

**Symptom.** `DataFrame({"city": []})` failed with "has values of type DOUBLE", so its offset did not advance.

**Cause.** Only a column with at least one null fitted any type.

**Fix.** A column without rows does too.

**Test.** `test_frame_without_rows_fits_any_types`.
