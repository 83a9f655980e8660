# `cjson.encode` gives another text than Valkey and release `16adb7a` (open)

**Found by** a model-made test of the documented limits (`test/faults/cjson_text_changes.py`).

**How it showed.** A script added `cjson.encode({sku='tea', qty=2, price=350})` to a set. Another named the fields in another order, and `SREM` missed. So did the very same script, on a member that `16adb7a` had stored.

**Cause.** Since `19472a2` a map is encoded in the order in which its keys were set.

**Fix.** None. Texts that `19472a2` stored must go on matching. It gave those two scripts two texts, so each must keep its own, and they cannot also be equal.
Nor can one script give both the text of `16adb7a` and that of `19472a2`, and a cluster may hold both. What is left is an order that is chosen for each cluster at its founding, which is a new setting, and mends no cluster that exists.

**What else was tried.** Nothing.

**Cost.** A script that compares encoded maps must build them in one order, or encode lists.

**Test.** That script, which fails.
