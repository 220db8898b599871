# Python stored a float in a decimal with digits that it does not have

**Found by** a second independent test of the clients. The `FLOAT` 0.1 became 0.10000000149011612 in a `DECIMAL(38,20)`, which is neither its value nor its
shortest text. A `DECIMAL(10,2)` refused it. An import stores 0.1 in both.

**Cause.** The node took the text of the float's double. Before Java 19, that text can also have a needless digit, as for the double 2^-44.

**Fix.** Jackson's printer gives the shortest text in the value's own type. A float whose earlier result was exact, such as 1048576.125, keeps that result,
although an import stores 1048576.1. The lead was at first dismissed, because [such a change](bug-upsert-missed-keys-of-earlier-import.md) had made upserts
miss keys. But only appends use this conversion.

**Review.** The `FLOAT` 1234.56 thus is stored as its exact value 1234.56005859375, or refused. Using the shortest text for it too was tried and undone, because
`test_every_pair_of_types` then found that 1234567.125 lost digits.

**Test.** `test_float_gains_no_digits_in_decimal`.

**Cost.** The same float can give another decimal than with 0.3.0. Speed was not measured.
