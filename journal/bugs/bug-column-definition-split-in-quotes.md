# A type with a quoted equals sign was refused

**Found by** an independent review of the conversions. `table create` refused `x=STRUCT("a=b" INT)`.

**Cause.** The definition was split at its last equals sign.

**Fix.** It is split at the first one after which all others are within quotes.

**Test.** `ExactImportTest.createsColumnsWithEqualsSignInNameOrType`.

**Cost.** None.
