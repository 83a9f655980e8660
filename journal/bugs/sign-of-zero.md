# A zero in a script had the wrong sign

**Found by** `TestScriptsMatchValkey -seed 5016354 -programs 1`, in a model-made test.

**How it showed.** The reply differed from Valkey's in the sign of a zero.

**Cause.** Whichever of 0 and -0 a function makes a constant first stands for both, and Valkey takes a numeral on the left of arithmetic last.

**Fix.** The compiler keeps that order.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestTheFirstZeroOfAFunctionGivesAllItsZerosTheirSign`, which fails without it.
