# `INCRBYFLOAT` took `0e99999999999999999999ab` for zero

**Found by** a model-made test of the fix for extreme decimals, against Valkey.

**How it showed.** That text was overwritten with the increment, where Valkey and `54dfc73` refuse it.

**Cause.** A regression of `995985c`. It let a zero have any exponent, but the library reports an exponent's range before it looks at what follows.

**Fix.** Such an exponent must be a whole number to its end.

**Cost.** None.

**Test.** `TestAnIncrementIsReadAsCReadsIt`, and `test/faults/commands/zero_with_a_tail.py`.
