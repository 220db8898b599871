# Typed tables: exact values and repeatable scans

## DuckDB's type detection is not used

DuckDB's casts round, and its JSON reader turned `1.2345678901234567890123` into `1.2345678901234567` even when asked for text. So text
files are read as text, and every conversion is an expression that is null unless it is exact. Types are guessed from 4,096 rows, and
the conversion verifies the guess on every row. Only a contradiction costs a full inference pass.

Of the 72 data files in vega-datasets 3.3.1, all import. 70 give the same row count and sum of row hashes as DuckDB on the file, at
the latest and at an earlier version. Two could not be compared: DuckDB needs an extension for the Arrow file, and the comparison's cast
to a struct fails on `us-10m.json`.

Nested JSON becomes `JSON`, where DuckDB infers structs, because a struct cannot tell an absent key from null. The comparison casts to
DuckDB's types, and so must a query that computes with a nested value.

Of 70 generated variants of one CSV file, trailing delimiters made an extra column and a two-row header was read as data. The first is
now accepted and the second refused. Thousands separators and currency signs stay text, and an import prints the types that it
inferred. Mixed line endings and lines of only spaces are refused with their cause.

## Rows of nulls in CSV

A row of nulls and a spreadsheet's blank row are both a line of delimiters, so skipping blank rows lost rows of an export. Writing `""`
collides with empty strings in a table of text columns, and other programs would read a marker such as `\N` as a value. The mark is in the
header instead: an export with such a row quotes every name, which changes nothing for other readers. The price: a comma-separated
file saved with all text quoted and no byte order mark keeps its blank rows, as rows of nulls.

## SQL reads through a table function

A registered Arrow stream can be read once and gets no projection, which rules out self-joins. A Java table function has both, but no
filters and no nested types. So pruning reads the syntax tree, and types without a fixed layout are stored as SQL text. The function
copies whole buffers through three private fields and one private method of the driver, which an upgrade must recheck. A wrong guess: the driver's vectors start
as all null, not all valid.

## Replays compare blocks

A hash of the files in the commit message would expire with the version, while the key's content digest is kept forever. So equal rows
must give equal blocks: blocks are cut by row sizes alone, bytes under nulls are never copied, and a block holds only the columns that
the files have, so that adding a column changes no replay.

## Raw blocks in a typed table

A raw block makes a typed table unreadable, and only the command line refused one. Requiring `expected_metadata` for every table that
has metadata would have refused programs that keep an offset or a description there. Recognizing the schema in the engine would
make it aware of rows. So the writer of the metadata sets `metadata_required`, which typed tables always do. The flag is not in the
content digest, so that earlier keyed imports still replay. The cost is that a table from an earlier build lacks the flag until its schema changes.
