# Python stored a float in a decimal with digits that it does not have

**Found by** a second independent test of the clients. The `FLOAT` 0.1 became 0.10000000149011612 in a `DECIMAL(38,20)`, which is neither its value nor its
shortest text. A `DECIMAL(10,2)` refused it. An import stores 0.1 in both.

**Cause.** The node took the text of the float's double. Before Java 19, that text can also have a needless digit, as for the double 2^-44.

**Fix.** An append stores the exact value wherever 0.3.0 did, such as 1048576.125. Otherwise it stores the shortest text in the value's own type, as an import does, or fails.
Java's appends convert no float to a decimal: they refuse another type.

**Review.** The `FLOAT` 1234.56 is thus stored as its exact value 1234.56005859375 in a wide column, while an import stores 1234.56. A `DECIMAL(10,2)` refused it, and now stores 1234.56.

**The suggested fix was wrong.** Making appends agree with imports was tried twice, and undone. An independent review showed that 100.00390625 then became 100.00391 in a `DECIMAL(20,8)`,
where 0.3.0 had stored it exactly. No rule can tell which number a caller meant. Imports keep their documented rule, because [changing it](bug-upsert-missed-keys-of-earlier-import.md) made upserts miss keys.

**Ties.** DuckDB prints a `FLOAT` midway between two shortest texts in full, such as 4183998.25. An append therefore refuses it for a column with one decimal.

**Test.** `test_float_gains_no_digits_in_decimal`, `test_append_stores_exact_float_or_decimal_of_import` and `test_every_pair_of_types`.

**Cost.** A float that 0.3.0 stored inexactly can give another decimal. Speed was not measured.
