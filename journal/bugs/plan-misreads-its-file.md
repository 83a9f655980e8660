# `spotkv plan` misread some files of costs

**Found by** the last check of release 0.10, which a model made.

**How it showed.** A disk of `0474` GB gave 387 machines in place of 261. A malformed second document was overlooked, and prices near a billion gave a negative bill.

**Cause.** YAML reads a leading zero as base 8. The error of the second document was dropped. Dollars were printed as a 64-bit integer.

**Fix.** Both files are refused with the cause, and dollars stay floating point. To read `0474` as decimal would need a second parser of numbers, and disagree with every other YAML tool.

**Cost.** None.

**Test.** `TestBadInputIsNamed`. The bill's printing has none.
