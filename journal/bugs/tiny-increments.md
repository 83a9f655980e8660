# `INCRBYFLOAT` differed from Valkey at the ends of its range

**Found by** a model-made comparison of replies with Valkey's.

**How it showed.** `0x1p-16445` was refused, and a sum that small got the error for infinity. Valkey answers 0 to both. `1e-999999999` was taken for zero and `1e999999999` for infinity, where Valkey refuses them.

**Cause.** The range was that of normal long doubles, without the subnormal ones. And Go's parser turns an extreme exponent into zero or infinity without an error.

**Fix.** A number is refused if C would round it to zero or infinity. A sum fails only by overflow.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestAnIncrementIsReadAsCReadsIt` and `TestASumMayBeSubnormal`.
