# An import removed apostrophes from any CSV file

**Found by** a review of the manual, which admitted it. The value `'@home'` of another program's file lost its first character.

**Cause.** An export's escape of a formula looked like any other text.

**Fix.** An export with an escape quotes its header. An import removes escapes only from a file that quotes every name and no other plain text, and
otherwise asks for `--exact-text` or the new `--unescape-formulas`. Keeping the apostrophe by default would have silently changed exports of 0.3.0.

**Notes.** A byte order mark or a `sep=` line would mark exports better, but breaks other readers. Two admitted rules stay. A line of only delimiters
is counted in the result, so it is not silent. A title that fills every column cannot be told from a header. Of 122 variants of a CSV and a JSON Lines
file as people save them, imported with declared types, none was misread; a space after a delimiter stays part of a text, as RFC 4180 says.

**Test.** `ExactImportTest.refusesToGuessWhetherApostropheIsEscape`.

**Cost.** Earlier exports with escapes need the option. A foreign file with exactly that quoting is still taken for an export.
