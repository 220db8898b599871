# An import misread dates and time zones

**Found by** an independent test of the commands. `BST` was Bangladesh time, `PST` an hour off in summer, and `2027-366` and `+99:99` were accepted. A
test of the clients found that `--date-format` swapped the day and month of typed dates.

**Cause.** DuckDB's `strptime` lets fields overflow and maps abbreviations to regions. Typed values went through their text, and so through the
format.

**Fix.** `DateFormat` compares redundant fields with the parsed time, bounds offsets, and gives a few abbreviations fixed offsets. It refuses other
abbreviations, and local times that a zone skips or repeats. The format applies only to text, and `%Y-%d-%m` excludes the ISO reading.

**Test.** `ExactImportTest.readsOnlyTheTimeThatTextNames` and `appliesDateFormatToAllTextAndOnlyToText`.

**Cost.** Such text is refused. Speed was not measured.

**Review.** An independent review saw that the fix refused `01:30 PM` for `%H:%M %p` and `GMT+1` for `%Z`, which 0.3.0 read correctly. Both are
read again, as `ExactImportTest.readsUnambiguousTimeOfDay` shows.
