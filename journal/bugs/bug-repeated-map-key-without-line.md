# The refusal of a repeated map key named no line

**Found by** an independent review of the conversions. A JSON object with the keys `"a"` and `"\u0061"` was refused for a `MAP` without its file and line.

**Cause.** The parser compared keys before decoding them, so only the node saw the repeat.

**Fix.** It compares decoded keys.

**Test.** `ExactImportTest.namesLineOfMapKeyInTwoSpellings`.

**Cost.** None.
