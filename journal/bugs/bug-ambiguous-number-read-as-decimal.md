# An ambiguous 1.500 was read as 1.5

**Found by** an independent test of the tables. It happened after 4,096 empty rows in the second file of an import. The manual admitted it under a
quoted header.

**Cause.** Values in one file's sample ended the search in all files, although each file has its own rules. A quoted header was taken as proof of an
export, but R and many others write one.

**Fix.** Each file is profiled until it shows a value. The header excuses nothing. Instead, an export with text such as `3,5` writes 1.200 as
`1.2000`, which is not ambiguous.

**Test.** `ExactImportTest.infersTypeFromLateValuesOfEveryFile` and `refusesAmbiguousNumberUnderQuotedHeader`.

**Cost.** Such an export of 0.3.0 needs `--decimal-separator .`, and an export may start up to three times.
