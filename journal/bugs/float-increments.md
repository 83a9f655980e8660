# `INCRBYFLOAT` read other numerals than Valkey, and a script could call `UNWATCH`

**Found by** a model-made comparison with Valkey.

**How it showed.** `INCRBYFLOAT k 1p3` added 8, where Valkey refuses. `0x10` was refused, where Valkey adds 16, and `infinity` got another error. A script's `UNWATCH` gave `OK`, and did nothing.

**Cause.** Go's `big.ParseFloat` has another grammar than C's `strtold`. `UNWATCH` can run on a shard, for the sake of `MULTI`.

**Fix.** An exponent of two is taken only in hexadecimal. A script may call no command of transactions.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestAnIncrementIsReadAsCReadsIt` and `TestScriptsStayWithinTheirTag` in `internal/redis/command`.
