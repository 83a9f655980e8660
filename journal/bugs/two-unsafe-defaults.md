# Passwords crossed the network in the clear, and other programs' scripts could land late

**Found by** a model's review of the design.

**How it showed.** By reading. A gateway or an HTTP port off loopback demanded a password, and then took it without TLS. Only the chart asked the operator. And any patient script with a key that ends in `:stalled` was exempt from the wait after a gateway's pause, though only BullMQ's are known to be harmless when late.

**Cause.** The defaults.

**Fix.** Such a port needs TLS or `--allow-plaintext`, or the process does not start. The chart and the Terraform module pass that on when their own setting says so. `--guarded-keys` is `bull:*:stalled`.

**Cost.** An upgrade step for each. Release 0.10 refuses an unknown key in its file but ignores an unknown variable, so the step names `SPOTKV_ALLOW_PLAINTEXT`, which can be set beforehand.

**Test.** `TestAPasswordAndTLSAreRequiredOffLoopback`, `TestOffLoopbackNeedsTLSUnlessPlaintextIsAllowed` and `TestOnlyBullMQsKeysAreGuardedByDefault`.
